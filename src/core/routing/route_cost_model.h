#pragma once

#include <cstdint>
#include <optional>

#include "base/rate_meter.h"
#include "routing/peak_rate.h"
#include "routing/routing_context.h"
#include "wire/route.h"

namespace vantage {

// Bulk adds less queueing than this to the interactive priorities; more shows an overloaded hop.
inline constexpr Duration kNormalQueueDelay = 20ms;

// Predicts the time of one session's requests on a route. Bulk load does not enter, so it cannot
// make interactive routes oscillate.
class RouteCostModel {
 public:
  RouteCostModel(const RoutingContext& context, NodeId peer);

  // The round trip without queues, given that a circuit or the LinkMap has measured `rtt`.
  Duration GetUnloadedRtt(const Route& route, Duration rtt) const;
  // The round trip, raised for `loss` (one way) and for each relay.
  Duration ComputePathCost(const Route& route, Duration rtt, double loss) const;
  // The time in homes and narrow links, and the penalty. Unlike the path's cost, it follows the
  // traffic.
  Duration ComputeLoadCost(const Route& route) const;
  // The part of that which only traffic on the route can lower: the penalty, the cost of a low
  // bandwidth estimate, and that of such a link's queue.
  Duration ComputeImpairmentCost(const Route& route) const;
  Duration ComputeNarrowPathCost(const Route& route) const;
  Duration ComputeQueueCost(const Route& route) const;
  // The neighbour whose link has that estimate: the first node that is not collocated.
  NodeId FindFirstRemoteNode(const Route& route) const;
  // The highest penalty of a hop.
  Duration GetPenalty(const Route& route) const;

  // While set, ComputeLoadCost() ranks every relayed route behind the direct path.
  void SetAvoidsRelays(bool avoids_relays) { avoids_relays_ = avoids_relays; }
  // Returns true if a cost has risen.
  bool RecordInteractiveBytes(uint64_t byte_count);
  // The session's requests take `route`.
  void SetInteractiveRoute(const Route& route, bool has_home_relay);

 private:
  std::optional<Duration> FindDirectRtt() const;
  Duration ComputeHomeCost(const Route& route) const;
  // The two parts of ComputeNarrowPathCost(), for a first hop of `rate`: the time of one message,
  // and the queue that the session's requests would build there.
  Duration ComputeSerializationCost(NodeId remote, Bandwidth rate) const;
  Duration ComputeOverloadCost(Bandwidth rate) const;
  // Half of the recent penalty of another relay of the site, if `route` has none of its own.
  Duration GetSitePenalty(const Route& route) const;

  const RoutingContext& context_;
  NodeId peer_;
  RateMeter interactive_rate_;
  PeakRate peak_interactive_rate_;
  // The latest such route that had a home as relay, and whether the requests still take it.
  std::optional<Route> home_route_;
  bool is_on_home_route_ = false;
  bool avoids_relays_ = false;
};

}  // namespace vantage
