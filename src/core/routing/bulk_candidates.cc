#include "routing/bulk_candidates.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace vantage {
namespace {

// A stream's reordering memory grows with the round trip of its slowest route.
constexpr double kMaxRttFactor = 2;
constexpr Duration kMaxRttExcess = 40ms;
// Of offices and of homes each: enough to fill a session's routes from one load query.
constexpr size_t kMaxSampleSize = 4;
// A handshake and a query on the longest supported path.
constexpr Duration kLoadQueryTimeout = 700ms;
// The spare capacity, relative to the session's rate, for which a relay is worth a circuit. A home
// that is the only addition must offer more.
constexpr double kMinOffer = 0.1;
constexpr double kMinHomeOffer = 0.3;
// Covers the headers that a relay's rate includes and the session's does not, and some noise.
constexpr double kMinFairRateGain = 1.15;

}  // namespace

bool BulkCandidates::IsEligible(const RouteCandidate& candidate,
                                const std::vector<Route>& used_routes) const {
  return !candidate.is_suspect && candidate.is_estimated &&
         !ranker_.IsClosedToBulk(candidate.route) &&
         std::ranges::none_of(used_routes, [&](const Route& route) {
           return route == candidate.route || ShareRelay(route, candidate.route);
         });
}

std::optional<RouteCandidate> BulkCandidates::Find(const Route& route,
                                                   const std::vector<Route>& used_routes) {
  const std::vector<RouteCandidate>& candidates = ranker_.ListCandidates();
  const auto found = std::ranges::find(candidates, route, &RouteCandidate::route);
  return found != candidates.end() && IsEligible(*found, used_routes) ? std::optional(*found)
                                                                      : std::nullopt;
}

bool BulkCandidates::StartLoadQuery(const std::vector<Route>& used_routes, Duration rtt) {
  std::vector<RouteCandidate> candidates = ranker_.ListCandidates();
  std::erase_if(candidates, [&](const RouteCandidate& candidate) {
    return candidate.route.size() != 1 || !IsEligible(candidate, used_routes) ||
           candidate.rtt > Scale(rtt, kMaxRttFactor) + kMaxRttExcess;
  });
  context_.control.KeepRandom(candidates, candidates.size());
  std::ranges::stable_sort(candidates, {}, &RouteCandidate::is_collocated);
  sample_.clear();
  query_time_ = context_.GetNow();
  for (const RouteCandidate& candidate : candidates) {
    if (static_cast<size_t>(std::ranges::count(sample_, candidate.has_home_relay,
                                               &RouteCandidate::has_home_relay)) < kMaxSampleSize) {
      sample_.push_back(candidate);
      context_.control.Send(candidate.route.front(), LinkQuery{LinkQuery::Scope::kLoadOnly});
    }
  }
  return !sample_.empty();
}

const NodeLoad* BulkCandidates::FindFreshLoad(const RouteCandidate& candidate) const {
  const LinkMap::Report* report = context_.links.FindReport(candidate.route.front());
  return report != nullptr && report->load_time >= query_time_ ? &report->load : nullptr;
}

bool BulkCandidates::IsLoadQueryComplete() const {
  return context_.GetNow() >= query_time_ + kLoadQueryTimeout ||
         std::ranges::all_of(sample_, [this](const RouteCandidate& candidate) {
           return FindFreshLoad(candidate) != nullptr;
         });
}

// In random order, weighted by the offered rate, so that sessions which query the same relays
// spread over them.
std::vector<BulkCandidates::Offer> BulkCandidates::TakeOffers(const BulkDemand& demand) {
  std::multimap<double, Offer> offers_by_key;
  for (const RouteCandidate& candidate : std::exchange(sample_, {})) {
    if (const NodeLoad* load = FindFreshLoad(candidate)) {
      const RelayOffer offer = ComputeRelayOffer(*load, !candidate.has_home_relay, demand);
      // Exponential keys, divided by the weights (Efraimidis and Spirakis, 2006).
      const double key = -std::log1p(-context_.control.runtime.GetRandom().DrawFraction()) /
                         (1 + (offer.spare_rate + offer.fair_rate).ToBytesPerSecond());
      offers_by_key.insert({key, {offer, candidate}});
    }
  }
  std::vector<Offer> offers;
  offers.reserve(offers_by_key.size());
  for (const auto& [key, offer] : offers_by_key) {
    offers.push_back(offer);
  }
  return offers;
}

// In the order of the cost to other members: offices with spare capacity, the direct path, such
// homes, else one full office. Only a trial shows which routes share a narrow path, and it takes
// seconds, so all are added together. In a large mesh, the offices' uplinks limit the total rate,
// and many sessions want the same homes: one home replaces the offices.
std::vector<RouteCandidate> BulkCandidates::FinishLoadQuery(const BulkDemand& demand,
                                                            const std::vector<Route>& used_routes,
                                                            size_t free_count) {
  const std::vector<Offer> offers = TakeOffers(demand);
  const auto home = std::ranges::find_if(offers, [&](const Offer& offer) {
    return offer.candidate.has_home_relay && offer.spare_rate > demand.rate * kMinHomeOffer;
  });
  const bool is_shared = context_.IsSharedOffice(peer_);
  const bool prefers_home = is_shared && home != offers.end() && !home->candidate.is_collocated;
  std::vector<RouteCandidate> chosen;
  const auto choose = [&](bool is_home, size_t max_count) {
    for (const Offer& offer : offers) {
      if (chosen.size() < max_count && offer.candidate.has_home_relay == is_home &&
          !offer.candidate.is_collocated && offer.spare_rate > demand.rate * kMinOffer &&
          std::ranges::count(chosen, offer.candidate.route, &RouteCandidate::route) == 0) {
        chosen.push_back(offer.candidate);
      }
    }
  };
  choose(/*is_home=*/false, prefers_home ? 0 : std::max<size_t>(free_count, 1));
  if (const auto direct = Find({}, used_routes); direct && chosen.size() < free_count) {
    chosen.push_back(*direct);
  }
  if (home != offers.end() && (chosen.empty() || (prefers_home && chosen.size() < free_count))) {
    // The home counts the request as load at once, so other sessions do not count on it too.
    context_.control.Send(
        home->candidate.route.front(),
        LinkQuery{.scope = LinkQuery::Scope::kLoadOnly, .reserved_rate = demand.rate});
    chosen.push_back(home->candidate);
  }
  choose(/*is_home=*/true, is_shared ? 0 : free_count);
  // The chance of moving grows with the gain. Sessions that query the same relay at the same time
  // therefore move in about the number that evens out the rates.
  const double draw = context_.control.runtime.GetRandom().DrawFraction();
  for (const Offer& offer : offers) {
    if (chosen.empty() && offer.fair_rate * draw > demand.rate * kMinFairRateGain) {
      chosen.push_back(offer.candidate);
    }
  }
  return chosen;
}

}  // namespace vantage
