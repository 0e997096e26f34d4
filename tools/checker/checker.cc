#include "checker/checker.h"

#include <algorithm>
#include <array>

#include "checker/stream_checks.h"

namespace vantage::checker {

std::string_view GetPropertyName(Property property) {
  static constexpr std::array<std::string_view, 11> kNames = {
      "integrity",    "clean_end",   "commit",       "at_most_once", "safe_retry", "termination",
      "availability", "resume_time", "failure_time", "refusal_time", "best_route"};
  return kNames[static_cast<size_t>(property)];
}

std::string Violation::ToString() const {
  return fmt::format("{}: stream={} time={:.3f}s: {}", GetPropertyName(property), stream,
                     ToSeconds(time), message);
}

void Verdict::Merge(const Verdict& other) {
  violations.insert(violations.end(), other.violations.begin(), other.violations.end());
  stream_count += other.stream_count;
  completed_count += other.completed_count;
  verified_bytes += other.verified_bytes;
  committed_count += other.committed_count;
  for (const auto& [name, count] : other.opener_error_counts) {
    opener_error_counts[name] += count;
  }
  if (other.longest_stall > longest_stall) {
    longest_stall = other.longest_stall;
    longest_stall_stream = other.longest_stall_stream;
    longest_stall_time = other.longest_stall_time;
  }
  longest_wait = std::max(longest_wait, other.longest_wait);
}

std::string Verdict::FormatSummary() const {
  std::string text = fmt::format(
      "violations={} streams={} completed={} verified_bytes={} commits={} longest_stall_ms={:.0f}",
      violations.size(), stream_count, completed_count, verified_bytes, committed_count,
      ToMilliseconds(longest_stall));
  for (const auto& [name, count] : opener_error_counts) {
    text += fmt::format(" {}={}", name, count);
  }
  return text;
}

uint32_t StreamRecord::GetNode(Side side) const {
  if (side == Side::kOpener) {
    return GetOpen().node;
  }
  const Event* accept = IsAnycast() ? FindFirst(EventType::kAccept) : nullptr;
  return accept != nullptr ? accept->node : static_cast<uint32_t>(GetOpen().value);
}

const Event* StreamRecord::FindFirst(EventType type, std::optional<Side> side) const {
  const auto found = std::ranges::find_if(events_, [&](const Event* event) {
    return event->type == type && event->side == side.value_or(event->side);
  });
  return found == events_.end() ? nullptr : *found;
}

const Event* StreamRecord::FindLast(Side side) const {
  const auto found = std::find_if(events_.rbegin(), events_.rend(),
                                  [&](const Event* event) { return event->side == side; });
  return found == events_.rend() ? nullptr : *found;
}

Verdict CheckHistory(History history, const Limits& limits) {
  std::ranges::stable_sort(history, {}, &Event::time);
  std::vector<const Event*> node_events;
  std::map<uint64_t, std::vector<const Event*>> streams;
  for (const Event& event : history) {
    (event.IsNodeEvent() ? node_events : streams[event.stream]).push_back(&event);
  }

  Verdict verdict;
  std::vector<StreamRecord> anycast_failures;
  for (auto& [id, events] : streams) {
    const StreamRecord stream(std::move(events), verdict);
    if (stream.GetOpen().type != EventType::kOpen || stream.GetOpen().side != Side::kOpener) {
      stream.AddViolation(Property::kIntegrity, stream.GetOpen().time,
                          "received a stream that nobody opened");
      continue;
    }
    ++verdict.stream_count;
    CheckSafety(stream);
    if (limits.checks_liveness && CheckLiveness(stream, node_events, limits)) {
      anycast_failures.push_back(stream);
    }
  }
  CheckAnycastFailures(std::move(anycast_failures), node_events, limits);
  std::ranges::stable_sort(verdict.violations, {}, &Violation::time);
  return verdict;
}

}  // namespace vantage::checker
