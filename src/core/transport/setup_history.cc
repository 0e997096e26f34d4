#include "transport/setup_history.h"

#include <algorithm>
#include <string_view>

#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr std::string_view kStateName = "setups";
constexpr uint8_t kFormatVersion = 1;

AcceptedSetups ReadSetups(ByteReader& reader) {
  AcceptedSetups setups;
  setups.key_hints.resize(reader.ReadU8());
  for (SetupKeyHint& hint : setups.key_hints) {
    hint = SetupKeyHint{reader.ReadU64()};
  }
  setups.digest_prefixes.resize(reader.PeekRemaining().size() / sizeof(uint32_t));
  for (uint32_t& prefix : setups.digest_prefixes) {
    prefix = reader.ReadU32();
  }
  std::ranges::sort(setups.digest_prefixes);
  return setups;
}

}  // namespace

SetupHistory::SetupHistory(StateStore& state_store) : state_store_(state_store) {
  const LoadOutcome outcome = state_store.Load(kStateName, [this](ByteView value) {
    return DecodeStoredValue(value, kFormatVersion,
                             [this](ByteReader& reader) { previous_ = ReadSetups(reader); });
  });
  if (outcome != LoadOutcome::kLoaded) {
    previous_ = {};
  }
}

void SetupHistory::SaveSetups(SetupKeyRing& setup_keys) {
  const AcceptedSetups setups = setup_keys.SealSetups();
  Bytes body;
  ByteWriter writer(body);
  writer.WriteU8(static_cast<uint8_t>(setups.key_hints.size()));
  for (const SetupKeyHint hint : setups.key_hints) {
    writer.WriteU64(static_cast<uint64_t>(hint));
  }
  for (const uint32_t prefix : setups.digest_prefixes) {
    writer.WriteU32(prefix);
  }
  state_store_.SaveInBackground(kStateName, EncodeStoredValue(kFormatVersion, body));
}

bool SetupHistory::IsNeverAccepted(SetupKeyHint hint, const Sha256Digest& digest) const {
  return std::ranges::count(previous_.key_hints, hint) > 0 &&
         !std::ranges::binary_search(previous_.digest_prefixes, ByteReader(digest).ReadU32());
}

}  // namespace vantage
