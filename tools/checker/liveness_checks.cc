#include <algorithm>
#include <functional>
#include <set>

#include "checker/stream_checks.h"

namespace vantage::checker {
namespace {

// A home without a lease holds a new stream for this long before it refuses it.
constexpr Duration kLeaseHoldTime = 2500ms;

struct Interval {
  Duration begin{};
  Duration end{};

  Duration GetLength() const { return end - begin; }
};

// Returns the longest part of `span` that no exclusion overlaps.
Interval FindLongestGap(Interval span, std::vector<Interval> exclusions) {
  exclusions.push_back({span.end, span.end});
  std::ranges::sort(exclusions, {}, &Interval::begin);
  Interval longest{span.begin, span.begin};
  Duration begin = span.begin;
  for (const Interval& exclusion : exclusions) {
    const Interval gap{begin, std::min(exclusion.begin, span.end)};
    longest = gap.GetLength() > longest.GetLength() ? gap : longest;
    begin = std::max(begin, exclusion.end);
  }
  return longest;
}

class LivenessCheck {
 public:
  LivenessCheck(const StreamRecord& stream, std::span<const Event* const> faults,
                const Limits& limits)
      : stream_(stream),
        limits_(limits),
        lifetime_{stream.GetOpen().time, stream.GetEvents().back()->time} {
    for (const Event* fault : faults) {
      if (fault->type == EventType::kNoReadyOffice) {
        RecordLeaseFault(*fault);
      } else if (IsOfEndpoint(*fault) && fault->type != EventType::kOffer &&
                 fault->time <= lifetime_.end &&
                 fault->GetEndTime() + limits.resume_time >= lifetime_.begin) {
        (fault->type == EventType::kOverload ? overloads_ : outages_).push_back(fault);
      }
    }
  }

  void Run() const {
    CheckAvailability();
    CheckResumeTime();
    CheckFailureTime(Side::kOpener, limits_.stall_timeout + limits_.resume_time);
    // An acceptor that still hears the opener waits for the opener's timeout, then for its own.
    CheckFailureTime(Side::kAcceptor, (2 * limits_.stall_timeout) + limits_.resume_time);
    CheckOpenWithoutRoute();
    CheckRefusalTime();
  }

  bool HasFailedWithHealthyOpener() const {
    const Event* error = FindFailure();
    return error != nullptr && !MayFailBy(error->time, Side::kOpener);
  }

 private:
  bool IsOfEndpoint(const Event& fault) const {
    return fault.node == stream_.GetNode(Side::kOpener) ||
           fault.node == stream_.GetNode(Side::kAcceptor);
  }

  // The time of a refusal shows when its home began to hold the stream.
  void RecordLeaseFault(const Event& fault) {
    const Event* error = stream_.FindFirst(EventType::kError);
    if (error != nullptr && fault.time <= error->time - kLeaseHoldTime &&
        lifetime_.begin <= fault.GetEndTime()) {
      homes_without_office_.insert(fault.node);
    }
  }

  // A home without a lease refuses the new streams from and to other homes.
  bool IsLeaseRefusal(const Event& error) const {
    return error.error == "unreachable" && error.value == 0 &&
           stream_.FindFirst(EventType::kAccept) == nullptr &&
           homes_without_office_.contains(stream_.GetNode(Side::kOpener)) &&
           homes_without_office_.contains(stream_.GetNode(Side::kAcceptor));
  }

  // Returns whether an outage that began by `time`, at `side` if given, permits the stream to fail.
  // An established stream must survive an outage that ends early enough to resume before the stall
  // timeout.
  bool MayFailBy(Duration time, std::optional<Side> side = std::nullopt) const {
    const Event* accept = stream_.FindFirst(EventType::kAccept);
    Interval merged{-kDistantFuture.time_since_epoch(), -kDistantFuture.time_since_epoch()};
    for (const Event* outage : outages_) {
      if (outage->time > time) {
        break;
      }
      if (side && outage->node != stream_.GetNode(*side)) {
        continue;
      }
      if (outage->time > merged.end + limits_.resume_time) {
        merged.begin = outage->time;
      }
      merged.end = std::max(merged.end, outage->GetEndTime());
      // An address change loses only packets in flight, so it fails no stream.
      const bool is_unanswered = merged.GetLength() > 0s &&
                                 (accept == nullptr || accept->time + 1s > merged.begin) &&
                                 !HasTimedOut();
      if (outage->type == EventType::kCrash || is_unanswered ||
          merged.GetLength() >= limits_.stall_timeout - limits_.resume_time) {
        return true;
      }
    }
    return false;
  }

