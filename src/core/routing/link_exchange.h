#pragma once

#include <set>
#include <utility>

#include "base/action_budget.h"
#include "directory/rpc.h"
#include "routing/link_map.h"
#include "routing/rate_reservations.h"
#include "routing/rtt_prober.h"

namespace vantage {

// Exchanges link measurements: with neighbours in link messages, and with the peer of a session,
// which may have no direct link, on an internal stream.
class LinkExchange {
 public:
  LinkExchange(const ControlContext& context, LinkMap& links, RttProber& prober, Rpc& rpc)
      : context_(context), links_(links), prober_(prober), rpc_(rpc) {}

  void Start();
  // The answer enters the LinkMap.
  void QuerySessionPeer(NodeId peer, LinkQuery::Scope scope);
  // Renews the inbound bandwidth estimate of the link to `neighbor`. Otherwise only traffic does,
  // which a low estimate keeps away from that link.
  void RequestTrain(NodeId neighbor);

  void Handle(NodeId peer, const LinkQuery& query);
  void Handle(NodeId peer, const LinkReport& report) { links_.StoreReport(peer, report); }
  void Handle(NodeId peer, const TrainRequest& request);
  void HandleProbeResult(NodeId member);

 private:
  bool AdmitSubscriber(NodeId peer);
  LinkReport CreateReport(const LinkQuery& query);
  std::vector<ReportedLink> SelectReportedLinks();

  const ControlContext& context_;
  LinkMap& links_;
  RttProber& prober_;
  Rpc& rpc_;
  // The members that have selected this home as a neighbour.
  std::set<NodeId> subscribers_;
  RateReservations reservations_;
  // Bounds the trains that this node sends to 0.8 Mbit/s.
  ActionBudget train_budget_{100ms, 2};
  // The target and the sender of each query that waits for a probe.
  std::set<std::pair<NodeId, NodeId>> waiting_queries_;
};

}  // namespace vantage
