#include "io/interface_addresses.h"

#include <algorithm>
#include <tuple>

#include "io/socket_address.h"

namespace vantage {
namespace {

bool IsIpv6LinkLocal(const SocketAddress& address) {
  return address.ip[0] == 0xfe && (address.ip[1] & 0xc0) == 0x80;
}

}  // namespace

std::vector<SocketAddress> ListLocalAddresses(const SocketAddress& listen) {
  if (!IsUnspecified(listen)) {
    return {listen};
  }
  std::vector<std::tuple<bool, bool, bool, SocketAddress>> ranked;
  for (const InterfaceAddress& entry : ListInterfaceAddresses()) {
    const SocketAddress address{.ip = entry.ip, .port = listen.port};
    if (!IsLoopback(address) && !IsIpv6LinkLocal(address)) {
      ranked.emplace_back(!entry.has_router, entry.is_host_internal, !address.IsIpv4(), address);
    }
  }
  std::ranges::sort(ranked);
  std::vector<SocketAddress> addresses(ranked.size());
  std::ranges::transform(ranked, addresses.begin(),
                         [](const auto& entry) { return std::get<SocketAddress>(entry); });
  return addresses;
}

}  // namespace vantage
