#include "routing/route_enumerator.h"

#include <algorithm>
#include <map>
#include <span>
#include <tuple>

namespace vantage {
namespace {

// Each kind needs a few for trials, standbys and bulk; more only slow the ranking down.
constexpr size_t kMaxOfficeRouteCount = 16;
constexpr size_t kMaxHomeRouteCount = 8;
constexpr size_t kMaxCollocatedRouteCount = 3;
constexpr size_t kMaxTwoRelayRouteCount = 4;
constexpr size_t kMaxFallbackRouteCount = 16;
// Three sites fit in kMaxHomeRouteCount.
constexpr ptrdiff_t kMaxSiteRouteCount = 3;
// Of the direct path. Covers the difference between two homes' access delays.
constexpr double kMinParallelFraction = 0.8;
// Between two homes of one city, with their access delays.
constexpr Duration kMaxCityRtt = 30ms;
// A little above the median of measured internet paths.
constexpr Duration kUnmeasuredHopRtt = 150ms;

using Basis = RouteEstimate::Basis;

class RouteEnumerator {
 public:
  RouteEnumerator(const ControlContext& context, LinkMap& links, NodeId peer,
                  const EnumerationOptions& options)
      : context_(context),
        links_(links),
        peer_(peer),
        options_(options),
        first_hops_(links.ListOwnRelayLinks()) {
    std::erase_if(first_hops_, [peer](const ReportedLink& link) { return link.peer == peer; });
    if (const LinkMap::Measurement* direct = links.FindMeasurement(peer);
        direct != nullptr && direct->is_reachable) {
      best_rtt_ = direct->link.rtt;
    }
  }

  std::vector<RouteEstimate> Enumerate() {
    CollectLastHops();
    AddOneRelayRoutes();
    AddTwoRelayRoutes();
    AddRendezvousRoutes();
    if (options_.is_exhaustive) {
      AddFallbackRoutes();
    }
    return std::move(routes_);
  }

 private:
  // The links to the peer that it or their other end has reported.
  void CollectLastHops() {
    for (const auto& [reporter, report] : links_.GetReports()) {
      if (reporter == peer_) {
        last_hops_.insert(last_hops_.begin(), report.links.begin(), report.links.end());
      } else if (const ReportedLink* link = FindLink(report.links, peer_)) {
        last_hops_.push_back({reporter, link->rtt, link->loss});
      }
    }
    std::ranges::stable_sort(last_hops_, {}, &ReportedLink::peer);
    last_hops_.erase(std::ranges::unique(last_hops_, {}, &ReportedLink::peer).begin(),
                     last_hops_.end());
  }

  void AddOneRelayRoutes() {
    std::vector<RouteEstimate> office_routes;
    std::vector<RouteEstimate> home_routes;
    std::vector<RouteEstimate> collocated_routes;
    JoinLinks(first_hops_, last_hops_, [&](const ReportedLink& first, const ReportedLink& last) {
      const bool is_collocated = !first.is_office && IsCollocated(first.rtt, last.rtt);
      std::vector<RouteEstimate>& other_routes = first.is_office ? office_routes : home_routes;
      (is_collocated ? collocated_routes : other_routes)
          .push_back({.route = {first.peer},
                      .rtt = first.rtt + last.rtt,
                      .loss = first.loss + last.loss,
                      .is_collocated = is_collocated});
      best_rtt_ = std::min(best_rtt_, first.rtt + last.rtt);
    });
    for (const ReportedLink& first : first_hops_) {
      // A report that omits the link from a home to the peer may be minutes old.
      if ((first.is_office || (options_.is_exhaustive && context_.FindLink(first.peer))) &&
          !HasLastHop(first.peer)) {
        (first.is_office ? office_routes : home_routes)
            .push_back({{first.peer}, first.rtt + kUnmeasuredHopRtt, first.loss, Basis::kGuess});
      }
    }
    AddFastest(std::move(office_routes), kMaxOfficeRouteCount);
    AddFastest(std::move(home_routes), kMaxHomeRouteCount, /*has_sites=*/true);
    AddFastest(std::move(collocated_routes), kMaxCollocatedRouteCount);
  }

