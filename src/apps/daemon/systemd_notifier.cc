#include "daemon/systemd_notifier.h"

#include "io/service_manager.h"

namespace vantage {

SystemdNotifier::SystemdNotifier(Runtime& runtime)
    : watchdog_timer_(runtime, [this] { NotifyWatchdog(); }) {
  NotifyServiceManager(ServiceState::kReady);
  if (const std::optional<Duration> timeout = GetWatchdogTimeout()) {
    watchdog_interval_ = *timeout / 3;
    NotifyWatchdog();
  }
}

void SystemdNotifier::NotifyStopping() { NotifyServiceManager(ServiceState::kStopping); }

void SystemdNotifier::NotifyWatchdog() {
  NotifyServiceManager(ServiceState::kAlive);
  watchdog_timer_.ArmAfter(watchdog_interval_);
}

}  // namespace vantage
