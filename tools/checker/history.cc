#include "checker/history.h"

#include <algorithm>
#include <array>
#include <optional>
#include <sstream>

namespace vantage::checker {
namespace {

constexpr std::array<std::string_view, 19> kTypeNames = {
    "open",      "accept",    "write",    "shutdown", "read",           "end",   "commit",
    "committed", "idle",      "close",    "reset",    "error",          "crash", "pause",
    "cut",       "cut_large", "overload", "offer",    "no_ready_office"};
constexpr std::array<std::string_view, 2> kSideNames = {"opener", "acceptor"};
constexpr std::string_view kNoError = "-";
// Keeps sums of times and durations far from overflow.
constexpr int64_t kMaxMagnitude = int64_t{1} << 60;

std::optional<Event> ParseEvent(const std::string& line) {
  Event event;
  int64_t time = 0;
  std::string type_name;
  std::string side_name;
  std::string excess;
  std::istringstream fields(line);
  if (!(fields >> time >> event.node >> type_name >> event.stream >> side_name >> event.value >>
        event.checksum >> event.error) ||
      fields >> excess) {
    return std::nullopt;
  }
  const auto* type = std::ranges::find(kTypeNames, type_name);
  const auto* side = std::ranges::find(kSideNames, side_name);
  if (type == kTypeNames.end() || side == kSideNames.end() || time < -kMaxMagnitude ||
      time > kMaxMagnitude || event.value > kMaxMagnitude) {
    return std::nullopt;
  }
  event.time = Duration(time);
  event.type = static_cast<EventType>(type - kTypeNames.begin());
  event.side = static_cast<Side>(side - kSideNames.begin());
  if (event.error == kNoError) {
    event.error.clear();
  }
  return event;
}

}  // namespace

std::string_view GetSideName(Side side) { return kSideNames[static_cast<size_t>(side)]; }

std::string FormatEvent(const Event& event) {
  return fmt::format("{} {} {} {} {} {} {} {}", event.time.count(), event.node,
                     kTypeNames[static_cast<size_t>(event.type)], event.stream,
                     GetSideName(event.side), event.value, event.checksum,
                     event.error.empty() ? kNoError : event.error);
}

std::string FormatHistory(const History& history) {
  std::string text = fmt::format("{}\n", kHistoryHeader);
  for (const Event& event : history) {
    text += FormatEvent(event) + '\n';
  }
  return text;
}

Result<History> ParseHistory(std::string_view text) {
  std::istringstream lines{std::string(text)};
  std::string line;
  if (!std::getline(lines, line) || line != kHistoryHeader) {
    return MakeError(ErrorCode::kInvalidArgument, "line 1: expected \"{}\"", kHistoryHeader);
  }
  History history;
  while (std::getline(lines, line)) {
    std::optional<Event> event = ParseEvent(line);
    if (!event) {
      return MakeError(ErrorCode::kInvalidArgument, "line {}: malformed event", history.size() + 2);
    }
    history.push_back(*std::move(event));
  }
  return history;
}

}  // namespace vantage::checker
