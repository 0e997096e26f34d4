#include "directory/join_address.h"

#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr std::string_view kStateName = "join_address";
constexpr uint8_t kFormatVersion = 1;

}  // namespace

Result<> SaveJoinAddress(StateStore& state_store, const SocketAddress& address) {
  Bytes body = CopyBytes(address.ip);
  ByteWriter(body).WriteU16(address.port);
  return state_store.Save(kStateName, EncodeStoredValue(kFormatVersion, body));
}

std::optional<SocketAddress> LoadJoinAddress(StateStore& state_store) {
  SocketAddress address;
  const LoadOutcome outcome = state_store.Load(kStateName, [&](ByteView saved) {
    return DecodeStoredValue(saved, kFormatVersion, [&](ByteReader& reader) {
      address = {.ip = reader.ReadArray<sizeof(IpAddress)>(), .port = reader.ReadU16()};
    });
  });
  return outcome == LoadOutcome::kLoaded ? std::optional(address) : std::nullopt;
}

}  // namespace vantage
