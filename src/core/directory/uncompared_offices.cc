#include "directory/uncompared_offices.h"

#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr std::string_view kStateName = "forced_ledger";
constexpr uint8_t kFormatVersion = 1;

}  // namespace

void UncomparedOffices::Load() {
  const auto parse = [this](ByteView saved) {
    return DecodeStoredValue(saved, kFormatVersion, [this](ByteReader& reader) {
      while (!reader.IsEmpty()) {
        offices_.insert(NodeId{reader.ReadU64()});
      }
    });
  };
  is_unreadable_ = state_store_.Load(kStateName, parse) == LoadOutcome::kUnreadable;
}

void UncomparedOffices::AddOffices(const std::set<NodeId>& offices) {
  offices_.insert(offices.begin(), offices.end());
  if (!offices.empty()) {
    Save();
  }
}

void UncomparedOffices::RemoveOffice(NodeId office) {
  if (offices_.erase(office) > 0) {
    Save();
  }
}

void UncomparedOffices::Save() {
  Bytes body;
  ByteWriter writer(body);
  for (const NodeId office : offices_) {
    writer.WriteU64(static_cast<uint64_t>(office));
  }
  state_store_.SaveInBackground(kStateName, EncodeStoredValue(kFormatVersion, body));
}

}  // namespace vantage
