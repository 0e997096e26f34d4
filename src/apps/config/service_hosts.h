#pragma once

#include <vector>

#include "config/config.h"

namespace vantage {

class TableReader;

// Reads the keys `target`, `hostnames`, `ports` and `proxy_protocol` into `service`, whose other
// fields are set. `claims` holds those of the earlier services, and gains this one's.
void ReadServiceHosts(TableReader& table, ServiceConfig& service, HostTable& claims);

// Sorted, so that offices with the same services have one digest.
HostTable BuildHostTable(const std::vector<ServiceConfig>& services);

}  // namespace vantage
