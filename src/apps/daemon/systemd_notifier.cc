#include "daemon/systemd_notifier.h"

#include "io/service_manager.h"

namespace vantage {

SystemdNotifier::SystemdNotifier(Runtime& runtime)
    : watchdog_timer_(runtime, [this] { NotifyWatchdog(); }) {
  NotifyServiceManager("READY=1");
  if (const std::optional<Duration> timeout = GetWatchdogTimeout()) {
    watchdog_interval_ = *timeout / 3;
    NotifyWatchdog();
  }
}

void SystemdNotifier::NotifyStopping() { NotifyServiceManager("STOPPING=1"); }

void SystemdNotifier::NotifyWatchdog() {
  NotifyServiceManager("WATCHDOG=1");
  watchdog_timer_.ArmAfter(watchdog_interval_);
}

}  // namespace vantage
