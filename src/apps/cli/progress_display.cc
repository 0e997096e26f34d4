#include "cli/progress_display.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "cli/report_format.h"
#include "io/standard_streams.h"

namespace vantage {
namespace {

// Between updates of the bar, and of plain lines.
constexpr Duration kTerminalInterval = 250ms;
constexpr Duration kPlainInterval = 2s;
// The route costs a status call. It stays empty while only peers send.
constexpr uint64_t kUpdatesPerRoute = 8;
constexpr Duration kRateTimeConstant = 3s;
constexpr size_t kDefaultColumnCount = 80;
// The columns that the text beside the bar usually needs.
constexpr size_t kTextColumnCount = 72;

std::string FormatRemainingTime(double remaining_byte_count, double bytes_per_second) {
  return remaining_byte_count >= bytes_per_second * ToSeconds(1000h)
             ? "-:--"
             : FormatSeconds(remaining_byte_count / bytes_per_second);
}

size_t GetColumnCount() {
  const size_t count = GetTerminalColumnCount();
  return count == 0 ? kDefaultColumnCount : count;
}

}  // namespace

std::string FormatSeconds(double duration_s) {
  const int64_t seconds = std::llround(duration_s);
  return seconds < 3600
             ? fmt::format("{}:{:02}", seconds / 60, seconds % 60)
             : fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
}

std::string FormatProgress(const ProgressSnapshot& snapshot, size_t bar_width) {
  const auto finished = static_cast<double>(snapshot.finished_byte_count);
  const std::string rate = FormatByteCount(snapshot.bytes_per_second);
  if (!snapshot.total_byte_count) {
    return fmt::format("{}  {}/s  {}", FormatByteCount(finished), rate, snapshot.detail);
  }
  const double total = std::max(static_cast<double>(*snapshot.total_byte_count), finished);
  const double fraction = total == 0 ? 1 : finished / total;
  const std::string filled(static_cast<size_t>(fraction * static_cast<double>(bar_width)), '#');
  return fmt::format(
      "{}{:3}% {} of {}  {}/s  {} left  {}",
      bar_width == 0 ? "" : fmt::format("[{:-<{}}] ", filled, bar_width),
      static_cast<int>(fraction * 100), FormatByteCount(finished), FormatByteCount(total), rate,
      FormatRemainingTime(total - finished, snapshot.bytes_per_second), snapshot.detail);
}

ProgressDisplay::ProgressDisplay(const transfer::Progress& progress,
                                 std::function<std::string()> describe_route)
    : progress_(progress),
      describe_route_(std::move(describe_route)),
      is_terminal_(IsStandardErrorTerminal()),
      thread_([this](const std::stop_token& stop) { RunUpdates(stop); }) {}

ProgressDisplay::~ProgressDisplay() {
  thread_.request_stop();
  thread_.join();
  EraseBar();
}

void ProgressDisplay::ShowRetry(const Error& error) {
  const std::lock_guard lock(mutex_);
  const uint64_t byte_count = progress_.transferred_byte_count;
  if (std::exchange(interrupted_byte_count_, byte_count) != byte_count) {
    EraseBar();
    fmt::print(stderr, "interrupted, will resume: {}\n", error.ToString());
  }
}

void ProgressDisplay::RunUpdates(const std::stop_token& stop) {
  const Duration interval = is_terminal_ ? kTerminalInterval : kPlainInterval;
  const double decay = std::exp(-ToSeconds(interval) / ToSeconds(kRateTimeConstant));
  // Exponentially weighted sums, whose ratio has no bias at the start.
  double recent_byte_count = 0;
  double recent_seconds = 0;
  uint64_t previous_byte_count = 0;
  auto previous_time = std::chrono::steady_clock::now();
  std::string route;
  std::condition_variable_any sleep;
  std::unique_lock lock(mutex_);
  for (uint64_t update_index = 0;
       !sleep.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); });
       ++update_index) {
    const bool is_stalled =
        !is_terminal_ && progress_.transferred_byte_count == previous_byte_count;
    if (update_index % kUpdatesPerRoute == 0 || is_stalled ||
        (route.empty() && std::has_single_bit(update_index))) {
      lock.unlock();
      route = describe_route_();
      lock.lock();
    }
    const auto now = std::chrono::steady_clock::now();
    const uint64_t byte_count = progress_.transferred_byte_count;
    recent_byte_count =
        recent_byte_count * decay +
        static_cast<double>(byte_count - std::exchange(previous_byte_count, byte_count));
    recent_seconds = recent_seconds * decay + ToSeconds(now - std::exchange(previous_time, now));
    PrintLine({.finished_byte_count = progress_.finished_byte_count,
               .total_byte_count = progress_.has_totals
                                       ? std::optional(progress_.total_byte_count.load())
                                       : std::nullopt,
               .bytes_per_second = recent_byte_count / recent_seconds,
               .detail = interrupted_byte_count_ == byte_count ? "waiting to resume" : route});
  }
}

void ProgressDisplay::PrintLine(const ProgressSnapshot& snapshot) const {
  if (!is_terminal_) {
    fmt::print(stderr, "{}\n", FormatProgress(snapshot, 0));
    return;
  }
  // A line that wraps cannot be overwritten.
  const size_t column_count = GetColumnCount() - 1;
  const size_t bar_width =
      std::clamp<size_t>(column_count - std::min(column_count, kTextColumnCount), 10, 40);
  fmt::print(stderr, "\r{}\x1b[K", FormatProgress(snapshot, bar_width).substr(0, column_count));
}

void ProgressDisplay::EraseBar() const {
  if (is_terminal_) {
    fmt::print(stderr, "\r\x1b[K");
  }
}

}  // namespace vantage
