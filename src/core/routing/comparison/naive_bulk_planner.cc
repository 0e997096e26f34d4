#include "routing/comparison/naive_bulk_planner.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

constexpr Duration kPeriod = 4s;
constexpr double kHysteresisFactor = 1.5;
constexpr Duration kMeanHoldDown = 20s;

}  // namespace

void NaiveBulkPlanner::Update(const Route& interactive_route) {
  std::erase_if(routes_, [this](const Route& route) {
    const TrackedCircuit* circuit = circuits_.Find(route);
    return circuit == nullptr || !circuit->IsWorking();
  });
  current_route_ = routes_.empty() ? interactive_route : routes_.front();
  if (!timer_.IsArmed()) {
    ScheduleNextPeriod();
  }
  const TrackedCircuit* candidate = pending_route_ ? circuits_.Find(*pending_route_) : nullptr;
  if (candidate == nullptr || !candidate->IsWorking() ||
      candidate->last_probe_reply_time < selection_time_) {
    return;
  }
  if (IsAdmitted(*candidate)) {
    routes_ = {candidate->route};
    hold_down_end_ = context_.GetNow() + context_.control.DrawInterval(kMeanHoldDown);
  }
  pending_route_.reset();
}

void NaiveBulkPlanner::ScheduleNextPeriod() {
  timer_.ArmAfter(remedies_.random_timers ? context_.control.DrawInterval(kPeriod) : kPeriod);
}

void NaiveBulkPlanner::RunPeriod() {
  ScheduleNextPeriod();
  pending_route_.reset();
  if (GetCurrentRate() <= Bandwidth()) {
    return;
  }
  std::vector<RouteCandidate> candidates = ranker_.ListCandidates();
  std::erase_if(candidates, [](const RouteCandidate& candidate) {
    return candidate.route.size() != 1 || candidate.has_home_relay || candidate.is_suspect;
  });
  const RouteCandidate* choice = SelectCandidate(candidates);
  if (choice != nullptr && circuits_.Open(*choice) != nullptr) {
    pending_route_ = choice->route;
    selection_time_ = context_.GetNow();
  }
  // The answers serve the next period.
  for (const RouteCandidate& candidate : candidates) {
    const bool reserves = remedies_.admission && &candidate == choice;
    context_.control.Send(candidate.route.front(),
                          LinkQuery{.scope = LinkQuery::Scope::kLoadOnly,
                                    .reserved_rate = reserves ? GetCurrentRate() : Bandwidth()});
  }
}

const RouteCandidate* NaiveBulkPlanner::SelectCandidate(
    const std::vector<RouteCandidate>& candidates) {
  const RouteCandidate* best = nullptr;
  double best_key = 0;
  for (const RouteCandidate& candidate : candidates) {
    const double spare = ranker_.EstimateSpareCapacity(candidate.route).ToMbps();
    const double key =
        remedies_.random_choice
            ? std::pow(context_.control.runtime.GetRandom().DrawFraction(), 1 / spare)
            : spare;
    if (key > best_key) {
      best = &candidate;
      best_key = key;
    }
  }
  if (best == nullptr || best->route == current_route_) {
    return nullptr;
  }
  const bool is_held = context_.GetNow() < hold_down_end_ ||
                       (!current_route_.empty() &&
                        ranker_.EstimateSpareCapacity(best->route) <
                            ranker_.EstimateSpareCapacity(current_route_) * kHysteresisFactor);
  return remedies_.hysteresis && is_held ? nullptr : best;
}

bool NaiveBulkPlanner::IsAdmitted(const TrackedCircuit& candidate) const {
  const LinkMap::Report* report = context_.links.FindReport(candidate.route.front());
  const bool has_room =
      report != nullptr && report->load_time > selection_time_ &&
      (report->load.uplink.capacity <= Bandwidth() ||
       report->load.uplink.rate + GetCurrentRate() <= report->load.uplink.capacity);
  return (!remedies_.admission || has_room) &&
         (!remedies_.own_probes ||
          GetAvailableRate(candidate.GetHops(direction_)) > GetCurrentRate());
}

Bandwidth NaiveBulkPlanner::GetCurrentRate() const {
  const TrackedCircuit* circuit = circuits_.Find(current_route_);
  return circuit != nullptr ? circuit->GetBulkRate(direction_) : Bandwidth();
}

}  // namespace vantage
