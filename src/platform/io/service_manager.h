#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

// The daemon's reports to systemd, or to the service control manager of Windows.

namespace vantage {

enum class ServiceState : uint8_t { kReady, kAlive, kStopping };

// Does nothing outside a service.
void NotifyServiceManager(ServiceState state);
// The time after which the service manager restarts this process unless it has reported kAlive.
std::optional<Duration> GetWatchdogTimeout();

}  // namespace vantage
