#include "routing/last_hop_selector.h"

#include <algorithm>

namespace vantage {
namespace {

// A faster downlink passes a reply and the bulk that overlaps it in a few milliseconds.
constexpr Bandwidth kMaxDownlinkRate = Bandwidth::FromMbps(25);
constexpr Duration kMinRttSaving = 10ms;
constexpr Duration kMaxLoadAge = 2s;

}  // namespace

Duration LastHopSelector::GetLastHopRtt(const Route& route) const {
  const LinkMap::Measurement* hop =
      context_.links.FindMeasurement(route.empty() ? peer_ : route.front());
  return hop != nullptr && hop->is_reachable ? hop->link.rtt : 1h;
}

std::optional<RouteCandidate> LastHopSelector::FindRouteThroughReplySender() const {
  const Neighbors& neighbors = context_.control.neighbors;
  const std::optional<NodeId> sender = neighbors.GetAccessMetrics().preempting_neighbor;
  if (!sender || *sender == peer_ || neighbors.IsSharedOffice(*sender)) {
    return std::nullopt;
  }
  for (const RouteCandidate& candidate : ranker_.ListCandidates()) {
    if (candidate.route == Route{*sender} && !candidate.has_home_relay &&
        candidates_.IsEligible(candidate, {})) {
      return candidate;
    }
  }
  return std::nullopt;
}

std::optional<RouteCandidate> LastHopSelector::FindNearerRoute(
    const std::vector<Route>& used_routes) const {
  if (std::optional<RouteCandidate> candidate = FindRouteThroughReplySender()) {
    return candidate;
  }
  if (!context_.tuning.nearest_last_hop) {
    return std::nullopt;
  }
  Duration longest_rtt{};
  for (const Route& route : used_routes) {
    longest_rtt = std::max(longest_rtt, GetLastHopRtt(route));
  }
  Duration rtt_limit = longest_rtt - kMinRttSaving;
  if (rtt_limit < context_.shortest_reply_rtt.GetRtt(context_.GetNow()) ||
      context_.links.GetOwnLoad().downlink.rate > kMaxDownlinkRate) {
    return std::nullopt;
  }
  std::optional<RouteCandidate> nearest;
  for (const RouteCandidate& candidate : ranker_.ListCandidates()) {
    if (candidate.route.size() == 1 && !candidate.has_home_relay &&
        GetLastHopRtt(candidate.route) < rtt_limit && candidates_.IsEligible(candidate, {})) {
      rtt_limit = GetLastHopRtt(candidate.route);
      nearest = candidate;
    }
  }
  return nearest;
}

std::optional<Bandwidth> LastHopSelector::FetchSpareRate(NodeId office) const {
  const LinkMap::Report* report = context_.links.FindReport(office);
  if (report != nullptr && context_.GetNow() <= report->load_time + kMaxLoadAge) {
    return ComputeRelayOffer(report->load, /*is_office=*/true, {}).spare_rate;
  }
  context_.control.Send(office, LinkQuery{LinkQuery::Scope::kLoadOnly});
  return std::nullopt;
}

}  // namespace vantage
