#pragma once

#include "base/action_budget.h"
#include "base/tuning.h"
#include "directory/control_context.h"
#include "directory/directory.h"
#include "directory/record_resolver.h"
#include "directory/rpc.h"
#include "routing/hole_puncher.h"
#include "routing/hop_table.h"
#include "routing/link_exchange.h"
#include "routing/link_map.h"
#include "routing/relay_recovery.h"
#include "routing/rtt_prober.h"

namespace vantage {

// This node's access link is known to limit its bulk at `rate`: a trial found that another route
// gains nothing, so no session needs to repeat it.
struct ConfirmedBottleneck {
  Bandwidth rate;
  Instant expiry = kDistantPast;
};

struct ConfirmedBottlenecks {
  ConfirmedBottleneck uplink;
  ConfirmedBottleneck downlink;
};

// The lowest round trip among the sessions that applications have used in the last seconds.
class ShortestReplyRtt {
 public:
  void AddSample(Instant now, Duration rtt) {
    if (rtt <= GetRtt(now)) {
      rtt_ = rtt;
      expiry_ = now + kLifetime;
    }
  }
  Duration GetRtt(Instant now) const { return now < expiry_ ? rtt_ : Duration::max(); }

 private:
  static constexpr Duration kLifetime = 3s;

  Duration rtt_{};
  Instant expiry_ = kDistantPast;
};

// Limits what all sessions together spend on trials, races and searches. When timeouts come from
// overload, an unlimited response would add to it and keep the mesh from recovering.
struct ActionBudgets {
  ActionBudget circuits{100ms, 40};
  // Exceeds what a home needs when the routes to all its offices fail at once.
  ActionBudget races{20ms, 100};
  // These apply to sessions with a shared office (RoutingContext::IsSharedOffice).
  ActionBudget shared_office_circuits{1500ms, 10};
  ActionBudget shared_office_searches{30s, 2};
};

// The node-wide components that the routing of each session uses.
struct RoutingContext {
  const ControlContext& control;
  Tuning tuning;
  Rpc& rpc;
  RecordResolver& resolver;
  LinkMap& links;
  RttProber& prober;
  LinkExchange& exchange;
  HolePuncher& hole_puncher;
  RelayRecovery& relay_recovery;
  ConfirmedBottlenecks& bottlenecks;
  ShortestReplyRtt& shortest_reply_rtt;
  ActionBudgets& budgets;
  // Has one element for each session whose standby starts with that relay.
  std::multiset<NodeId>& standby_relays;
  // See Router::GetReplaceableStreams().
  const std::multiset<NodeId>& replaceable_streams;
  const Directory& directory;
  HopTable& hops;

  bool IsSharedOffice(NodeId peer) const { return control.neighbors.IsSharedOffice(peer); }
  bool UsesRelays() const { return tuning.routing != "direct"; }
  Instant GetNow() const { return control.GetNow(); }
};

}  // namespace vantage
