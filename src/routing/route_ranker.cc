#include "routing/route_ranker.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace vantage {
namespace {

constexpr size_t kMaxOneRelayCount = 40;
constexpr size_t kMaxTwoRelayCount = 6;
constexpr size_t kMaxTrialCount = 64;
constexpr Duration kMinRankingInterval = 200ms;
constexpr Duration kMaxRankingInterval = 5s;
constexpr Duration kMeasurementLifetime = 5min;
constexpr Duration kMinFailureLifetime = 4s;
constexpr int kMaxFailureDoublingCount = 5;
constexpr Duration kUnmeasuredHopRtt = 150ms;

// Repair packets hide a little loss but not much: 3% adds 1% to the cost, and 20% adds 40%.
constexpr double kLossWeight = 10;
constexpr Duration kRelayCost = 300us;
constexpr double kTypicalMessageSize = 10'000;
constexpr double kPerturbationFraction = 0.02;
constexpr Bandwidth kAssumedOfficeCapacity = Bandwidth::FromMbps(100);
constexpr Bandwidth kAssumedHomeCapacity = Bandwidth::FromMbps(10);
// A full relay still gives a newcomer a share.
constexpr double kMinSpareFraction = 0.1;

}  // namespace

bool ShareRelay(const Route& first, const Route& second) {
  return std::ranges::any_of(first, [&](NodeId relay) { return Contains(second, relay); });
}

RouteRanker::RouteRanker(const RoutingContext& context, NodeId peer)
    : context_(context), peer_(peer), salt_(context.control.runtime.GetRandom()()) {}

const std::vector<RouteCandidate>& RouteRanker::ListCandidates() {
  const bool has_changed = link_map_version_ != context_.links.GetVersion();
  if (context_.GetNow() <
      ranking_time_ + (has_changed ? kMinRankingInterval : kMaxRankingInterval)) {
    return candidates_;
  }
  context_.links.RecordLink(peer_);
  candidates_.clear();
  AddDirectCandidate();
  if (context_.options.use_relays) {
    std::vector<ReportedLink> first_hops = context_.links.ListOwnRelayLinks();
    std::erase_if(first_hops, [this](const ReportedLink& link) { return link.peer == peer_; });
    AddRelayCandidates(first_hops);
    AddTwoRelayCandidates(first_hops);
    AddRendezvousCandidates();
  }
  SortCandidates();
  link_map_version_ = context_.links.GetVersion();
  ranking_time_ = context_.GetNow();
  return candidates_;
}

void RouteRanker::AddCandidate(const Route& route, Duration rtt, double loss, bool is_estimated) {
  RouteCandidate candidate{route, rtt, ComputeCost(route, rtt, loss), is_estimated};
  if (const auto found = trials_.find(route);
      found != trials_.end() && context_.GetNow() < found->second.expiry) {
    const Trial& trial = found->second;
    candidate.is_suspect = trial.failure_count > 0;
    if (!candidate.is_suspect) {
      candidate = {route, trial.rtt, trial.cost, true};
    }
  }
  candidates_.push_back(candidate);
}

// An unmeasured direct path ranks first, so that it gets measured. The standby covers for it.
void RouteRanker::AddDirectCandidate() {
  const LinkMap::Measurement* direct = context_.links.FindMeasurement(peer_);
  if (direct != nullptr && direct->is_reachable) {
    AddCandidate({}, direct->link.rtt, direct->link.loss, true);
    return;
  }
  AddCandidate({}, Duration::zero(), 0, false);
  RouteCandidate& candidate = candidates_.back();
  candidate.is_suspect |= direct != nullptr && !candidate.is_estimated &&
                          context_.GetNow() < direct->time + kMeasurementLifetime;
}

void RouteRanker::AddRelayCandidates(const std::vector<ReportedLink>& first_hops) {
  for (const ReportedLink& first : first_hops) {
    if (const ReportedLink* second = context_.links.FindReportedLink(first.peer, peer_)) {
      AddCandidate({first.peer}, first.rtt + second->rtt, first.loss + second->loss, true);
    } else if (first.is_office) {
      AddCandidate({first.peer}, first.rtt + kUnmeasuredHopRtt, first.loss, false);
    }
  }
}

