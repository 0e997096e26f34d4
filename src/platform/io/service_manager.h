#pragma once

#include <optional>
#include <string_view>

#include "base/units.h"

// The protocol of sd_notify(3). libsystemd has no static archive for the portable build.

namespace vantage {

// Sends `state`, such as "READY=1". Does nothing outside systemd.
void NotifyServiceManager(std::string_view state);
// The time after which systemd restarts this process unless it has sent "WATCHDOG=1".
std::optional<Duration> GetWatchdogTimeout();

}  // namespace vantage
