#pragma once

#include <string>

namespace vantage {

// True only if a name server answers that `host` has no IPv4 and no IPv6 address. getaddrinfo()
// cannot tell that from an outage: it has the status of the last source that it asked, which may be
// the hosts file. Blocks for up to the timeout of the system's resolver.
bool IsAbsentFromDns(const std::string& host);

}  // namespace vantage
