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
#include "routing/replaceable_streams.h"
#include "routing/rtt_prober.h"

namespace vantage {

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
  ActionBudgets& budgets;
  // Has one element for each session whose standby starts with that relay.
  std::multiset<NodeId>& standby_relays;
  const ReplaceableStreams& replaceable_streams;
  const Directory& directory;
  HopTable& hops;

  bool IsSharedOffice(NodeId peer) const { return control.neighbors.IsSharedOffice(peer); }
  bool UsesRelays() const { return tuning.routing != "direct"; }
  Instant GetNow() const { return control.GetNow(); }
};

}  // namespace vantage
