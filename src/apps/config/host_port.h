#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/address.h"
#include "base/error.h"

namespace vantage {

// A host name or IP address, and a port.
struct HostPort {
  std::string host;
  uint16_t port = 0;

  // Parses "HOST:PORT" or "[IPV6]:PORT".
  static Result<HostPort> Parse(std::string_view text);
  // Also accepts "HOST" and "[IPV6]", for which the port is 0.
  static Result<HostPort> ParseWithOptionalPort(std::string_view text);
  // Returns std::nullopt if `host` is a name.
  std::optional<SocketAddress> GetAddress() const;
  std::string ToString() const;

  auto operator<=>(const HostPort&) const = default;
};

}  // namespace vantage
