#include "daemon/systemd_notifier.h"

#include <systemd/sd-daemon.h>

namespace vantage {

SystemdNotifier::SystemdNotifier(Runtime& runtime)
    : watchdog_timer_(runtime, [this] { NotifyWatchdog(); }) {
  sd_notify(/*unset_environment=*/0, "READY=1");
  if (uint64_t timeout_us = 0; sd_watchdog_enabled(/*unset_environment=*/0, &timeout_us) > 0) {
    watchdog_interval_ = std::chrono::microseconds(timeout_us) / 3;
    NotifyWatchdog();
  }
}

void SystemdNotifier::NotifyStopping() { sd_notify(/*unset_environment=*/0, "STOPPING=1"); }

void SystemdNotifier::NotifyWatchdog() {
  sd_notify(/*unset_environment=*/0, "WATCHDOG=1");
  watchdog_timer_.ArmAfter(watchdog_interval_);
}

}  // namespace vantage
