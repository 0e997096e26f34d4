#pragma once

#include "base/error.h"
#include "config/config.h"
#include "stream/stream_host.h"

// The steps of a reload that depend on the difference between two configurations, or on the host.

namespace vantage {

// Copies the keys that are read only at startup from `running` to `loaded`. The error names those
// that differed.
Result<> KeepStartupKeys(const Config& running, Config& loaded);

// Fails the open streams of members that `current` no longer allows, and the UDP flows and
// connections to the policy's services that would no longer reach the same target. `streams` must
// already resolve the host names of `current`.
void EndRemovedAccess(const std::vector<ServiceConfig>& previous,
                      const std::vector<ServiceConfig>& current, StreamHost& streams);

// Fails while a listen address is assigned to no interface. Its socket is bound regardless, and
// works once the address appears.
Result<> CheckListenAddresses(const Config& config);
// Fails if the configuration of a home has a key that only an office may have.
Result<> CheckRole(const Config& config, Role role);

}  // namespace vantage