  // Adds only routes that beat every shorter one. Either relay may have reported the middle hop.
  void AddTwoRelayRoutes() {
    std::vector<RouteEstimate> routes;
    const auto add = [&](const ReportedLink& first, const ReportedLink& middle,
                         const ReportedLink& last) {
      const Duration rtt = first.rtt + middle.rtt + last.rtt;
      if (rtt < best_rtt_ && first.peer != last.peer && CanRelay(last.peer)) {
        routes.push_back({{first.peer, last.peer}, rtt, first.loss + middle.loss + last.loss});
      }
    };
    const std::vector<ReportedLink> first_hops = ListShortHops(first_hops_);
    const std::vector<ReportedLink> last_hops = ListShortHops(last_hops_);
    for (const ReportedLink& first : first_hops) {
      if (const LinkMap::Report* report = links_.FindReport(first.peer)) {
        JoinLinks(report->links, last_hops,
                  [&](const auto& middle, const auto& last) { add(first, middle, last); });
      }
    }
    for (const ReportedLink& last : last_hops) {
      if (const LinkMap::Report* report = links_.FindReport(last.peer)) {
        JoinLinks(first_hops, report->links,
                  [&](const auto& first, const auto& middle) { add(first, middle, last); });
      }
    }
    AddFastest(std::move(routes), kMaxTwoRelayRouteCount);
  }

  void AddRendezvousRoutes() {
    const MemberRecordPtr record = context_.members.FindRecord(peer_);
    for (const NodeId office : record ? record->rendezvous_offices : std::vector<NodeId>()) {
      const auto known = std::ranges::find(routes_, Route{office}, &RouteEstimate::route);
      const LinkMap::Measurement* first = links_.FindMeasurement(office);
      if (known != routes_.end()) {
        known->basis = std::min(known->basis, Basis::kRendezvous);
      } else if (CanRelay(office) && (first == nullptr || first->is_reachable)) {
        const Duration rtt = first != nullptr ? first->link.rtt : kUnmeasuredHopRtt;
        routes_.push_back({{office}, rtt + kUnmeasuredHopRtt, 0, Basis::kRendezvous});
      } else if (const auto other = std::ranges::find_if(first_hops_, &ReportedLink::is_office);
                 CanRelay(office) && other != first_hops_.end()) {
        routes_.push_back(
            {{other->peer, office}, other->rtt + 2 * kUnmeasuredHopRtt, 0, Basis::kRendezvous});
      }
    }
  }

  // Two relays are needed only where the second is out of this node's reach.
  void AddFallbackRoutes() {
    std::vector<RouteEstimate> routes;
    for (const ReportedLink& first : first_hops_) {
      const LinkMap::Report* report = links_.FindReport(first.peer);
      if (!IsAnswering(first.peer)) {
        continue;
      }
      const auto add = [&](NodeId second, Duration middle_rtt, Duration last_rtt) {
        if (CanRelay(second) && MayBeUnreachable(second)) {
          routes.push_back({{first.peer, second},
                            first.rtt + middle_rtt + last_rtt,
                            first.loss,
                            Basis::kFallback});
        }
      };
      for (const ReportedLink& last : last_hops_) {
        if (const ReportedLink* middle =
                report != nullptr ? FindLink(report->links, last.peer) : nullptr) {
          add(last.peer, middle->rtt, last.rtt);
        } else if (first.is_office && context_.IsOffice(last.peer)) {
          add(last.peer, kUnmeasuredHopRtt, last.rtt);
        }
      }
      for (const ReportedLink& middle :
           report != nullptr ? std::span(report->links) : std::span<const ReportedLink>()) {
        if (middle.is_office && !HasLastHop(middle.peer)) {
          add(middle.peer, middle.rtt, kUnmeasuredHopRtt);
        }
      }
    }
    AddDiverse(std::move(routes), kMaxFallbackRouteCount);
  }

  // Prefers the least used relays, so that no failed one fills the quota.
  void AddDiverse(std::vector<RouteEstimate> routes, size_t max_count) {
    std::map<NodeId, int> use_counts;
    for (size_t count = 0; count < max_count && !routes.empty(); ++count) {
      const auto best = std::ranges::min_element(routes, {}, [&](const RouteEstimate& estimate) {
        return std::tuple(use_counts[estimate.route.front()] + use_counts[estimate.route.back()],
                          estimate.rtt);
      });
      ++use_counts[best->route.front()];
      ++use_counts[best->route.back()];
      if (std::ranges::count(routes_, best->route, &RouteEstimate::route) == 0) {
        routes_.push_back(*best);
      }
      routes.erase(best);
    }
  }

