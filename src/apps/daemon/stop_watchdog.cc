#include "daemon/stop_watchdog.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <cstdlib>
#include <mutex>

#include "daemon/background_log.h"
#include "io/signal_watcher.h"
#include "io/system.h"

namespace vantage {
namespace {

constexpr Duration kInterval = 1s;
// Lets the last saves finish on a disk that a download keeps busy.
constexpr Duration kStallTimeout = 10s;

}  // namespace

void StopWatchdog::StartThread() {
  if (!thread_.joinable()) {
    thread_ = TryStartThread([this](const std::stop_token& stop) { WatchProgress(stop); });
  }
}

void StopWatchdog::WatchProgress(const std::stop_token& stop) {
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unique_lock lock(mutex);
  while (!condition.wait_for(lock, stop, kInterval, [&] { return stop.stop_requested(); })) {
    if ((is_stopping_ || IsStopSignalPending()) &&
        ++stalled_interval_count_ >= kStallTimeout / kInterval) {
      spdlog::warn(
          "exiting without the last saves: the stop was blocked for {} s; check the disk of "
          "state_dir",
          kStallTimeout / 1s);
      BackgroundLog::FlushMessages();
      std::_Exit(EXIT_SUCCESS);
    }
  }
}

}  // namespace vantage
