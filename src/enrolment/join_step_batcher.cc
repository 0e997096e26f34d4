#include "enrolment/join_step_batcher.h"

#include <algorithm>
#include <span>
#include <utility>

namespace vantage {
namespace {

// With at most this many other offices, a request is cheap, and each join has its own.
constexpr size_t kMaxUnbatchedCallCount = 2;

bool HasCurrentMajority(const LedgerClient::Outcome& outcome) {
  return outcome.CheckMajority(outcome.current).has_value();
}

}  // namespace

void JoinStepBatcher::SendStep(LedgerRequest request, LedgerClient::Callback callback) {
  if (!CanBatch()) {
    client_.SendRequest(std::move(request), HasCurrentMajority, std::move(callback));
    return;
  }
  const uint64_t invitation_id = request.invitation_id;
  queues_[invitation_id].steps.push_back({std::move(request), std::move(callback)});
  SendWaitingSteps(invitation_id);
}

// Joins that share requests may fill two batches in progress and one that waits. They count as one
// against the join of another invitation.
bool JoinStepBatcher::CanAdmitJoin(uint64_t invitation_id, size_t join_count) const {
  constexpr size_t kMaxJoinCount = LedgerReplica::kMaxBatchSize;
  if (join_count < kMaxJoinCount) {
    return true;
  }
  return CanBatch() && (queues_.contains(invitation_id)
                            ? join_count < 3 * kMaxJoinCount
                            : queues_.size() < kMaxJoinCount && join_count < 4 * kMaxJoinCount);
}

// An office of release 0.2.0 cannot vote on a batch.
bool JoinStepBatcher::CanBatch() const {
  return std::ranges::none_of(replica_.GetOffices(), [this](NodeId office) {
    return members_.FindRecord(office)->IsRelease020();
  });
}

void JoinStepBatcher::SendWaitingSteps(uint64_t invitation_id) {
  Queue& queue = queues_[invitation_id];
  if (queue.steps.empty() && queue.request_count == 0) {
    queues_.erase(invitation_id);
    return;
  }
  const bool is_collecting = queue.request_count > 0 &&
                             queue.steps.size() < LedgerReplica::kMaxBatchSize &&
                             replica_.GetOffices().size() > kMaxUnbatchedCallCount;
  if (queue.steps.empty() || is_running_callbacks_ || is_collecting) {
    return;
  }
  ++queue.request_count;
  const auto end = queue.steps.begin() +
                   std::min<ptrdiff_t>(std::ssize(queue.steps), LedgerReplica::kMaxBatchSize);
  std::vector<Step> steps(queue.steps.begin(), end);
  queue.steps.erase(queue.steps.begin(), end);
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
        is_running_callbacks_ = true;
        for (const Step& step : steps) {
          step.callback(outcome);
        }
        is_running_callbacks_ = false;
        --queues_.at(invitation_id).request_count;
        SendWaitingSteps(invitation_id);
      });
  // The remaining steps may fill another batch.
  SendWaitingSteps(invitation_id);
}

}  // namespace vantage
