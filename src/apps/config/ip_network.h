#pragma once

#include <cstddef>
#include <string_view>

#include "base/address.h"
#include "base/error.h"

namespace vantage {

// A range of IP addresses with a common prefix.
struct IpNetwork {
  IpAddress ip{};
  // In bits of `ip`, so an IPv4 network has at least 96.
  size_t prefix_length = 0;

  // Parses "ADDRESS/LENGTH" (RFC 4632), or "ADDRESS" for one host.
  static Result<IpNetwork> Parse(std::string_view text);
  // An IPv6 network contains no IPv4 address.
  bool Contains(const SocketAddress& address) const;
};

}  // namespace vantage
