#pragma once

#include <atomic>
#include <thread>

namespace vantage {

// Ends the process if the thread that stops the daemon stays blocked, as in a stalled state disk.
// To the stored state that is a crash. The kernel releases the state directory's lock only once
// every thread has ended, so no write can follow the next daemon's start.
class StopWatchdog {
 public:
  // It runs until its destruction. At the thread limit, or if it runs already, this has no effect.
  // The caller must block SIGTERM and SIGINT.
  void StartThread();
  // Starts the timeout. So does either signal while it is pending.
  void ReportStop() { is_stopping_ = true; }
  // Restarts the timeout.
  void ReportProgress() { stalled_interval_count_ = 0; }

 private:
  void WatchProgress(const std::stop_token& stop);

  // Unlike a deadline, a count of intervals ignores a pause of the whole process.
  std::atomic<int> stalled_interval_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace vantage
