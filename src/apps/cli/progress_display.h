#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/error.h"
#include "base/units.h"
#include "transfer/progress.h"

namespace vantage {

struct ProgressSnapshot {
  uint64_t finished_byte_count = 0;
  // Absent while the source is still being counted.
  std::optional<uint64_t> total_byte_count;
  double bytes_per_second = 0;
  // The route, or why the transfer waits.
  std::string detail;
};

// Returns "M:SS" or "H:MM:SS".
std::string FormatSeconds(double duration_s);

// Returns a line such as "[##--]  50% 1.0 GB of 2.0 GB  10.0 MB/s  1:40 left  via paris". There is
// no bar if `bar_width` is zero.
std::string FormatProgress(const ProgressSnapshot& snapshot, size_t bar_width);

// Shows a transfer's progress on stderr from its own thread, until it is destroyed: a bar on a
// terminal, and otherwise a plain line every few seconds.
class ProgressDisplay {
 public:
  // `describe_route` may block briefly.
  ProgressDisplay(const transfer::Progress& progress, std::function<std::string()> describe_route);
  ~ProgressDisplay();

  // Prints the first error of each interruption. Any thread may call it.
  void ShowRetry(const Error& error);

 private:
  void RunUpdates(const std::stop_token& stop);
  void PrintLine(const ProgressSnapshot& snapshot) const;
  void EraseBar() const;

  const transfer::Progress& progress_;
  const std::function<std::string()> describe_route_;
  const bool is_terminal_;
  // Guards stderr and `interrupted_byte_count_`.
  std::mutex mutex_;
  // The transferred bytes at the last retry. The transfer is waiting while they do not grow.
  std::optional<uint64_t> interrupted_byte_count_;
  std::jthread thread_;
};

}  // namespace vantage
