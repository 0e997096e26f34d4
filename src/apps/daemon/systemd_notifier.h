#pragma once

#include "base/timer.h"

namespace vantage {

// Reports to systemd that the daemon has started, and then serves the unit's watchdog from
// `runtime`'s timers, so that a blocked event loop is restarted. Does nothing outside systemd.
class SystemdNotifier {
 public:
  explicit SystemdNotifier(Runtime& runtime);

  static void NotifyStopping();

 private:
  void NotifyWatchdog();

  Duration watchdog_interval_{};
  Timer watchdog_timer_;
};

}  // namespace vantage