void RouteRanker::AddTwoRelayCandidates(const std::vector<ReportedLink>& first_hops) {
  Duration best_rtt = Duration::max();
  for (const RouteCandidate& candidate : candidates_) {
    if (candidate.is_estimated && !candidate.is_suspect) {
      best_rtt = std::min(best_rtt, candidate.rtt);
    }
  }
  // The last hop is listed by the peer or by the second relay.
  std::vector<ReportedLink> last_hops;
  if (const LinkMap::Report* report = context_.links.FindReport(peer_)) {
    last_hops = report->links;
  }
  for (const auto& [reporter, report] : context_.links.GetReports()) {
    const ReportedLink* link = report.FindLink(peer_);
    if (link != nullptr && std::ranges::count(last_hops, reporter, &ReportedLink::peer) == 0) {
      last_hops.push_back({reporter, link->rtt, link->loss});
    }
  }
  for (const ReportedLink& last : last_hops) {
    const bool has_report = context_.links.FindReport(last.peer) != nullptr;
    for (const ReportedLink& first : first_hops) {
      if (first.rtt + last.rtt >= best_rtt) {
        break;
      }
      const ReportedLink* middle = has_report || context_.links.FindReport(first.peer) != nullptr
                                       ? context_.links.FindReportedLink(first.peer, last.peer)
                                       : nullptr;
      if (middle != nullptr && first.rtt + middle->rtt + last.rtt < best_rtt &&
          first.peer != last.peer && CanRelay(last.peer)) {
        AddCandidate({first.peer, last.peer}, first.rtt + middle->rtt + last.rtt,
                     first.loss + middle->loss + last.loss, true);
      }
    }
  }
}

// The peer's own offices reach it even behind NAT. They are near it, so they rank ahead of other
// offices whose last hop is unknown.
void RouteRanker::AddRendezvousCandidates() {
  const MemberRecordPtr record = context_.control.members.FindRecord(peer_);
  for (const NodeId office : record ? record->rendezvous_offices : std::vector<NodeId>()) {
    const Route route = {office};
    if (!CanRelay(office) || std::ranges::any_of(candidates_, [&](const RouteCandidate& other) {
          return other.route == route && other.is_estimated;
        })) {
      continue;
    }
    std::erase_if(candidates_, [&](const RouteCandidate& other) { return other.route == route; });
    const LinkMap::Measurement* first = context_.links.FindMeasurement(office);
    if (first == nullptr || first->is_reachable) {
      AddCandidate(route, first != nullptr ? first->link.rtt + 1ms : kUnmeasuredHopRtt, 0, false);
    } else if (!context_.control.is_office) {
      for (const ReportedLink& link : context_.links.ListOwnRelayLinks()) {
        if (link.is_office && link.peer != peer_) {
          AddCandidate({link.peer, office}, link.rtt + kUnmeasuredHopRtt, 0, false);
          break;
        }
      }
    }
  }
}

void RouteRanker::SortCandidates() {
  const MemberRecordPtr record = context_.control.members.FindRecord(peer_);
  std::vector<std::pair<std::tuple<bool, int, Duration>, RouteCandidate>> ranked;
  for (const RouteCandidate& candidate : candidates_) {
    const Route& route = candidate.route;
    const bool is_rendezvous =
        record && !route.empty() && Contains(record->rendezvous_offices, route.back());
    const int tier = candidate.is_estimated || route.empty() ? 0 : is_rendezvous ? 1 : 2;
    ranked.push_back({{candidate.is_suspect, tier, Perturb(route, candidate.cost)}, candidate});
  }
  std::ranges::stable_sort(ranked, {}, [](const auto& entry) { return entry.first; });
  candidates_.clear();
  // Offices have a quota of their own: near homes all share the fate of the direct path.
  std::array<size_t, 3> counts{};
  for (const auto& [rank, candidate] : ranked) {
    const Route& route = candidate.route;
    const bool is_kept = route.empty() || (route.size() == 2 ? ++counts[0] <= kMaxTwoRelayCount
                                           : context_.control.IsOffice(route[0])
                                               ? ++counts[1] <= kMaxOneRelayCount
                                               : ++counts[2] <= kMaxOneRelayCount / 2);
    if (is_kept) {
      candidates_.push_back(candidate);
    }
  }
}

