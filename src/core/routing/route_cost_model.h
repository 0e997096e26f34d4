#pragma once

#include <cstdint>
#include <map>

#include "base/rate_meter.h"
#include "routing/routing_context.h"
#include "routing/saturation_tracker.h"
#include "transport/route_policy.h"
#include "wire/route.h"

namespace vantage {

// Bulk adds less queueing than this to the interactive priorities; more shows an overloaded hop.
inline constexpr Duration kNormalQueueDelay = 20ms;

// Predicts the time of one session's requests on a route. Bulk load does not enter, so it cannot
// make interactive routes oscillate.
class RouteCostModel {
 public:
  RouteCostModel(const RoutingContext& context, NodeId peer);

  // The round trip, raised for `loss` (one way) and for each relay.
  Duration ComputePathCost(const Route& route, Duration rtt, double loss) const;
  // The time in narrow links and overloaded relays. Unlike the path's cost, it follows the
  // session's traffic.
  Duration ComputeLoadCost(const Route& route) const;
  // The part of that which follows from a low bandwidth estimate.
  Duration ComputeNarrowPathCost(const Route& route) const;
  // Has that estimate renewed. May be called at any rate.
  void ProbeNarrowPath(const Route& route) const;

  // Both return true if a cost has risen. The first also samples the queue of the direct path.
  bool RecordInteractiveBytes(uint64_t byte_count);
  // A circuit on `route` delays requests by `delay`. The relays at fault keep that cost for a
  // while, on every route, because the overload ends when the session leaves.
  bool RecordOverload(const Route& route, Duration delay);
  // `route` is in use, and has a base round trip of `rtt`. Returns true if a cost has changed.
  bool RecordLimits(const Route& route, Duration rtt, const RouteLimits& limits);
  // Returns true if a relay of `route` had been charged.
  bool ForgetOverload(const Route& route);

 private:
  // The highest recent value of a quantity, which decays exponentially.
  class DecayingPeak {
   public:
    explicit DecayingPeak(Duration time_constant) : time_constant_(time_constant) {}

    double Get(Instant now) const;
    // Returns true if `value` is a new peak.
    bool Raise(Instant now, double value);

   private:
    Duration time_constant_;
    double value_ = 0;
    Instant time_;
  };

  struct Overload {
    // In seconds of delay.
    DecayingPeak delay;
    // When the first overload of the relay was recorded.
    Instant first_time;
    bool has_recurred = false;
  };

  void SampleDirectQueue();
  // Returns true if the cost of `node` has risen.
  bool ChargeOverload(NodeId node, Duration delay, Duration recurrence_memory);
  Duration GetOverloadCost(NodeId node) const;
  bool IsTooNarrow(NodeId relay) const;
  // Also applies to an office for which IsTooNarrow().
  Duration ComputeHomeCost(const Route& route) const;
  // The neighbour whose link shows the bandwidth of the first long hop of `route`.
  NodeId FindFirstRemoteNode(const Route& route) const;

  const RoutingContext& context_;
  NodeId peer_;
  // By relay. The entry of `peer_` is that of a narrow direct path.
  std::map<NodeId, Overload> overloads_;
  SaturationTracker saturation_;
  Instant direct_queue_start_time_ = kDistantFuture;
  RateMeter interactive_rate_;
  // In bytes per second.
  DecayingPeak peak_interactive_rate_;
};

}  // namespace vantage
