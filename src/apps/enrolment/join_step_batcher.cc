#include "enrolment/join_step_batcher.h"

#include <algorithm>
#include <span>
#include <utility>

namespace vantage {
namespace {

// With at most this many other offices, a request is cheap, and each join has its own.
constexpr size_t kMaxUnbatchedCallCount = 2;
// With more other offices, two full batches at a time would fill an uplink of 10 Mbit/s.
constexpr size_t kMaxSmallMeshCallCount = 12;
// For all requests of one invitation.
constexpr size_t kMaxCallCount = kMaxUnbatchedCallCount * LedgerReplica::kMaxBatchSize;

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

// Joins that share requests wait for each other, so the same rate needs one more batch of them.
// They count as one against the join of another invitation.
bool JoinStepBatcher::CanAdmitJoin(uint64_t invitation_id, size_t join_count) const {
  constexpr size_t kBatchSize = LedgerReplica::kMaxBatchSize;
  if (join_count < kBatchSize) {
    return true;
  }
  const size_t max_join_count =
      (replica_.GetOffices().size() <= kMaxSmallMeshCallCount ? 3 : 2) * kBatchSize;
  return CanBatch() &&
         (queues_.contains(invitation_id)
              ? join_count < max_join_count
              : queues_.size() < kBatchSize && join_count < max_join_count + kBatchSize);
}

bool JoinStepBatcher::CanSendRequest(const Queue& queue) const {
  const size_t call_count = replica_.GetOffices().size();
  return queue.request_count == 0 || ((queue.request_count + 1) * call_count <= kMaxCallCount &&
                                      (call_count <= kMaxUnbatchedCallCount ||
                                       queue.steps.size() >= LedgerReplica::kMaxBatchSize));
}

// An office of release 0.2.0 cannot vote on a batch.
bool JoinStepBatcher::CanBatch() const { return !replica_.HasOfficeOfRelease020(); }

void JoinStepBatcher::SendWaitingSteps(uint64_t invitation_id) {
  Queue& queue = queues_[invitation_id];
  if (queue.steps.empty() && queue.request_count == 0) {
    queues_.erase(invitation_id);
    return;
  }
  if (queue.steps.empty() || is_running_callbacks_ || !CanSendRequest(queue)) {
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
