#include "gateway/host_addresses.h"

#include <utility>

#include "crypto/hash.h"
#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr std::string_view kStateName = "host_addresses";
constexpr uint8_t kStateVersion = 1;

}  // namespace

HostAddresses::HostAddresses(StateStore& state_store) : state_store_(state_store) {
  state_store_.Load(kStateName, [this](ByteView value) {
    return DecodeStoredValue(value, kStateVersion, [this](ByteReader& reader) {
      while (!reader.IsEmpty()) {
        const uint32_t address = reader.ReadU32();
        if (!IsHostAddress(address) || !used_addresses_.insert(address).second ||
            !addresses_.emplace(reader.ReadText(), address).second) {
          reader.Invalidate();
        }
      }
    });
  });
}

Result<uint32_t> HostAddresses::AssignAddress(const std::string& name) {
  if (const Result<> status = state_store_.CheckWritable(kStateName); !status) {
    return tl::unexpected(status.error());
  }
  if (const auto entry = addresses_.find(name); entry != addresses_.end()) {
    return entry->second;
  }
  if (addresses_.size() >= kMaxCount) {
    return MakeError(ErrorCode::kOverloaded,
                     "{} host names have had an address, which is the limit", kMaxCount);
  }
  for (uint64_t index = ComputeFingerprint(AsBytes(name));; ++index) {
    const uint32_t address = kHostNetwork | (index & kHostMask);
    if (used_addresses_.insert(address).second) {
      has_changed_ = true;
      unsaved_names_.insert(name);
      return addresses_[name] = address;
    }
  }
}

std::optional<std::string> HostAddresses::FindName(const SocketAddress& address) const {
  for (const auto& [name, ip] : addresses_) {
    if (SocketAddress::FromIpv4(ip, address.port) == address) {
      return name;
    }
  }
  return std::nullopt;
}

bool HostAddresses::TrySave() {
  if (std::exchange(has_changed_, false)) {
    Bytes body;
    ByteWriter writer(body);
    for (const auto& [name, address] : addresses_) {
      writer.WriteU32(address);
      writer.WriteText(name);
    }
    receipt_ = state_store_.SaveInBackground(kStateName, EncodeStoredValue(kStateVersion, body));
  }
  if (!receipt_ || *receipt_) {
    unsaved_names_.clear();
  }
  return unsaved_names_.empty();
}

}  // namespace vantage
