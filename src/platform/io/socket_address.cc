#include "io/socket_address.h"

#include <cstring>

#include "base/bytes.h"
#include "io/native_address.h"

namespace vantage {
namespace {

constexpr size_t kIpv4Offset = 12;

}  // namespace

NativeAddress NativeAddress::From(const SocketAddress& address, int family, uint32_t scope_id) {
  NativeAddress native{};
  if (family == AF_INET) {
    native.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&native.ipv4.sin_addr, &address.ip[kIpv4Offset], sizeof(in_addr));
  } else {
    native.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&native.ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
    native.ipv6.sin6_scope_id = scope_id;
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

uint32_t ParseScopeId(const std::string& text) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_family = AF_INET6};
  addrinfo* list = nullptr;
  if (getaddrinfo(text.c_str(), /*service=*/nullptr, &hints, &list) != 0) {
    return 0;
  }
  const uint32_t scope_id = reinterpret_cast<const sockaddr_in6*>(list->ai_addr)->sin6_scope_id;
  freeaddrinfo(list);
  return scope_id;
}

size_t HashAddress(const SocketAddress& address) {
  return std::hash<std::string_view>()(AsText(address.ip)) + address.port;
}

bool IsLoopback(const SocketAddress& address) {
  constexpr IpAddress kIpv6Loopback = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  return address.IsIpv4() ? address.ip[kIpv4Offset] == kLoopbackIpv4 >> 24
                          : address.ip == kIpv6Loopback;
}

bool IsUnspecified(const SocketAddress& address) {
  return address.ip == IpAddress{} || address.ip == SocketAddress::FromIpv4(0, 0).ip;
}

}  // namespace vantage
