#include "routing/degradation_detector.h"

#include <algorithm>

namespace vantage {
namespace {

// A round without a winner lasts for a third of the comparison's age, within these bounds.
constexpr Duration kMinRoundTime = 150ms;
constexpr Duration kMaxRoundTime = 3s;
// One late answer may be a stalled host's.
constexpr int kMinWinCount = 2;
// A change of route is expected to cost its detour and the margin for about this long.
constexpr Duration kDetourHorizon = 2s;
constexpr Duration kDetourMargin = 10ms;
// Covers a comparison that finds a winner. One that finds none must not keep lifting the limit.
constexpr Duration kRouteChangeTime = 1200ms;

}  // namespace

void DegradationDetector::Update(const TrackedCircuit& current) {
  const Instant now = context_.GetNow();
  if (current.excess_delay == Duration::zero() || !circuits_.IsActive() ||
      circuits_.HasPeerAnnouncedOverload() ||
      (comparison_ && comparison_->route != current.route)) {
    comparison_.reset();
    return;
  }
  if (!comparison_) {
    comparison_ = {.route = current.route,
                   .start_time = now,
                   .horizon = context_.control.DrawInterval(kDetourHorizon)};
    if (now - HopTable::kMaxBackoff > std::exchange(comparison_time_, now) &&
        ranker_.ListCandidates().size() > 1) {
      circuits_.ExpectRouteChange(now + kRouteChangeTime);
    }
    StartRound(current);
    return;
  }
  const TrackedCircuit* winner = FindWinner(current);
  if (now >=
      (winner != nullptr ? comparison_->round_time + kMinRoundTime : comparison_->round_end_time)) {
    FinishRound(current, winner);
  }
}

Instant DegradationDetector::GetDeadline() const {
  return comparison_ ? std::min(comparison_->round_end_time, context_.GetNow() + kMinRoundTime)
                     : kDistantFuture;
}

bool DegradationDetector::NeedsCircuit(const TrackedCircuit& circuit) const {
  return comparison_ && circuit.IsWorking() &&
         (circuit.route == comparison_->winner ||
          circuit.IsFasterThan(*circuits_.Find(comparison_->route)));
}

const TrackedCircuit* DegradationDetector::FindWinner(const TrackedCircuit& current) const {
  // Until this round's probe has returned, the last round trip may be from before the queue ended.
  const Instant round_time = comparison_->round_time;
  if (current.last_probe_reply_time <= round_time &&
      context_.GetNow() < round_time + current.base_rtt + (current.GetRttExcess() / 2)) {
    return nullptr;
  }
  const TrackedCircuit* winner = nullptr;
  for (const TrackedCircuit& circuit : circuits_.GetCircuits()) {
    if (circuit.IsWorking() && !circuit.is_suspected &&
        circuit.last_probe_reply_time > round_time && circuit.IsFasterThan(current) &&
        (winner == nullptr || circuit.GetLatestCost() < winner->GetLatestCost())) {
      winner = &circuit;
    }
  }
  return winner;
}

void DegradationDetector::FinishRound(const TrackedCircuit& current, const TrackedCircuit* winner) {
  Comparison& comparison = *comparison_;
  if (winner == nullptr) {
    comparison.win_count = 0;
    comparison.saving = 0;
    comparison.winner.reset();
    OpenAlternatives(current, current);
    StartRound(current);
    return;
  }
  comparison.winner = winner->route;
  // Without new losses, the loss rate may be what remains of an outage.
  if (current.IsDelayedByLoss() && current.GetLostCount() <= comparison.lost_count) {
    StartRound(current);
    return;
  }
  comparison.saving += ToSeconds(current.GetLatestCost() - winner->GetLatestCost()) *
                       ToSeconds(context_.GetNow() - comparison.round_time);
  const Duration detour = std::max(winner->GetLatestCost() - current.cost, Duration());
  if (++comparison.win_count >= kMinWinCount &&
      comparison.saving >= ToSeconds(detour + kDetourMargin) * ToSeconds(comparison.horizon)) {
    circuits_.ChargePenalty(current.route, current.excess_delay);
    // The peer announces this route's limit until it has heard of the change.
    circuits_.ExpectRouteChange(context_.GetNow() + kRouteChangeTime);
    comparison_time_ = kDistantPast;
    comparison_.reset();
  } else {
    OpenAlternatives(current, *winner);
    StartRound(current);
  }
}

void DegradationDetector::StartRound(const TrackedCircuit& current) {
  const Instant now = context_.GetNow();
  comparison_->round_time = now;
  comparison_->lost_count = current.GetLostCount();
  comparison_->round_end_time =
      now + current.base_rtt + (current.GetRttExcess() / 2) +
      std::clamp((now - comparison_->start_time) / 3, kMinRoundTime, kMaxRoundTime);
  for (const TrackedCircuit& circuit : circuits_.GetCircuits()) {
    if (circuit.IsWorking() && circuits_.GetCircuits().size() > 1) {
      circuits_.Probe(circuit);
    }
  }
}

// Estimates from before the change may be as wrong as the route's, so each candidate is tried once.
void DegradationDetector::OpenAlternatives(const TrackedCircuit& current,
                                           const TrackedCircuit& best) {
  const Hop blamed_hop = circuits_.FindSlowestHop(current);
  size_t count = 0;
  ranker_.HandleDegradation(current.route);
  for (const RouteCandidate& candidate : ranker_.ListCandidates()) {
    if (count < kMaxTrialCount && candidate.is_estimated && !candidate.is_suspect &&
        candidate.cost < Scale(best.GetLatestCost(), 1 - kLargeGain) &&
        circuits_.Find(candidate.route) == nullptr &&
        !Contains(comparison_->tried_routes, candidate.route) &&
        !Contains(ranker_.ListHops(candidate.route), blamed_hop) &&
        !ShareRelay(candidate.route, current.route) &&
        !circuits_.SharesFailedRelay(candidate.route) &&
        circuits_.Open(candidate, /*promises_large_gain=*/true) != nullptr) {
      comparison_->tried_routes.push_back(candidate.route);
      count += candidate.is_collocated ? 0 : 1;
    }
  }
}

}  // namespace vantage
