#pragma once

#include "base/action_budget.h"
#include "directory/rpc.h"
#include "routing/link_map.h"
#include "routing/rate_reservations.h"

namespace vantage {

// Exchanges link measurements: with neighbours in link messages, and with the peer of a session,
// which may have no direct link, on an internal stream.
class LinkExchange {
 public:
  LinkExchange(const ControlContext& context, LinkMap& links, Rpc& rpc)
      : context_(context), links_(links), rpc_(rpc) {}

  void Start();
  // The answer enters the LinkMap.
  void QuerySessionPeer(NodeId peer, LinkQuery::Scope scope);
  // Renews the inbound bandwidth estimate of the link to `neighbor`. Otherwise only traffic does,
  // which a low estimate keeps away from that link.
  void RequestTrain(NodeId neighbor);
  // Exchanges a train in each direction whose capacity is unknown, as it is at an idle home.
  // If `is_renewal`, also in the slower one.
  void MeasureCapacity(NodeId neighbor, bool is_renewal);

  void Handle(NodeId peer, const LinkQuery& query) { context_.Send(peer, CreateReport(query)); }
  void Handle(NodeId peer, const LinkReport& report) { links_.StoreReport(peer, report); }
  void Handle(NodeId peer, const TrainRequest& request);

 private:
  LinkReport CreateReport(const LinkQuery& query);
  std::vector<ReportedLink> SelectReportedLinks();

  const ControlContext& context_;
  LinkMap& links_;
  Rpc& rpc_;
  RateReservations reservations_;
  // Bounds the trains that this node sends to 0.8 Mbit/s.
  ActionBudget train_budget_{100ms, 2};
};

}  // namespace vantage
