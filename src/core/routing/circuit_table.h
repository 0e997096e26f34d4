#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>

#include "base/rate_meter.h"
#include "routing/recent_loss_meter.h"
#include "routing/route_ranker.h"
#include "transport/route_policy.h"

namespace vantage {

// The trial circuits that a session opens at a time.
inline constexpr size_t kMaxTrialCount = 3;
// A route that saves this fraction of the cost is tried without delay.
inline constexpr double kLargeGain = 0.25;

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
  bool is_collocated = false;
  size_t probe_reply_count = 0;
  RecentLossMeter inbound_loss;
  RecentLossMeter outbound_loss;
  // Valid if IsWorking(). `penalty` is a part of `cost`.
  Duration cost{};
  Duration penalty{};
  // The round trip from which `cost` follows.
  Duration unloaded_rtt{};
  // The delay of requests that a probe does not suffer: waits in nodes, and retransmissions.
  Duration hidden_delay{};
  // That, and the latest round trip beyond `unloaded_rtt`. Zero unless the sum is abnormal.
  Duration excess_delay{};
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
  uint64_t GetInteractiveBytes() const {
    return interactive_bytes_delivered + interactive_bytes_received;
  }
  double GetRecentLoss() const {
    return std::max(inbound_loss.GetLossRate(), outbound_loss.GetLossRate());
  }
  Duration GetRttExcess() const { return std::max(latest_rtt - unloaded_rtt, Duration()); }
  // The time of a request that is sent now.
  Duration GetLatestCost() const { return cost + std::max(excess_delay - penalty, Duration()); }
  // True if loss causes most of `excess_delay`.
  bool IsDelayedByLoss() const;
  int64_t GetLostCount() const { return inbound_packets.lost_count + outbound_packets.lost_count; }
  // True if most of `excess_delay` is not on an access link that `other` crosses too.
  bool HasOwnExcess(const TrackedCircuit& other) const;
  // True if this circuit lacks the excess delay of `other`, and is faster for that.
  bool IsFasterThan(const TrackedCircuit& other) const {
    return other.HasOwnExcess(*this) && GetLatestCost() < other.GetLatestCost();
  }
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
  // An endpoint's access link or CPU is overloaded, which no change of route avoids.
  bool IsEndpointOverloaded() const {
    return is_endpoint_overloaded_ || HasPeerAnnouncedOverload();
  }
  // The same for the peer alone. This node takes paths that narrow together for its own link.
  bool HasPeerAnnouncedOverload() const;
  // False once the session has been silent for so long that nothing waits for a route.
  bool IsActive() const;
  // True if the endpoints' access links can carry the session's requests twice.
  bool HasRoomForCopies() const;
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
  // Returns the cheapest working circuit that satisfies `predicate`, or null.
  const TrackedCircuit* FindBest(const std::function<bool(const TrackedCircuit&)>& predicate) const;
  // The hop that is most likely to cause the excess delay of `circuit`.
  Hop FindSlowestHop(const TrackedCircuit& circuit) const;

  void ExpectRouteChange(Instant time) { session_.ExpectRouteChange(time); }
  void Probe(const TrackedCircuit& circuit) { session_.ProbeCircuit(circuit.number); }
  // Charges `delay` to the slowest hop of the circuit on `route`.
  void ChargePenalty(const Route& route, Duration delay);
  void ClearPenalty(const Route& route);
  // Starts the backoff of a circuit that is no better than the interactive one.
  void RecordFailedTest(const TrackedCircuit& circuit);
  // `circuit` has failed while in use. If `is_recent_route` and it has had a fault
  // before, it gets a penalty and so returns only after a test.
  void RecordOutage(const TrackedCircuit& circuit, bool is_recent_route);

  // Returns the circuit on the candidate's route, which it adds if necessary, or null if the
  // session or the ActionBudget refuses. If `promises_large_gain`, a shared office's smaller
  // budget does not apply.
  const TrackedCircuit* Open(const RouteCandidate& candidate, bool promises_large_gain = false);
  // As Open(), but exempt from the ActionBudget. The caller limits the rate.
  const TrackedCircuit* OpenWithoutBudget(const RouteCandidate& candidate);
  // Tells the ranker what each removed circuit has shown.
  void RemoveIf(const std::function<bool(const TrackedCircuit&)>& predicate);

 private:
  // One direction's interactive packets, and the two access links that they cross.
  struct AccessTraffic {
    RateMeter rate{1s};
    PeakRate local_capacity;
    PeakRate remote_capacity;

    bool HasRoom(Instant now) const;
  };
  struct LossyRoute {
    Route route;
    Duration rtt{};
    Instant time = kDistantPast;
  };

  void Update(TrackedCircuit& circuit, const CircuitMetrics& metrics, Duration elapsed);
  void UpdateCost(TrackedCircuit& circuit);
  Duration ComputeHiddenDelay(const TrackedCircuit& circuit) const;
  Hop FindFailedHop(const Route& route) const;
  void SampleAccessCapacities();
  bool IsRecoveringFromOutage(const TrackedCircuit& circuit) const;

  const RoutingContext& context_;
  RoutedSession& session_;
  RouteRanker& ranker_;
  std::deque<TrackedCircuit> circuits_;
  Instant refresh_time_ = kDistantPast;
  // When an overdue circuit last ended a stall, which suggests that an endpoint was down.
  Instant outage_end_time_ = kDistantPast;
  AccessTraffic sent_;
  AccessTraffic received_;
  Instant capacity_time_ = kDistantPast;
  // As of the last Refresh().
  bool is_endpoint_overloaded_ = false;
  bool is_peer_overloaded_ = false;
  RouteLimits route_limits_;
  CircuitRoles roles_;
  // When an endpoint was last overloaded, and down. Either explains any hidden delay.
  Instant overload_time_ = kDistantPast;
  Instant outage_time_ = kDistantPast;
  // The last interactive route whose loss caused a penalty.
  LossyRoute last_lossy_;
  // When loss was last seen that the next route had too.
  Instant common_loss_time_ = kDistantPast;
  bool is_established_ = false;
  size_t opened_count_ = 0;
  size_t stream_count_ = 0;
  Instant last_activity_time_;
  uint64_t bulk_bytes_sent_ = 0;
  uint64_t bulk_bytes_received_ = 0;
};

}  // namespace vantage
