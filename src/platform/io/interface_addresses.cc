#include "io/interface_addresses.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <net/route.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <set>
#include <sstream>
#include <tuple>

#include "io/durable_file.h"
#include "io/socket_address.h"

namespace vantage {
namespace {

bool IsIpv6LinkLocal(const SocketAddress& address) {
  return address.ip[0] == 0xfe && (address.ip[1] & 0xc0) == 0x80;
}

// Lists the interfaces that have an IPv4 route through a router.
std::set<std::string> ListGatewayInterfaces() {
  std::set<std::string> interfaces;
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    std::string name;
    uint32_t destination = 0;
    uint32_t gateway = 0;
    uint32_t flags = 0;
    if (std::istringstream(line) >> name >> std::hex >> destination >> gateway >> flags &&
        (flags & RTF_GATEWAY) != 0) {
      interfaces.insert(name);
    }
  }
  return interfaces;
}

}  // namespace

std::vector<SocketAddress> ListLocalAddresses(const SocketAddress& listen) {
  if (!IsUnspecified(listen)) {
    return {listen};
  }
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return {};
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  const std::set<std::string> gateway_interfaces = ListGatewayInterfaces();
  std::vector<std::tuple<bool, bool, bool, SocketAddress>> ranked;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* native = entry->ifa_addr;
    if ((entry->ifa_flags & IFF_UP) == 0 || native == nullptr ||
        (native->sa_family != AF_INET && native->sa_family != AF_INET6)) {
      continue;
    }
    const SocketAddress address{.ip = ToSocketAddress(*native).ip, .port = listen.port};
    if (!IsLoopback(address) && !IsIpv6LinkLocal(address)) {
      const bool is_host_internal =
          (entry->ifa_flags & IFF_RUNNING) == 0 ||
          IsExistingPath(fmt::format("/sys/class/net/{}/bridge", entry->ifa_name));
      ranked.emplace_back(!gateway_interfaces.contains(entry->ifa_name), is_host_internal,
                          !address.IsIpv4(), address);
    }
  }
  std::ranges::sort(ranked);
  std::vector<SocketAddress> addresses(ranked.size());
  std::ranges::transform(ranked, addresses.begin(),
                         [](const auto& entry) { return std::get<SocketAddress>(entry); });
  return addresses;
}

}  // namespace vantage
