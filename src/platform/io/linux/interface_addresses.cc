#include "io/interface_addresses.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <net/route.h>

#include <fstream>
#include <memory>
#include <set>
#include <sstream>

#include "io/durable_file.h"
#include "io/native_address.h"

namespace vantage {
namespace {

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

std::vector<InterfaceAddress> ListInterfaceAddresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return {};
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  const std::set<std::string> gateway_interfaces = ListGatewayInterfaces();
  std::vector<InterfaceAddress> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* native = entry->ifa_addr;
    if ((entry->ifa_flags & IFF_UP) != 0 && native != nullptr &&
        (native->sa_family == AF_INET || native->sa_family == AF_INET6)) {
      addresses.push_back({.ip = ToSocketAddress(*native).ip,
                           .has_router = gateway_interfaces.contains(entry->ifa_name),
                           .is_host_internal = (entry->ifa_flags & IFF_RUNNING) == 0 ||
                                               IsExistingPath(fmt::format(
                                                   "/sys/class/net/{}/bridge", entry->ifa_name))});
    }
  }
  return addresses;
}

}  // namespace vantage
