#include "gateway/failure_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/text.h"

namespace vantage {
namespace {

constexpr Duration kMinLogInterval = 1s;
// For each interval and error code. Clients choose the names in a subject.
constexpr size_t kMaxSubjectCount = 16;
constexpr std::string_view kOtherSubjects = "other streams";

}  // namespace

FailureLog::~FailureLog() {
  for (Entry& entry : entries_) {
    LogPendingLines(entry);
  }
}

void FailureLog::Record(std::string_view subject, const Error& error) {
  RecordOutcome(subject, " failed", error);
}

void FailureLog::RecordUnconfirmed(std::string_view subject, const Error& error) {
  RecordOutcome(subject, error.peer_may_have_data ? ": outcome_unknown" : ": not_delivered", error);
}

void FailureLog::RecordOutcome(std::string_view subject, std::string_view outcome,
                               const Error& error) {
  Entry& entry = entries_[static_cast<size_t>(error.code)];
  ++entry.count;
  std::string key = std::string(subject).append(outcome);
  if (entry.pending_lines.size() >= kMaxSubjectCount && !entry.pending_lines.contains(key)) {
    key = std::string(kOtherSubjects).append(outcome);
  }
  PendingLine& line = entry.pending_lines[key];
  ++line.count;
  line.latest_error = error;
  LogDueLines();
}

void FailureLog::LogDueLines() {
  for (Entry& entry : entries_) {
    if (entry.pending_lines.empty()) {
      continue;
    }
    if (runtime_.GetNow() < entry.next_log_time) {
      timer_.ArmNoLaterThan(entry.next_log_time);
    } else {
      entry.next_log_time = runtime_.GetNow() + kMinLogInterval;
      LogPendingLines(entry);
    }
  }
}

void FailureLog::LogPendingLines(Entry& entry) {
  for (const auto& [key, line] : entry.pending_lines) {
    spdlog::warn("{}: {}: {} ({}total={})", key, GetErrorName(line.latest_error.code),
                 MaskUnprintable(line.latest_error.message),
                 line.count > 1 ? fmt::format("count={}, ", line.count) : "", entry.count);
  }
  entry.pending_lines.clear();
}

}  // namespace vantage