  // Returns the instants of progress, and the periods in which an application was idle or one of
  // the selected outages lasted.
  std::vector<Interval> ListExclusions(const std::function<bool(const Event&)>& is_selected) const {
    std::vector<Interval> exclusions;
    for (const Event* event : stream_.GetEvents()) {
      if (event->type == EventType::kIdle) {
        exclusions.push_back({event->time, event->GetEndTime()});
      } else if (event->type != EventType::kWrite) {
        exclusions.push_back({event->time, event->time});
      }
    }
    for (const Event* outage : outages_) {
      if (is_selected(*outage)) {
        exclusions.push_back({outage->time, outage->GetEndTime()});
      }
    }
    return exclusions;
  }

  // Returns the stream's first error, unless a reset, an overload or a missing lease explains it.
  const Event* FindFailure() const {
    const Event* error = stream_.FindFirst(EventType::kError);
    if (error == nullptr) {
      return nullptr;
    }
    const Event* reset = stream_.FindFirst(EventType::kReset);
    const bool is_reset = reset != nullptr && reset->time <= error->time;
    // Through a forward a refusal is a reset. Memory pressure may also reset a stalled reader.
    const bool is_refusal = error->error == "overloaded" ||
                            (error->error == "reset" && !stream_.FindFirst(EventType::kAccept));
    const bool is_shed =
        !overloads_.empty() &&
        (is_refusal || (error->error == "reset" && stream_.FindFirst(EventType::kIdle) != nullptr));
    return is_reset || is_shed || IsLeaseRefusal(*error) ? nullptr : error;
  }

  bool HasTimedOut() const {
    const Event* error = stream_.FindFirst(EventType::kError);
    return error != nullptr && error->error == "timeout";
  }

  // Returns false for an error that states something which no outage has made true.
  bool IsOutageError(const std::string& name) const {
    const bool has_crashed = std::ranges::count(outages_, EventType::kCrash, &Event::type) > 0;
    if (name == "unknown_service" || name == "connection_refused") {
      return has_crashed && limits_.registers_service_late;
    }
    return name != "unknown_node" && name != "denied" && (has_crashed || name != "peer_restarted");
  }

  bool IsAcceptorKnown() const { return stream_.GetNode(Side::kAcceptor) != kAnyNode; }

  void CheckAvailability() const {
    const Event* error = FindFailure();
    if (error == nullptr || !IsAcceptorKnown()) {
      return;
    }
    const bool may_fail = MayFailBy(error->time);
    if (!may_fail || !IsOutageError(error->error)) {
      stream_.AddViolation(
          Property::kAvailability, error->time,
          fmt::format("{} got error={}{}", GetSideName(error->side), error->error,
                      may_fail ? ", which no outage explains" : " although a route existed"));
    }
  }

  void CheckResumeTime() const {
    // A stream that might have failed but did not must resume like any other.
    const bool has_failed = stream_.FindFirst(EventType::kError) != nullptr ||
                            stream_.FindFirst(EventType::kReset) != nullptr;
    if (has_failed && !IsAcceptorKnown()) {
      return;
    }
    // One that has failed is judged until the outage that permits its failure.
    const auto fatal = std::ranges::find_if(
        outages_, [&](const Event* outage) { return has_failed && MayFailBy(outage->time); });
    const Interval gap =
        FindLongestGap({lifetime_.begin, fatal != outages_.end() ? (*fatal)->time : lifetime_.end},
                       ListExclusions([](const Event&) { return true; }));
    stream_.GetVerdict().Merge({.longest_stall = gap.GetLength(),
                                .longest_stall_stream = stream_.GetOpen().stream,
                                .longest_stall_time = gap.begin});
    if (gap.GetLength() >= limits_.resume_time) {
      stream_.AddViolation(Property::kResumeTime, gap.begin,
                           fmt::format("no progress for {:.3f}s although a route existed",
                                       ToSeconds(gap.GetLength())));
    }
  }

