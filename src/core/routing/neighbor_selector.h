#pragma once

#include <map>
#include <vector>

#include "directory/backoff_timer.h"
#include "directory/directory.h"
#include "routing/link_exchange.h"
#include "routing/link_map.h"
#include "routing/map_exchange.h"
#include "routing/rtt_prober.h"

namespace vantage {

// Keeps links alive to a bounded set of members, and their reports current. An office selects other
// offices. A home selects its rendezvous offices, the nearest offices, and the nearest relays of
// the latency map. Rounds are frequent after the start and then rare.
class NeighborSelector {
 public:
  NeighborSelector(const ControlContext& context, Directory& directory, LinkMap& links,
                   RttProber& prober, LinkExchange& exchange, MapExchange& map);

  void Start();
  bool IsSelected(NodeId member) const { return neighbors_.contains(member); }

  void HandleRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current);
  void HandleLinkUp(NodeId peer);
  void HandleLinkDown(NodeId peer);
  // This node may be on another network, so every round trip is in doubt.
  void HandleMove();
  void ScheduleSelection();

 private:
  struct Neighbor {
    Duration keepalive_interval{};
    Instant query_time = kDistantPast;
    Instant next_map_query_time = kDistantPast;
  };

  void RunRound();
  void RequestMissingRecord(NodeId peer);
  void ProbeOffices();
  void RemeasureOffices();
  void ProbeReportedMember();
  void ProbeOldestMeasurement();
  void SelectNeighbors();
  std::vector<NodeId> SelectRendezvousOffices() const;
  // `intervals` has the keepalive interval of each selected member.
  void ApplySelection(const std::map<NodeId, Duration>& intervals);
  void QueryReport(NodeId peer, Neighbor& neighbor);
  void QueryOldestReport();

  const ControlContext& context_;
  Directory& directory_;
  LinkMap& links_;
  RttProber& prober_;
  LinkExchange& exchange_;
  MapExchange& map_;
  std::map<NodeId, Neighbor> neighbors_;
  BackoffTimer round_timer_;
  Timer selection_timer_;
  Timer query_timer_;
  Timer remeasurement_timer_;
  Instant remeasurement_time_ = kDistantPast;
};

}  // namespace vantage
