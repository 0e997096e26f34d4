#include "io/socket_address.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>
#include <memory>

namespace vantage {
namespace {

constexpr size_t kIpv4Offset = 12;

bool IsIpv6LinkLocal(const SocketAddress& address) {
  return address.ip[0] == 0xfe && (address.ip[1] & 0xc0) == 0x80;
}

}  // namespace

NativeAddress NativeAddress::From(const SocketAddress& address, int family) {
  NativeAddress native{};
  if (family == AF_INET) {
    native.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&native.ipv4.sin_addr, &address.ip[kIpv4Offset], sizeof(in_addr));
  } else {
    native.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&native.ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  }
  return native;
}

int GetFamily(const SocketAddress& address) { return address.IsIpv4() ? AF_INET : AF_INET6; }

SocketAddress ToSocketAddress(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    return SocketAddress::FromIpv4(ntohl(ipv4.sin_addr.s_addr), ntohs(ipv4.sin_port));
  }
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
  SocketAddress result{.port = ntohs(ipv6.sin6_port)};
  std::memcpy(result.ip.data(), &ipv6.sin6_addr, sizeof(in6_addr));
  return result;
}

SocketAddress GetLocalAddress(int socket) {
  NativeAddress native{};
  socklen_t size = sizeof(native);
  getsockname(socket, &native.generic, &size);
  return ToSocketAddress(native.generic);
}

std::optional<SocketAddress> ParseIpAddress(const std::string& text, uint16_t port) {
  in_addr ipv4{};
  if (inet_pton(AF_INET, text.c_str(), &ipv4) == 1) {
    return SocketAddress::FromIpv4(ntohl(ipv4.s_addr), port);
  }
  SocketAddress address{.port = port};
  if (inet_pton(AF_INET6, text.c_str(), address.ip.data()) == 1) {
    return address;
  }
  return std::nullopt;
}

bool IsLoopback(const SocketAddress& address) {
  constexpr IpAddress kIpv6Loopback = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  return address.IsIpv4() ? address.ip[kIpv4Offset] == IN_LOOPBACKNET : address.ip == kIpv6Loopback;
}

bool IsUnspecified(const SocketAddress& address) {
  return address.ip == IpAddress{} || address.ip == SocketAddress::FromIpv4(0, 0).ip;
}

std::vector<SocketAddress> ListLocalAddresses(const SocketAddress& listen) {
  if (!IsUnspecified(listen)) {
    return {listen};
  }
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return {};
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  std::vector<SocketAddress> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* native = entry->ifa_addr;
    if ((entry->ifa_flags & IFF_UP) == 0 || native == nullptr ||
        (native->sa_family != AF_INET && native->sa_family != AF_INET6)) {
      continue;
    }
    const SocketAddress address{.ip = ToSocketAddress(*native).ip, .port = listen.port};
    if (!IsLoopback(address) && !IsIpv6LinkLocal(address)) {
      addresses.push_back(address);
    }
  }
  std::ranges::sort(addresses);
  return addresses;
}

}  // namespace vantage
