#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/error.h"

namespace vantage {

// For SocketAddress::FromIpv4().
inline constexpr uint32_t kAnyIpv4 = 0;
inline constexpr uint32_t kLoopbackIpv4 = 0x7f00'0001;

SocketAddress GetLocalAddress(int socket);

// Returns std::nullopt unless `text` is a numeric IPv4 or IPv6 address.
std::optional<SocketAddress> ParseIpAddress(const std::string& text, uint16_t port);
// Returns the interface index of a numeric address such as "fe80::1%eth0", or 0.
uint32_t ParseScopeId(const std::string& text);
size_t HashAddress(const SocketAddress& address);
bool IsLoopback(const SocketAddress& address);
// True for 0.0.0.0 and ::.
bool IsUnspecified(const SocketAddress& address);

}  // namespace vantage
