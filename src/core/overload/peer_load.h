#pragma once

#include "base/timer.h"
#include "overload/load_monitor.h"
#include "overload/peer_limits.h"

namespace vantage {

// What a node knows of one peer's load, and the retry budget that follows from it.
//
// A retry is any packet that is sent because an answer may not come: a copy, a retransmission, a
// probe, a race of routes or a repeated handshake. While neither node is late, retries are free.
// Otherwise each takes time from the budget in proportion to the lateness, so lateness lowers the
// traffic that it causes. See docs/internals/overload.md.
class PeerLoad {
 public:
  // Both must outlive this object.
  PeerLoad(Runtime& runtime, const LoadMonitor& own_load)
      : runtime_(runtime), own_load_(own_load) {}

  // Call for each packet of the peer, with the load that it announces.
  void HandlePacket(const CpuLoad& load);
  // Call for each packet of a session with the peer, on any route.
  void HandleSessionPacket() { silence_.reset(); }
  // For an OpenLimitFrame, which also passes relays, and covers the queues of the peer's links.
  void SetLateness(Duration lateness);
  // Call for each packet of the link to the peer, with the queueing delay of its round trip, less
  // that of other programs' queues. A long one extends timeouts and makes retries cost budget.
  void SetQueueDelay(Duration delay);
  // Counts the peer as late until its next packet.
  void AssumeLate();
  // Counts the peer as shared until its first packet.
  void AssumeShared() { load_.is_shared = load_.is_shared || !is_known_; }
  // The peer has refused a session. This node then refuses new ones itself: for `retry_delay`, or
  // for a random time if that is zero.
  void HandleSessionRefusal(Duration retry_delay);
  // The peer has no CPU time for a link. It counts as late, and as having deferred a session.
  void HandleDroppedHello();
  bool IsRefusingSessions() const { return runtime_.GetNow() < session_backoff_end_; }
  // The end of that `retry_delay`, if it is in the future.
  std::optional<Instant> GetSessionRetryTime() const {
    return has_retry_delay_ && IsRefusingSessions() ? std::optional(session_backoff_end_)
                                                    : std::nullopt;
  }

  // As the peer last announced, or the queue that explains recent timeouts. Zero after a silence
  // that shows a failure rather than an overload.
  Duration GetLateness() const {
    return std::max(GetAnnouncedLateness(),
                    runtime_.GetNow() < retry_expiry_ ? GetQueueDelay() : Duration());
  }
  // Without the queue, which may be on one path only.
  Duration GetAnnouncedLateness() const {
    const Instant now = runtime_.GetNow();
    return std::max(now < expiry_ ? load_.lateness : Duration(),
                    now < session_expiry_ ? session_lateness_ : Duration());
  }
  // See SetQueueDelay(). Zero unless the queue is long.
  Duration GetQueueDelay() const {
    return runtime_.GetNow() < queue_expiry_ ? queue_delay_ : Duration();
  }
  // A smaller `lateness` shows only that the peer throttles its bulk.
  static bool IsLate(Duration lateness) { return lateness > LoadMonitor::kMinLateness * 3 / 4; }
  bool IsLate() const { return IsLate(GetLateness()); }
  // How much later than usual the peer may answer, because datagrams wait for its CPU.
  Duration GetInputWaitMargin() const;
  // The peer is shared and has just announced a wait for its CPU that makes any route time out.
  bool IsTimingOutAllRoutes() const;
  // Returns `fallback` if the peer has never announced its load.
  bool IsShared(bool fallback) const { return is_known_ ? load_.is_shared : fallback; }

  // Both extend the timeouts by the lateness of the two nodes, to which `route_delay` adds.
  LinkLimits GetLinkLimits() const;
  SessionLimits GetSessionLimits(bool is_responder_shared, Duration route_delay = {}) const;

  // The earliest time at which a timeout may cause a retry.
  Instant GetRetryTime() const;
  // Call for each timeout, at or after GetRetryTime().
  void ChargeRetry();
  bool TryChargeRetry();
  // Leaves half of the budget to the retries that follow timeouts.
  bool TryChargeCopy();
  // For work that can wait, such as discovery and route search. It is free while both nodes have
  // CPU time to spare, and rare otherwise.
  bool TryChargeBackgroundWork();

 private:
  // From the first retry since the peer's last packet to the latest.
  struct Silence {
    Instant start_time;
    Duration duration;
  };

  void ChargeBudget();
  // A round trip waits for both event loops.
  Duration GetTotalLateness() const;
  Duration GetTimeoutMargin(Duration route_delay) const;
  Duration GetRetryCost() const;

  Runtime& runtime_;
  const LoadMonitor& own_load_;
  CpuLoad load_;
  bool is_known_ = false;
  bool has_retry_delay_ = false;
  Instant expiry_ = kDistantPast;
  Duration session_lateness_{};
  Instant session_expiry_ = kDistantPast;
  Duration queue_delay_{};
  Instant queue_expiry_ = kDistantPast;
  // Until then, a timeout is recent.
  Instant retry_expiry_ = kDistantPast;
  Instant session_backoff_end_ = kDistantPast;
  std::optional<Silence> silence_;
  // When the budget will be full again.
  Instant full_time_ = kDistantPast;
  // When a shared peer was last short of CPU time, and this node's random position among the peers
  // that resume background work afterwards, from 0 to 1.
  Instant shortage_time_ = kDistantPast;
  std::optional<double> resume_fraction_;
  Instant last_background_time_ = runtime_.GetNow();
};

}  // namespace vantage