// A second relay's record need not be held: its neighbours report only members that relay.
bool RouteRanker::CanRelay(NodeId member) const {
  const MemberRecordPtr record = context_.control.members.FindRecord(member);
  return member != context_.control.self && member != peer_ && (!record || record->relay_enabled);
}

std::optional<Bandwidth> RouteRanker::FindRelayCapacity(NodeId relay) const {
  const LinkMap::Report* report = context_.links.FindReport(relay);
  if (report == nullptr || report->load.uplink.capacity <= Bandwidth()) {
    return std::nullopt;
  }
  const Bandwidth downlink = report->load.downlink.capacity;
  return std::min(report->load.uplink.capacity,
                  downlink > Bandwidth() ? downlink : Bandwidth::Unlimited());
}

Duration RouteRanker::ComputeCost(const Route& route, Duration rtt, double loss) const {
  Duration cost = Scale(rtt, 1 + kLossWeight * loss * loss);
  Bandwidth narrowest = Bandwidth::Unlimited();
  for (const NodeId relay : route) {
    cost += kRelayCost;
    if (!context_.control.IsOffice(relay)) {
      narrowest = std::min(narrowest, FindRelayCapacity(relay).value_or(kAssumedOfficeCapacity));
    }
  }
  return cost + narrowest.GetTransferTime(kTypicalMessageSize);
}

Bandwidth RouteRanker::EstimateSpareCapacity(const Route& route) const {
  Bandwidth spare = Bandwidth::Unlimited();
  for (const NodeId relay : route) {
    const Bandwidth capacity = FindRelayCapacity(relay).value_or(
        context_.control.IsOffice(relay) ? kAssumedOfficeCapacity : kAssumedHomeCapacity);
    const LinkMap::Report* report = context_.links.FindReport(relay);
    const Bandwidth used = report != nullptr ? report->load.uplink.rate : Bandwidth();
    spare = std::min(spare, std::max(capacity - used, capacity * kMinSpareFraction));
  }
  return spare;
}

// Weighted sampling by Efraimidis and Spirakis (2006): the key is uniform^(1 / weight).
double RouteRanker::GetSamplingKey(const Route& route) const {
  uint64_t seed = salt_;
  for (const NodeId relay : route) {
    seed = SeededRandom(seed ^ static_cast<uint64_t>(relay))();
  }
  return std::pow(SeededRandom(seed).DrawFraction(),
                  kAssumedOfficeCapacity / EstimateSpareCapacity(route));
}

Duration RouteRanker::Perturb(const Route& route, Duration cost) const {
  return Scale(cost, 1 + kPerturbationFraction * (1 - GetSamplingKey(route)));
}

RouteRanker::Trial& RouteRanker::InsertTrial(const Route& route) {
  ranking_time_ = kDistantPast;
  if (trials_.size() >= kMaxTrialCount && !trials_.contains(route)) {
    trials_.erase(std::ranges::min_element(trials_, {},
                                           [](const auto& entry) { return entry.second.expiry; }));
  }
  return trials_[route];
}

void RouteRanker::RecordMeasurement(const Route& route, Duration rtt, Duration cost) {
  InsertTrial(route) = {context_.GetNow() + context_.control.DrawInterval(kMeasurementLifetime),
                        rtt, cost};
}

void RouteRanker::RecordFailure(const Route& route) {
  Trial& trial = InsertTrial(route);
  const int factor = 1 << std::min(trial.failure_count++, kMaxFailureDoublingCount);
  trial.expiry = context_.GetNow() + context_.control.DrawInterval(kMinFailureLifetime * factor);
}

void RouteRanker::ForgetFailures(NodeId neighbor) {
  if (std::erase_if(trials_, [&](const auto& entry) {
        const auto& [route, trial] = entry;
        return trial.failure_count > 0 && (route.empty() ? peer_ : route.front()) == neighbor;
      }) > 0) {
    ranking_time_ = kDistantPast;
  }
}

}  // namespace vantage
