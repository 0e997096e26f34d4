#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <span>
#include <vector>

#include "network/topology.h"
#include "network/workload.h"

namespace vantage::testbed {

struct FlowDemand {
  NodeIndex sender = 0;
  NodeIndex receiver = 0;
  bool may_use_relays = true;
};

FlowDemand MakeFlowDemand(const Scenario& scenario, const PlannedStream& bulk_stream);

// Divides the raw link capacities of one interval among flows by progressive filling: all rates
// rise together, and a flow whose route is full continues on another with room, the direct path
// first, then one relay, then two. It never moves traffic already placed, so where flows compete
// for different relays the result is feasible but may be below the optimum.
class FairShareSolver {
 public:
  // Uses the current state of `topology`, and each link's mean capacity over [begin, end).
  FairShareSolver(const Topology& topology, Duration begin, Duration end);

  // Sets aside capacity along `nodes`, in the order given or its reverse. If a core bottleneck on
  // that route is full, it takes the capacity from another route between the same ends.
  void Reserve(std::span<const NodeIndex> nodes, bool is_forward, Bandwidth rate);
  // Returns the rate of each flow. Call once.
  std::vector<Bandwidth> Solve(std::span<const FlowDemand> demands);

 private:
  struct Resource {
    double residual = 0;  // Bytes per second.
    size_t flow_count = 0;
  };
  using ResourceList = std::vector<size_t>;

  size_t GetPathResource(SiteIndex from, SiteIndex to);
  ResourceList ListResources(std::span<const NodeIndex> route);
  bool HasRoom(size_t resource) const;
  bool IsHopOpen(NodeIndex sender, NodeIndex receiver) const;
  void RankRelays();
  // Returns no nodes if every route is full.
  std::vector<NodeIndex> FindOpenRoute(const FlowDemand& demand) const;
  void Reroute(const FlowDemand& demand, ResourceList& resources);

  const Topology& topology_;
  const Scenario& scenario_;
  // Each node's uplink and downlink, then the core bottlenecks in order of first use.
  std::vector<Resource> resources_;
  boost::unordered_flat_map<size_t, size_t> path_resources_;  // By path index.
  std::vector<NodeIndex> relays_;  // The node with the most room of each site, best first.
};

}  // namespace vantage::testbed
