#include "routing/route_search.h"

#include <algorithm>
#include <array>
#include <utility>

namespace vantage {
namespace {

constexpr std::array<Duration, 4> kRoundIntervals = {2s, 3s, 30s, 3min};
constexpr size_t kProbesPerRound = 16;
// No relay gains enough on a shorter route.
constexpr Duration kMinSearchRtt = 10ms;

}  // namespace

void RouteSearch::Advance(bool is_replaceable) {
  const Instant now = context_.GetNow();
  const LinkMap::Report* report = context_.links.FindReport(peer_);
  if (query_time_ && report != nullptr && report->links_time > *query_time_) {
    query_time_.reset();
    ranker_.ExpectChanges();
    if (const Duration best_rtt = GetBestRtt(); best_rtt > kMinSearchRtt) {
      ProbePeerNeighbors(best_rtt);
    }
  }
  const bool has_new_use = std::exchange(was_replaceable_, is_replaceable) && !is_replaceable;
  if (const size_t count = ranker_.GetDegradationCount();
      std::exchange(degradation_count_, count) != count || has_new_use) {
    round_count_ = 0;
    next_round_time_ = now;
  }
  if (now < next_round_time_ || !context_.control.neighbors.TryChargeBackgroundWork(peer_) ||
      (context_.IsSharedOffice(peer_) &&
       !context_.budgets.shared_office_searches.TryConsume(now))) {
    return;
  }
  const size_t index = std::min(round_count_++, kRoundIntervals.size() - 1);
  next_round_time_ = now + context_.control.DrawInterval(kRoundIntervals.at(index));
  context_.hole_puncher.RequestIntroduction(peer_);
  // The earlier measurement may be old, or from a moment of overload.
  context_.prober.Probe(peer_);
  if (context_.UsesRelays() && !is_replaceable) {
    query_time_ = now;
    context_.exchange.QuerySessionPeer(peer_, LinkQuery::Scope::kAllLinks);
  }
}

Duration RouteSearch::GetBestRtt() {
  Duration best_rtt = Duration::max();
  for (const RouteCandidate& candidate : ranker_.ListCandidates()) {
    if (candidate.is_estimated && !candidate.is_suspect) {
      best_rtt = std::min(best_rtt, candidate.rtt);
    }
  }
  return best_rtt;
}

void RouteSearch::ProbePeerNeighbors(Duration best_rtt) {
  std::vector<ReportedLink> links = context_.links.FindReport(peer_)->links;
  context_.control.KeepRandom(links, links.size());
  std::ranges::stable_sort(links, {}, &ReportedLink::rtt);
  size_t probe_count = 0;
  for (const ReportedLink& link : links) {
    if (probe_count < kProbesPerRound && link.rtt < best_rtt &&
        context_.links.FindMeasurement(link.peer) == nullptr && context_.prober.Probe(link.peer)) {
      ++probe_count;
    }
  }
}

}  // namespace vantage
