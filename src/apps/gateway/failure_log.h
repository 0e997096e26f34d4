#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/timer.h"

namespace vantage {

// Counts and logs failed and refused connections. Those that follow a line with their error code
// within a second are summed up for each subject, and logged after that second or on destruction.
class FailureLog {
 public:
  explicit FailureLog(Runtime& runtime) : runtime_(runtime) {}
  FailureLog(const FailureLog&) = delete;
  FailureLog& operator=(const FailureLog&) = delete;
  ~FailureLog();

  // `subject` says what failed, such as "forward to assets.london".
  void Record(std::string_view subject, const Error& error);
  // For data that its application had finished sending. The line says "not_delivered" if `error`
  // proves that, and otherwise "outcome_unknown".
  void RecordUnconfirmed(std::string_view subject, const Error& error);
  uint64_t GetCount(ErrorCode code) const { return entries_[static_cast<size_t>(code)].count; }

 private:
  struct PendingLine {
    uint64_t count = 0;
    Error latest_error;
  };

  struct Entry {
    uint64_t count = 0;
    Instant next_log_time = kDistantPast;
    // Keyed by the subject and its outcome.
    std::map<std::string, PendingLine, std::less<>> pending_lines;
  };

  void RecordOutcome(std::string_view subject, std::string_view outcome, const Error& error);
  void LogDueLines();
  static void LogPendingLines(Entry& entry);

  Runtime& runtime_;
  std::array<Entry, static_cast<size_t>(kLastErrorCode) + 1> entries_;
  Timer timer_{runtime_, [this] { LogDueLines(); }};
};

}  // namespace vantage
