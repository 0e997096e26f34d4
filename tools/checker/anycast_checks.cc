#include <algorithm>
#include <map>
#include <set>

#include "checker/stream_checks.h"

namespace vantage::checker {
namespace {

class AnycastCheck {
 public:
  AnycastCheck(std::span<const Event* const> node_events, const Limits& limits) : limits_(limits) {
    for (const Event* event : node_events) {
      if (event->type == EventType::kOffer) {
        offices_.insert(event->node);
      } else {
        faults_.push_back(event);
      }
    }
  }

  // Call in the order in which the streams opened.
  void CheckFailure(const StreamRecord& stream) {
    const Event& open = stream.GetOpen();
    const Event& error = *stream.FindFirst(EventType::kError);
    const uint32_t acceptor = stream.GetNode(Side::kAcceptor);
    bool is_excused = std::ranges::all_of(offices_, [&](uint32_t office) {
      return std::ranges::any_of(faults_, [&](const Event* fault) {
        return fault->node == office && IsInEffect(*fault, open.time, error.time);
      });
    });
    // An opener's error that permits a retry shows that P3 would have allowed a move.
    const bool could_move = error.side == Side::kOpener && error.value == 0;
    for (const Event* fault : faults_) {
      const bool is_of_destination =
          acceptor == kAnyNode ? IsOffice(fault->node) : fault->node == acceptor;
      if (!could_move && is_of_destination && fault->type != EventType::kOverload &&
          IsInEffect(*fault, open.time, error.time)) {
        is_excused |= open.time < UpdateEvidenceTime(*fault, open) + limits_.anycast_notice_time;
      }
    }
    if (!is_excused) {
      stream.AddViolation(
          Property::kAvailability, open.time,
          fmt::format("{} got error={} with peer_may_have_data={} although an office was available",
                      GetSideName(error.side), error.error, error.value != 0));
    }
  }

 private:
  bool IsOffice(uint32_t node) const { return offices_.contains(node); }

  // Returns whether `fault`, or the recovery from it, overlaps the period from `begin` to `end`.
  bool IsInEffect(const Event& fault, Duration begin, Duration end) const {
    return fault.time <= end && fault.GetEndTime() + limits_.resume_time >= begin;
  }

  // Other offices report an outage, unless it passes small packets or another fault hinders them.
  bool IsReportedTo(const Event& outage, uint32_t opener) const {
    return outage.type != EventType::kCutLarge &&
           std::ranges::none_of(faults_, [&](const Event* other) {
             return other->node != outage.node && other->type != EventType::kOverload &&
                    (IsOffice(other->node) || other->node == opener) &&
                    IsInEffect(*other, outage.time, outage.time + limits_.anycast_notice_time);
           });
  }

  // Returns from when the node of `open`, whose stream failed, could learn of `outage`. Without a
  // report that is its first failed stream since the outage began, or since its own last fault.
  Duration UpdateEvidenceTime(const Event& outage, const Event& open) {
    Duration start_time = outage.time;
    for (const Event* fault : faults_) {
      if (fault->node == open.node && fault->type != EventType::kOverload &&
          fault->time <= open.time) {
        start_time = std::max(start_time, fault->GetEndTime());
      }
    }
    if (open.time <= outage.time ||
        (start_time == outage.time && IsReportedTo(outage, open.node))) {
      return outage.time;
    }
    return first_failure_times_.try_emplace({&outage, open.node, start_time}, open.time)
        .first->second;
  }

  const Limits& limits_;
  std::set<uint32_t> offices_;
  std::vector<const Event*> faults_;
  // By outage, opener, and start of the opener's period without a fault.
  std::map<std::tuple<const Event*, uint32_t, Duration>, Duration> first_failure_times_;
};

}  // namespace

void CheckAnycastFailures(std::vector<StreamRecord> streams,
                          std::span<const Event* const> node_events, const Limits& limits) {
  std::ranges::sort(streams, {}, [](const StreamRecord& stream) { return stream.GetOpen().time; });
  AnycastCheck check(node_events, limits);
  for (const StreamRecord& stream : streams) {
    check.CheckFailure(stream);
  }
}

}  // namespace vantage::checker
