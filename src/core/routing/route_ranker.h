#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "routing/route_cost_model.h"
#include "routing/route_enumerator.h"
#include "routing/routing_context.h"
#include "wire/route.h"

namespace vantage {

struct RouteCandidate {
  Route route;
  Duration rtt{};
  // The expected time of a request: see RouteRanker::ComputeCost().
  Duration cost{};
  // False if `rtt` is a guess because a hop has not been measured.
  bool is_estimated = false;
  bool has_home_relay = false;
  // See RouteEstimate.
  bool is_collocated = false;
  bool is_fallback = false;
  // The route failed recently, or its first hop does not answer.
  bool is_suspect = false;
  // When a circuit on the route last failed, unless a later one has worked.
  Instant failure_time = kDistantPast;
  // The end of the longest backoff of a hop.
  Instant retry_time = kDistantPast;
};

bool ShareRelay(const Route& first, const Route& second);

// Ranks candidate routes to one peer from the LinkMap, the HopTable and the round trips that
// circuits have measured.
class RouteRanker {
 public:
  RouteRanker(const RoutingContext& context, NodeId peer);

  // Best first, suspect routes last. Includes the direct path. Valid until the next call.
  const std::vector<RouteCandidate>& ListCandidates();
  // The fastest routes that circuits have measured and the candidates lack. After a long outage,
  // the LinkMap lacks the failed hop for minutes.
  std::vector<RouteCandidate> ListLostRoutes() const;
  RouteCandidate CreateCandidate(const RouteEstimate& estimate) const;
  // Makes the candidates follow the LinkMap closely again, as they do in a new node.
  void ExpectChanges() { attention_time_ = context_.GetNow(); }
  // The interactive circuit, on `route`, has an excess delay.
  void HandleDegradation(const Route& route);
  // Counts the calls of that after a pause.
  size_t GetDegradationCount() const { return degradation_count_; }
  // See EnumerationOptions.
  void SetExhaustive(bool is_exhaustive);
  // `origins` is empty unless all streams are ReplaceableStreams, which limit the relays.
  void SetOrigins(std::vector<NodeId> origins);
  bool IsReplaceable() const { return !origins_.empty(); }
  bool HasHomeRelay(const Route& route) const;
  // See RouteEstimate.
  bool IsCollocated(const Route& route) const;

  // The sum of the RouteCostModel's costs.
  Duration ComputeCost(const Route& route, Duration rtt, double loss) const;
  // What a collocated route is expected to share of the direct path's impairment. It is only a
  // part, because the relay may have another provider.
  Duration GetSharedCost(bool is_collocated) const;
  // Adds up to 2% to `cost`. The amount is fixed per session and route, and makes each of several
  // near-equal routes win with a probability proportional to its spare capacity.
  Duration Perturb(const Route& route, Duration cost) const;
  // The least unused capacity of the route's relays, or a guess if they have not reported it.
  Bandwidth EstimateSpareCapacity(const Route& route) const;

  const RouteCostModel& GetCostModel() const { return costs_; }
  // See RouteCostModel.
  void RecordInteractiveBytes(uint64_t byte_count);
  void SetInteractiveRoute(const Route& route, bool has_home_relay) {
    costs_.SetInteractiveRoute(route, has_home_relay);
  }
  void RecordMeasurement(const Route& route, Duration rtt, double loss);
  // A route has failed or got a penalty, so that it leaves its part of a quota to another.
  void HandleFault();
  // Keeps bulk off `route` for a while.
  void RecordBulkLimit(const Route& route);
  // True if a hop of `route` has had a bulk limit or has got a penalty recently.
  bool IsClosedToBulk(const Route& route) const;
  // True if a hop of `route` has just got a penalty.
  bool HasNewPenalty(const Route& route) const;
  // True if a hop of `route` has delayed requests, and has not passed a test since.
  bool NeedsTest(const Route& route) const;
  RouteHops ListHops(const Route& route) const;

 private:
  struct Measurement {
    // Until this time it overrides the LinkMap.
    Instant expiry;
    Duration lifetime{};
    Duration rtt{};
    // Without the load cost, which changes.
    Duration cost{};
  };

  // See EnumerationOptions.
  std::optional<Duration> FindImpairedDirectRtt();
  void RankCandidates();
  // Returns a fixed random key in (0, 1). The route with the highest key is a sample weighted by
  // spare capacity.
  double GetSamplingKey(const Route& route) const;

  const RoutingContext& context_;
  NodeId peer_;
  uint64_t salt_;
  std::map<Route, Measurement> measurements_;
  RouteCostModel costs_;
  std::vector<RouteEstimate> estimates_;
  std::vector<RouteCandidate> candidates_;
  // Of `estimates_`. Zero forces an enumeration.
  uint64_t link_map_version_ = 0;
  // Of `candidates_`.
  uint64_t hop_table_version_ = 0;
  bool is_exhaustive_ = false;
  std::vector<NodeId> origins_;
  Duration min_direct_rtt_ = Duration::max();
  Route degraded_route_;
  Instant degradation_expiry_ = kDistantPast;
  size_t degradation_count_ = 0;
  Instant attention_time_;
  Instant enumeration_time_ = kDistantPast;
  Instant ranking_expiry_ = kDistantPast;
};

}  // namespace vantage
