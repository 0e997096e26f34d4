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
    bool is_excused = !offices_.empty() && std::ranges::all_of(offices_, [&](uint32_t office) {
      return std::ranges::any_of(faults_, [&](const Event* fault) {
        return fault->node == office && IsInEffect(*fault, open.time, error.time);
      });
    });
    // An opener's error that permits a retry shows that P3 would have allowed a move.
    const bool could_move = error.side == Side::kOpener && error.value == 0;
    std::vector<Episode> unnoticed;
    for (const Event* fault : faults_) {
      const bool is_of_destination =
          acceptor == kAnyNode ? IsOffice(fault->node) : fault->node == acceptor;
      if (!could_move && is_of_destination && fault->type != EventType::kOverload &&
          IsInEffect(*fault, open.time, error.time)) {
        const Episode episode{fault, open.node, GetRecoveryTime(open)};
        if (const std::optional<Duration> time = FindEvidenceTime(episode, open.time)) {
          is_excused = is_excused || open.time < *time + limits_.anycast_notice_time;
        } else {
          unnoticed.push_back(episode);
        }
      }
    }
    if (!is_excused && !unnoticed.empty()) {
      // The history does not show which office got the stream, so each outage excuses one failure.
      first_failure_times_[std::ranges::min(unnoticed, {}, [](const Episode& episode) {
        return episode.outage->GetEndTime();
      })] = open.time;
    } else if (!is_excused) {
      stream.AddViolation(
          Property::kAvailability, open.time,
          fmt::format("{} got error={} with peer_may_have_data={} although an office was available",
                      GetSideName(error.side), error.error, error.value != 0));
    }
  }

  // Only a refusal, by an office that is overloaded or stops, starts a new stream's timeout anew.
  void CheckFailureTime(const StreamRecord& stream) const {
    const Duration open_time = stream.GetOpen().time;
    const Duration error_time = stream.FindFirst(EventType::kError)->time;
    const bool may_be_refused = std::ranges::any_of(faults_, [&](const Event* fault) {
      return (fault->type == EventType::kOverload || fault->type == EventType::kCrash) &&
             IsInEffect(*fault, open_time, error_time);
    });
    if (stream.GetNode(Side::kAcceptor) == kAnyNode &&
        stream.FindFirst(EventType::kIdle) == nullptr &&
        error_time - open_time >
            ((may_be_refused ? 2 : 1) * limits_.resume_time) + kReportingDelay) {
      stream.AddViolation(Property::kFailureTime, open_time,
                          fmt::format("accepted by no office, but still open after {:.3f}s",
                                      ToSeconds(error_time - open_time)));
    }
  }

 private:
  // An outage of an office, as one opener sees it between two faults of its own.
  struct Episode {
    const Event* outage = nullptr;
    uint32_t opener = 0;
    Duration opener_recovery_time{};

    auto operator<=>(const Episode&) const = default;
  };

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

  // Returns when the latest fault of the node of `open` ended.
  Duration GetRecoveryTime(const Event& open) const {
    Duration time = Duration::min();
    for (const Event* fault : faults_) {
      if (fault->node == open.node && fault->type != EventType::kOverload &&
          fault->time <= open.time) {
        time = std::max(time, fault->GetEndTime());
      }
    }
    return time;
  }

  // Returns from when the opener could learn of the outage. Without a report that is its first
  // failed stream, and std::nullopt until then.
  std::optional<Duration> FindEvidenceTime(const Episode& episode, Duration open_time) const {
    const Event& outage = *episode.outage;
    if (open_time <= outage.time ||
        (episode.opener_recovery_time <= outage.time && IsReportedTo(outage, episode.opener))) {
      return outage.time;
    }
    const auto entry = first_failure_times_.find(episode);
    return entry != first_failure_times_.end() ? std::optional(entry->second) : std::nullopt;
  }

  const Limits& limits_;
  std::set<uint32_t> offices_;
  std::vector<const Event*> faults_;
  std::map<Episode, Duration> first_failure_times_;
};

}  // namespace

void CheckAnycastFailures(std::vector<StreamRecord> streams,
                          std::span<const Event* const> node_events, const Limits& limits) {
  std::ranges::sort(streams, {}, [](const StreamRecord& stream) { return stream.GetOpen().time; });
  AnycastCheck check(node_events, limits);
  for (const StreamRecord& stream : streams) {
    check.CheckFailure(stream);
    check.CheckFailureTime(stream);
  }
}

}  // namespace vantage::checker
