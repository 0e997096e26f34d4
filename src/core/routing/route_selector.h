#pragma once

#include <functional>
#include <map>
#include <memory>

#include "routing/session_router.h"
#include "routing/stall_notifier.h"

namespace vantage {

// The RoutePolicy: finds the peer's record for each new session, then gives it a SessionRouter.
class RouteSelector final : public RoutePolicy {
 public:
  RouteSelector(const RoutingContext& context, StallNotifier& stall_notifier,
                std::function<void(NodeId)> stop_callback);

  void HandleSessionOpened(RoutedSession& session) override;
  void HandleCircuitUpdate(RoutedSession& session, CircuitNumber number) override;
  void HandleSessionClosed(RoutedSession& session) override;
  void HandleResponderStall(NodeId opener) override { stall_notifier_.NotifyOpener(opener); }
  void HandleResponderStop(NodeId responder) override { stop_callback_(responder); }

  void HandleStallNotice(NodeId responder, NodeId office);
  void HandleRecordAdded(NodeId member);
  void HandleLookupFailure(NodeId member, const Error& error);
  void HandleLinkUp();
  // Probes the direct circuits to `peer` for which a stream waits, whatever their backoff.
  void ProbeDirectPath(NodeId peer);

  bool HasSession(NodeId peer) const { return sessions_.contains(peer); }
  // See Router::FindRoute().
  std::optional<Route> FindRoute(NodeId peer) const;
  // Calls SessionRouter::Inspect() on the newest session to `peer`, and returns its metrics.
  std::optional<SessionMetrics> InspectSession(NodeId peer, Duration duration);

 private:
  struct Entry {
    RoutedSession* session = nullptr;
    // Null until the peer's record is held.
    std::unique_ptr<SessionRouter> router;
  };
  // A session that is no longer reused can coexist with its successor, which follows it.
  using SessionMap = std::multimap<NodeId, Entry>;

  SessionMap::iterator Find(const RoutedSession& session);
  void StartWaitingSessions();

  const RoutingContext& context_;
  StallNotifier& stall_notifier_;
  std::function<void(NodeId)> stop_callback_;
  SessionMap sessions_;
  Timer start_timer_;
};

}  // namespace vantage
