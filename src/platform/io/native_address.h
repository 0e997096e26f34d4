#pragma once

#include "base/address.h"
#include "base/native_socket.h"

namespace vantage {

// A SocketAddress in the form of the socket calls.
union NativeAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;

  // `family` may be AF_INET only for an IPv4 address.
  static NativeAddress From(const SocketAddress& address, int family, uint32_t scope_id = 0);
  socklen_t GetSize() const { return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6); }
};

// Returns AF_INET or AF_INET6.
int GetFamily(const SocketAddress& address);
// `address` is of the family AF_INET or AF_INET6.
SocketAddress ToSocketAddress(const sockaddr& address);

}  // namespace vantage
