#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "network/bottleneck.h"
#include "network/scenario.h"

namespace vantage::testbed {

struct IdealRoute {
  std::vector<NodeIndex> nodes;  // Source, zero to two relays, destination.
  Duration rtt{};                // Unloaded: propagation only.
};

// What a scenario's network allows as its events unfold: which nodes are live, the capacities, and
// the fastest routes. It never looks at the system under test.
class Topology {
 public:
  // `event_nodes` is as in RawResults. `scenario` must outlive this object. Starts before any
  // event.
  explicit Topology(const Scenario& scenario,
                    const std::map<uint32_t, std::vector<NodeIndex>>& event_nodes = {});

  // Applies the events up to and including `time`, which must not decrease.
  void AdvanceTo(Duration time);

  const Scenario& GetScenario() const { return scenario_; }
  // False while the node is killed, paused, isolated or drops every full-sized packet.
  bool IsLive(NodeIndex node) const { return faults_[node] == 0; }
  // Returns null if the path is unreachable or loses everything.
  const PathSpec* FindPath(SiteIndex from, SiteIndex to) const;
  // Returns the live route with the lowest RTT, or null. Valid until the next non-const call.
  const IdealRoute* FindBestRoute(NodeIndex source, NodeIndex destination);

  // The remaining queries do not depend on AdvanceTo().
  // Returns the first time from `time` on at which the node is not live, or kNever. A restarted
  // node gets 3 s to become ready.
  Duration FindOutage(NodeIndex node, Duration time) const;
  const CapacityCurve& GetUplink(NodeIndex node) const { return uplinks_[node]; }
  const CapacityCurve& GetDownlink(NodeIndex node) const { return downlinks_[node]; }

  // Returns the time to serialize `byte_count` at the narrowest link of `route`, in the given
  // direction.
  Duration GetSerializationTime(const IdealRoute& route, bool is_forward, Duration start,
                                double byte_count) const;

 private:
  struct Outage {
    Duration begin{};
    Duration end = kNever;
  };
  // The fastest way from a site to a destination's site over at most one relay.
  struct Approach {
    Duration rtt = kNever;
    std::optional<NodeIndex> relay;
  };

  void RecordOutages();
  void SelectSiteRelays();
  Duration GetPathRtt(SiteIndex from, SiteIndex to) const;
  Duration GetRelayedRtt(SiteIndex from, NodeIndex relay, Duration remaining_rtt) const;
  const std::vector<Approach>& GetApproaches(SiteIndex destination);
  IdealRoute ComputeBestRoute(NodeIndex source, NodeIndex destination);

  const Scenario& scenario_;
  std::vector<EventSpec> events_;  // With their nodes resolved.
  size_t next_event_index_ = 0;
  std::vector<PathSpec> paths_;
  std::vector<uint8_t> faults_;  // A bit set per node.
  std::vector<std::vector<Outage>> outages_;
  std::vector<CapacityCurve> uplinks_;
  std::vector<CapacityCurve> downlinks_;

  // Caches, rebuilt after events.
  std::vector<NodeIndex> site_relays_;  // The live node with the least access delay of each site.
  std::map<SiteIndex, std::vector<Approach>> approaches_;
  boost::unordered_flat_map<std::pair<NodeIndex, NodeIndex>, IdealRoute> routes_;
};

}  // namespace vantage::testbed
