#pragma once

#include <vector>

#include "base/address.h"

namespace vantage {

struct InterfaceAddress {
  IpAddress ip{};
  bool has_router = false;
  // The interface is a bridge, or has no carrier.
  bool is_host_internal = false;
};

// Of the interfaces that are up.
std::vector<InterfaceAddress> ListInterfaceAddresses();

// Lists the addresses, other than loopback and link-local ones, at which a socket bound to `listen`
// receives. A record holds only the first few, so those that other hosts most likely reach come
// first: an interface with a router precedes the others, bridges and interfaces without a carrier
// come last, and IPv4 precedes IPv6, of which one interface can have many addresses.
std::vector<SocketAddress> ListLocalAddresses(const SocketAddress& listen);

}  // namespace vantage