  void CheckFailureTime(Side side, Duration limit) const {
    const Event* last = stream_.FindLast(side);
    if (last == nullptr) {
      return;
    }
    const Duration begin = side == Side::kOpener || stream_.FindFirst(EventType::kAccept) == nullptr
                               ? lifetime_.begin
                               : stream_.FindFirst(EventType::kAccept)->time;
    const Interval gap = FindLongestGap(
        {begin, last->time},
        ListExclusions([&](const Event& outage) { return IsPauseOf(outage, side); }));
    if (side == Side::kOpener) {
      stream_.GetVerdict().Merge({.longest_wait = gap.GetLength()});
    }
    if (gap.GetLength() > limit) {
      stream_.AddViolation(Property::kFailureTime, gap.begin,
                           fmt::format("{} got neither data nor an error for {:.3f}s",
                                       GetSideName(side), ToSeconds(gap.GetLength())));
    }
  }

  void CheckOpenWithoutRoute() const {
    const Duration deadline = lifetime_.begin + limits_.resume_time + kReportingDelay;
    const Duration end = stream_.FindLast(Side::kOpener)->time;
    const bool has_no_route = std::ranges::any_of(outages_, [&](const Event* outage) {
      // A crashed node runs again up to `resume_time` before it is due to be ready.
      const Duration margin = outage->type == EventType::kCrash ? limits_.resume_time : 0s;
      return outage->time <= lifetime_.begin && outage->GetEndTime() - margin >= deadline;
    });
    const bool is_opener_inactive = stream_.FindFirst(EventType::kIdle, Side::kOpener) != nullptr ||
                                    std::ranges::any_of(outages_, [&](const Event* outage) {
                                      return IsPauseOf(*outage, Side::kOpener);
                                    });
    if (has_no_route && !is_opener_inactive && end > deadline) {
      stream_.AddViolation(Property::kFailureTime, lifetime_.begin,
                           fmt::format("opened without a route, but still open after {:.3f}s",
                                       ToSeconds(end - lifetime_.begin)));
    }
  }

  void CheckRefusalTime() const {
    const Event* error = stream_.FindFirst(EventType::kError, Side::kOpener);
    if (error != nullptr && error->error == "overloaded" && outages_.empty() &&
        stream_.FindFirst(EventType::kIdle) == nullptr &&
        error->time - lifetime_.begin > limits_.refusal_time) {
      stream_.AddViolation(
          Property::kRefusalTime, error->time,
          fmt::format("refused after {:.3f}s, limit={:.3f}s",
                      ToSeconds(error->time - lifetime_.begin), ToSeconds(limits_.refusal_time)));
    }
  }

  bool IsPauseOf(const Event& outage, Side side) const {
    return outage.type == EventType::kPause && outage.node == stream_.GetNode(side);
  }

  const StreamRecord& stream_;
  const Limits& limits_;
  Interval lifetime_;
  // The faults of either endpoint that overlap the lifetime or end just before it, in time order.
  std::vector<const Event*> outages_;
  std::vector<const Event*> overloads_;
  // As of the time at which the stream reached them.
  std::set<uint32_t> homes_without_office_;
};

}  // namespace

bool CheckLiveness(const StreamRecord& stream, std::span<const Event* const> node_events,
                   const Limits& limits) {
  const LivenessCheck check(stream, node_events, limits);
  check.Run();
  return stream.IsAnycast() && check.HasFailedWithHealthyOpener();
}

}  // namespace vantage::checker