  bool IsCollocated(Duration first_rtt, Duration last_rtt) const {
    const auto [short_rtt, long_rtt] = std::minmax(first_rtt, last_rtt);
    // An office has no access delay that could make a home of its city seem farther.
    const bool is_near_home =
        first_rtt < last_rtt ? !context_.is_office : !context_.IsOffice(peer_);
    return short_rtt < kMaxCollocatedRtt ||
           (options_.impaired_direct_rtt && is_near_home &&
            short_rtt < std::min(long_rtt * 2 / 3, kMaxCityRtt) &&
            long_rtt > Scale(*options_.impaired_direct_rtt, kMinParallelFraction));
  }

  bool IsAnswering(NodeId member) const {
    const std::optional<LinkMetrics> link = context_.FindLink(member);
    return link && !link->is_peer_silent;
  }

  bool MayBeUnreachable(NodeId relay) const {
    return !IsAnswering(relay) &&
           (!std::ranges::binary_search(first_hops_, relay, {}, &ReportedLink::peer) ||
            options_.has_failed({relay}) || context_.neighbors.GetLinkMetrics(relay));
  }

  bool HasLastHop(NodeId relay) const {
    return std::ranges::binary_search(last_hops_, relay, {}, &ReportedLink::peer);
  }

  // The homes of one site can fail together, so the fastest routes must span several. While the
  // direct path is impaired, a whole city needs relays, and each session orders a site differently.
  void AddFastest(std::vector<RouteEstimate> routes, size_t max_count, bool has_sites = false) {
    std::ranges::stable_sort(routes, {}, [&](const RouteEstimate& estimate) {
      const double offset = has_sites && options_.impaired_direct_rtt
                                ? HashToFraction(options_.salt, estimate.route.front())
                                : 0;
      return std::tuple(estimate.basis, estimate.rtt + Scale(kSiteRadius, offset));
    });
    std::vector<const RouteEstimate*> counted;
    for (const RouteEstimate& estimate : routes) {
      const auto shares_site = [&](const RouteEstimate* other) {
        return std::chrono::abs(other->rtt - estimate.rtt) < kSiteRadius &&
               links_.ShareSite(other->route.front(), estimate.route.front());
      };
      const bool is_exempt = (options_.is_exhaustive && estimate.route.size() == 1) ||
                             options_.has_failed(estimate.route);
      const bool has_room =
          counted.size() < max_count &&
          (!has_sites || std::ranges::count_if(counted, shares_site) < kMaxSiteRouteCount);
      if ((is_exempt || has_room) &&
          std::ranges::count(routes_, estimate.route, &RouteEstimate::route) == 0) {
        routes_.push_back(estimate);
        if (!is_exempt) {
          counted.push_back(&estimate);
        }
      }
    }
  }

  std::vector<ReportedLink> ListShortHops(std::vector<ReportedLink> hops) const {
    std::erase_if(hops, [this](const ReportedLink& hop) { return hop.rtt >= best_rtt_; });
    return hops;
  }

  // The record need not be held, because nodes report links only to members that relay.
  bool CanRelay(NodeId member) const {
    const MemberRecordPtr record = context_.members.FindRecord(member);
    return member != context_.self && member != peer_ && (!record || record->relay_enabled);
  }

  const ControlContext& context_;
  const LinkMap& links_;
  NodeId peer_;
  const EnumerationOptions& options_;
  // Both are sorted by peer.
  std::vector<ReportedLink> first_hops_;
  std::vector<ReportedLink> last_hops_;
  Duration best_rtt_ = Duration::max();
  std::vector<RouteEstimate> routes_;
};

}  // namespace

std::vector<RouteEstimate> EnumerateRelayedRoutes(const ControlContext& context, LinkMap& links,
                                                  NodeId peer, const EnumerationOptions& options) {
  return RouteEnumerator(context, links, peer, options).Enumerate();
}

}  // namespace vantage
