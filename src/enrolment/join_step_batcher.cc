#include "enrolment/join_step_batcher.h"

#include <algorithm>
#include <span>
#include <utility>

namespace vantage {
namespace {

bool HasCurrentMajority(const LedgerClient::Outcome& outcome) {
  return outcome.CheckMajority(outcome.current).has_value();
}

}  // namespace

void JoinStepBatcher::SendStep(LedgerRequest request, LedgerClient::Callback callback) {
  if (!CanBatch()) {
    client_.SendRequest(std::move(request), HasCurrentMajority, std::move(callback));
    return;
  }
  const auto [entry, is_idle] = waiting_steps_.try_emplace(request.invitation_id);
  entry->second.push_back({std::move(request), std::move(callback)});
  if (is_idle) {
    new_invitation_ids_.push_back(entry->first);
    timer_.ArmAfter(Duration::zero());
  }
}

void JoinStepBatcher::StartRequests() {
  for (const uint64_t invitation_id : std::exchange(new_invitation_ids_, {})) {
    SendWaitingSteps(invitation_id);
  }
}

// An office of release 0.2.0 cannot vote on a batch.
bool JoinStepBatcher::CanBatch() const {
  return std::ranges::none_of(replica_.GetOffices(), [this](NodeId office) {
    return members_.FindRecord(office)->IsRelease020();
  });
}

void JoinStepBatcher::SendWaitingSteps(uint64_t invitation_id) {
  std::vector<Step> steps = std::exchange(waiting_steps_.at(invitation_id), {});
  if (steps.empty()) {
    waiting_steps_.erase(invitation_id);
    return;
  }
  LedgerRequest batch = steps.front().request;
  for (const Step& step : std::span(steps).subspan(1)) {
    batch.further_names.push_back(step.request.name);
    if (!step.request.entry.empty()) {
      batch.further_entries.push_back(step.request.entry);
    }
  }
  client_.SendRequest(
      std::move(batch), HasCurrentMajority,
      [this, invitation_id, steps = std::move(steps)](const LedgerClient::Outcome& outcome) {
        for (const Step& step : steps) {
          step.callback(outcome);
        }
        SendWaitingSteps(invitation_id);
      });
}

}  // namespace vantage
