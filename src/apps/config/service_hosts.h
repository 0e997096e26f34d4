#pragma once

#include <cstdint>
#include <vector>

#include "config/config.h"

namespace vantage {

class TableReader;

// The resolver's addresses are those of 127.128.0.0/10. IPv4 addresses are in host byte order.
inline constexpr uint32_t kHostNetwork = 0x7f'80'00'00;
inline constexpr uint32_t kHostMask = 0x00'3f'ff'ff;
constexpr bool IsHostAddress(uint32_t address) { return (address & ~kHostMask) == kHostNetwork; }

// Reads the keys `target`, `hostnames`, `ports` and `proxy_protocol*` into `service`, whose other
// fields are set. `claims` holds those of the earlier services, and gains this one's.
void ReadServiceHosts(TableReader& table, ServiceConfig& service, HostTable& claims);

// Fails and adds nothing if `claims` is full, or has one of the service's host names at one of its
// ports.
Result<> AddHostClaims(const ServiceConfig& service, HostTable& claims);

// Sorted, so that offices with the same services have one digest.
HostTable BuildHostTable(const std::vector<ServiceConfig>& services);

}  // namespace vantage
