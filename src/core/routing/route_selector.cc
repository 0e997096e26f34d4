#include "routing/route_selector.h"

#include <algorithm>
#include <utility>

#include "anycast/peer_health.h"

namespace vantage {
namespace {

constexpr Duration kReplacementTimeout = 3s;

}  // namespace

RouteSelector::RouteSelector(const RoutingContext& context, StallNotifier& stall_notifier,
                             std::function<void(NodeId)> stop_callback)
    : context_(context),
      stall_notifier_(stall_notifier),
      stop_callback_(std::move(stop_callback)),
      start_timer_(context.control.runtime, [this] { StartWaitingSessions(); }) {}

void RouteSelector::HandleSessionOpened(RoutedSession& session) {
  Entry& entry = sessions_.emplace(session.GetPeer(), Entry{&session})->second;
  if (context_.control.members.FindRecord(session.GetPeer())) {
    entry.router = std::make_unique<SessionRouter>(context_, session);
  } else {
    context_.resolver.Resolve(session.GetPeer());
  }
}

void RouteSelector::HandleCircuitUpdate(RoutedSession& session, CircuitNumber /*number*/) {
  if (const auto found = Find(session); found != sessions_.end() && found->second.router) {
    found->second.router->ScheduleUpdate();
  }
}

void RouteSelector::HandleSessionClosed(RoutedSession& session) {
  if (const auto found = Find(session); found != sessions_.end()) {
    sessions_.erase(found);
  }
}

void RouteSelector::HandleStallNotice(NodeId responder, NodeId office) {
  // The responder's session is that of an earlier process, and any new one ends it.
  if (!HasSession(responder) && context_.budgets.circuits.TryConsume(context_.GetNow())) {
    context_.rpc.Call(responder, kHealthService, Bytes(1), kReplacementTimeout,
                      [](const Result<Bytes>&) {});
    return;
  }
  for (auto [entry, end] = sessions_.equal_range(responder); entry != end; ++entry) {
    if (entry->second.router) {
      entry->second.router->HandleStallNotice(office);
    }
  }
}

// Records arrive while the link layer handles a datagram, so the circuits are added afterwards.
void RouteSelector::HandleRecordAdded(NodeId member) {
  if (HasSession(member)) {
    start_timer_.ArmAfter(Duration::zero());
  }
}

void RouteSelector::StartWaitingSessions() {
  for (auto& [peer, entry] : sessions_) {
    if (!entry.router && context_.control.members.FindRecord(peer)) {
      entry.router = std::make_unique<SessionRouter>(context_, *entry.session);
    }
  }
}

void RouteSelector::HandleLookupFailure(NodeId member, const Error& error) {
  for (auto [entry, end] = sessions_.equal_range(member); entry != end; ++entry) {
    if (!entry->second.router) {
      entry->second.session->Abort(error);
    }
  }
}

void RouteSelector::HandleLinkUp() {
  for (auto& [peer, entry] : sessions_) {
    if (entry.router) {
      entry.router->HandleLinkUp();
    }
  }
}

void RouteSelector::ProbeDirectPath(NodeId peer) {
  for (auto [entry, end] = sessions_.equal_range(peer); entry != end; ++entry) {
    if (entry->second.router) {
      entry->second.router->ProbeDirectPath();
    }
  }
}

std::optional<Route> RouteSelector::FindRoute(NodeId peer) const {
  const SessionRouter* router =
      HasSession(peer) ? std::prev(sessions_.upper_bound(peer))->second.router.get() : nullptr;
  return router != nullptr ? std::optional(router->GetRoute()) : std::nullopt;
}

std::optional<SessionMetrics> RouteSelector::InspectSession(NodeId peer, Duration duration) {
  if (!HasSession(peer)) {
    return std::nullopt;
  }
  const Entry& entry = std::prev(sessions_.upper_bound(peer))->second;
  if (entry.router) {
    entry.router->Inspect(duration);
  }
  return entry.session->GetMetrics();
}

RouteSelector::SessionMap::iterator RouteSelector::Find(const RoutedSession& session) {
  const auto [first, end] = sessions_.equal_range(session.GetPeer());
  const auto found =
      std::find_if(first, end, [&](const auto& entry) { return entry.second.session == &session; });
  return found == end ? sessions_.end() : found;
}

}  // namespace vantage
