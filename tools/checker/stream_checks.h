#pragma once

#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "checker/checker.h"

namespace vantage::checker {

// Covers the delay between a timer's expiry and the application recording the error.
inline constexpr Duration kReportingDelay = 200ms;

// The events of one stream, in time order. The first is its kOpen.
class StreamRecord {
 public:
  StreamRecord(std::vector<const Event*> events, Verdict& verdict)
      : events_(std::move(events)), verdict_(&verdict) {}

  const std::vector<const Event*>& GetEvents() const { return events_; }
  const Event& GetOpen() const { return *events_.front(); }
  bool IsAnycast() const { return GetOpen().value == kAnyNode; }
  // The acceptor of an anycast stream is the first node that accepted it, or else kAnyNode.
  uint32_t GetNode(Side side) const;
  // These return null if there is no such event.
  const Event* FindFirst(EventType type, std::optional<Side> side = std::nullopt) const;
  const Event* FindLast(Side side) const;

  Verdict& GetVerdict() const { return *verdict_; }
  void AddViolation(Property property, Duration time, std::string message) const {
    verdict_->violations.push_back({property, GetOpen().stream, time, std::move(message)});
  }

 private:
  std::vector<const Event*> events_;
  Verdict* verdict_;
};

// Checks the properties that hold whatever the faults: kIntegrity to kTermination.
void CheckSafety(const StreamRecord& stream);
// Checks the properties that a fault of an endpoint relaxes: kAvailability to kRefusalTime.
// Returns true for an anycast stream whose failure CheckAnycastFailures() must judge.
bool CheckLiveness(const StreamRecord& stream, std::span<const Event* const> node_events,
                   const Limits& limits);
// While an office is available, an anycast stream may fail only if it was sent to another one
// before its opener could know of that office's outage. P3 then forbids moving it.
void CheckAnycastFailures(std::vector<StreamRecord> streams,
                          std::span<const Event* const> node_events, const Limits& limits);

}  // namespace vantage::checker
