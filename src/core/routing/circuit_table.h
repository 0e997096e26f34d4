#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>

#include "base/rate_meter.h"
#include "routing/route_ranker.h"
#include "routing/sustained_loss_detector.h"
#include "transport/route_policy.h"

namespace vantage {

// The rate that one more bulk stream would get on all of `hops`.
Bandwidth GetAvailableRate(const RouteMetrics& hops);

// As the opener sees it.
enum class BulkDirection : uint8_t { kPull, kPush };
inline constexpr std::array kBulkDirections = {BulkDirection::kPull, BulkDirection::kPush};

struct TrackedCircuit : CircuitMetrics {
  Instant creation_time;
  // When `state` last changed.
  Instant state_time;
  // From the candidate; zero if unknown.
  Duration expected_rtt{};
  bool has_home_relay = false;
  size_t probe_reply_count = 0;
  // The highest loss of a hop, as of the last probe, and whether that probe showed it falling.
  double worst_hop_loss = 1;
  bool is_loss_falling = true;
  // Since when every update has shown an overloaded relay.
  Instant overload_start_time = kDistantFuture;
  // When a long delay made the session probe its circuits, or kDistantPast once that has ended.
  Instant comparison_time = kDistantPast;
  SustainedLossDetector inbound_loss;
  SustainedLossDetector outbound_loss;
  // Valid if IsWorking().
  Duration cost{};
  // Of bulk, averaged over about two seconds.
  Bandwidth pull_rate;
  Bandwidth push_rate;

  Bandwidth GetBulkRate(BulkDirection direction) const {
    return direction == BulkDirection::kPull ? pull_rate : push_rate;
  }
  const RouteMetrics& GetHops(BulkDirection direction) const {
    return direction == BulkDirection::kPull ? inbound_hops : outbound_hops;
  }
  bool IsWorking() const { return state == CircuitState::kWorking && base_rtt > Duration::zero(); }
  // True while a first answer can still be expected.
  bool IsPending(Instant now) const;
  // True if the circuit should be given up rather than waited for.
  bool HasFailed(Instant now) const;
};

// The circuits of one session with their history. It has at most one circuit per route.
class CircuitTable {
 public:
  CircuitTable(const RoutingContext& context, RoutedSession& session, RouteRanker& ranker)
      : context_(context), session_(session), ranker_(ranker) {}

  // Reads the session's metrics.
  void Refresh();
  bool HasSharedOffice() const { return context_.IsSharedOffice(session_.GetPeer()); }
  // See LinkMetrics.
  bool IsPeerOverloaded() const;
  // See PeerLoad.
  bool IsPeerTimingOutAllRoutes() const {
    return context_.control.neighbors.IsPeerTimingOutAllRoutes(session_.GetPeer());
  }
  bool TryChargeBackgroundWork() {
    return context_.control.neighbors.TryChargeBackgroundWork(session_.GetPeer());
  }
  bool TryChargeRetry() { return context_.control.neighbors.TryChargeRetry(session_.GetPeer()); }
  size_t GetStreamCount() const { return stream_count_; }
  // See SessionMetrics.
  Instant GetLastActivityTime() const { return last_activity_time_; }
  // The total over all circuits, removed ones included.
  uint64_t GetBulkBytes(BulkDirection direction) const {
    return direction == BulkDirection::kPull ? bulk_bytes_received_ : bulk_bytes_sent_;
  }

  // Oldest first. Pointers stay valid until RemoveIf().
  const std::deque<TrackedCircuit>& GetCircuits() const { return circuits_; }
  const TrackedCircuit* Find(const Route& route) const;
  // True if `route` has failed, shares a relay with a circuit that has, or starts with a relay that
  // has stopped answering.
  bool SharesFailedRelay(const Route& route) const;
  // True if a circuit through a relay of `route` has just had sustained heavy loss, or a long delay
  // that another circuit did not have.
  bool HasImpairedRelay(const Route& route) const;

  // Returns the circuit on the candidate's route, which it adds if necessary, or null if the
  // session or the ActionBudget refuses. If `promises_large_gain`, a shared office's smaller
  // budget does not apply.
  const TrackedCircuit* Open(const RouteCandidate& candidate, bool promises_large_gain = false);
  // As Open(), but exempt from the ActionBudget. The caller limits the rate.
  const TrackedCircuit* OpenWithoutBudget(const RouteCandidate& candidate);
  // Tells the ranker what each removed circuit has shown.
  void RemoveIf(const std::function<bool(const TrackedCircuit&)>& predicate);

 private:
  void Update(TrackedCircuit& circuit, const CircuitMetrics& metrics, Duration elapsed);
  void DetectLossyRelay(TrackedCircuit& circuit);
  void DetectSlowRelay(TrackedCircuit& circuit);
  bool HasSlowRelay(const Route& route) const;
  // True if this session's interactive traffic has recently filled much of the node's downlink.
  bool WasDownlinkOverloaded();
  // The direct path has a long queue, which is probably on an endpoint's access link, as after a
  // drop in its rate.
  bool HasAccessLinkQueue() const;
  bool IsRecoveringFromOutage(const TrackedCircuit& circuit) const;

  const RoutingContext& context_;
  RoutedSession& session_;
  RouteRanker& ranker_;
  std::deque<TrackedCircuit> circuits_;
  Instant refresh_time_ = kDistantPast;
  // When an overdue circuit last ended a stall, which suggests that an endpoint was down.
  Instant outage_end_time_ = kDistantPast;
  RateMeter interactive_rate_{200ms};
  Instant endpoint_overload_time_ = kDistantPast;
  Instant downlink_overload_time_ = kDistantPast;
  // The last route that was lossy, and when.
  Route lossy_route_;
  Instant lossy_route_time_ = kDistantPast;
  // The same for a slow one.
  Route slow_route_;
  Instant slow_route_time_ = kDistantPast;
  Instant access_loss_expiry_ = kDistantPast;
  bool is_established_ = false;
  size_t opened_count_ = 0;
  size_t stream_count_ = 0;
  Instant last_activity_time_;
  uint64_t bulk_bytes_sent_ = 0;
  uint64_t bulk_bytes_received_ = 0;
};

}  // namespace vantage
