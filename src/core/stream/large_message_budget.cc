#include "stream/large_message_budget.h"

#include <algorithm>
#include <array>
#include <utility>

#include "stream/stream_classifier.h"

namespace vantage {
namespace {

// A cluster of five replies of 1 MiB fits.
constexpr uint64_t kMaxServiceBytes = uint64_t{6} << 20;
constexpr Duration kMaxBusyTime = 4s;
// The first suspension only demotes the waiting streams, which may be pulls that started together.
constexpr Duration kMinSuspension = 250ms;
constexpr Duration kMaxSuspension = 30s;
// By `repeat_count_`, in multiples of the busy time that used up the budget.
constexpr std::array<int, 3> kSuspensionGains = {0, 6, 24};
// A budget that lasts less than this multiple of that busy time counts as used up at once.
constexpr int kRepeatGain = 8;

// Covers a client that starts a process for each request, and a server that opens a file.
constexpr Duration kMaxSuccessorDelay = 25ms;
// Bounds how long successors stay bulk after their client has slowed down.
constexpr Duration kMaxSuccessorDebt = 1s;

// Under the limit of a single self-paced stream, which the others' backlog would make a display
// reach.
constexpr Duration kMaxSelfPacedBusyTime = 4s;
// If the rest stay backlogged for this long, the next stream is suspended.
constexpr Duration kSelfPacedStepTime = 500ms;
constexpr Duration kSelfPacedSuspension = 2min;
// The suspension ends early once the older streams have been idle for this long.
constexpr Duration kMaxSelfPacedIdleTime = 1s;

}  // namespace

void LargeMessageBudget::JointService::Add(Instant now, uint64_t size, Duration wait_time,
                                           double idle_gain) {
  const Duration elapsed_time = now - std::exchange(last_send_time, now);
  if (elapsed_time > wait_time) {
    service.Decay(
        Scale(std::min(elapsed_time - wait_time, AttainedService::kMaxBusyTime), idle_gain));
  }
  service.Add(size, std::min(elapsed_time, wait_time));
}

void LargeMessageBudget::HandleFirstMessageEnd(Instant now) {
  const bool has_expired = now - std::exchange(last_end_time_, now) > kMaxSuccessorDelay;
  ended_count_ = has_expired ? 1 : ended_count_ + 1;
}

bool LargeMessageBudget::HandleFirstMessageStart(Instant now) {
  const bool is_successor = ended_count_ > 0 && now - last_end_time_ <= kMaxSuccessorDelay;
  ended_count_ -= is_successor ? 1 : 0;
  // The request can overtake the acknowledgment.
  return is_successor || std::chrono::abs(now - expected_end_time_) <= kMaxSuccessorDelay / 2;
}

void LargeMessageBudget::ChargeSuccessor(Instant now, uint64_t size, Bandwidth fair_rate) {
  successor_budget_.Refill(now, fair_rate, kMaxServiceBytes);
  successor_budget_.Consume(static_cast<double>(size));
  successor_budget_.LimitDebt(fair_rate.GetBytesIn(kMaxSuccessorDebt));
}

bool LargeMessageBudget::IsExceeded(Instant now, const Sender& sender) const {
  if (sender.is_self_paced) {
    return now < self_paced_resume_time_ && sender.stream_id >= first_suspended_id_ &&
           now - self_paced_.last_send_time < kMaxSelfPacedIdleTime;
  }
  return now < resume_time_ || (sender.is_successor && now < successor_budget_.GetReleaseTime());
}

bool LargeMessageBudget::HasNewSuspension(Instant now) const {
  return now + kSelfPacedSuspension - kSelfPacedStepTime < self_paced_resume_time_;
}

void LargeMessageBudget::HandleSend(Instant now, const Sender& sender, uint64_t size,
                                    Duration wait_time) {
  if (IsExceeded(now, sender)) {
    return;
  }
  if (sender.is_self_paced) {
    HandleSelfPacedSend(now, sender.stream_id, size, wait_time);
  } else {
    HandleReplySend(now, size, wait_time);
  }
}

void LargeMessageBudget::HandleSelfPacedSend(Instant now, uint64_t stream_id, uint64_t size,
                                             Duration wait_time) {
  if (now - self_paced_.last_send_time >= kMaxSelfPacedIdleTime) {
    self_paced_resume_time_ = kDistantPast;
  }
  self_paced_.Add(now, size, wait_time, StreamClassifier::kIdleGain);
  const Duration busy_time = self_paced_.service.GetBusyTime();
  if (busy_time < kMaxSelfPacedBusyTime - kSelfPacedStepTime || newest_stream_id_ == 0) {
    oldest_stream_id_ = newest_stream_id_ = stream_id;
  }
  oldest_stream_id_ = std::min(oldest_stream_id_, stream_id);
  newest_stream_id_ = std::max(newest_stream_id_, stream_id);
  if (busy_time >= kMaxSelfPacedBusyTime && oldest_stream_id_ != newest_stream_id_) {
    first_suspended_id_ = std::exchange(newest_stream_id_, 0);
    self_paced_resume_time_ = now + kSelfPacedSuspension;
    self_paced_.service.Decay(kSelfPacedStepTime);
  }
}

void LargeMessageBudget::HandleReplySend(Instant now, uint64_t size, Duration wait_time) {
  // Idle and busy time weigh the same, so demand under half of the route accumulates no service.
  replies_.Add(now, size, wait_time, /*idle_gain=*/1);
  const Duration busy_time = replies_.service.GetBusyTime();
  if (replies_.service.GetByteCount() <= kMaxServiceBytes && busy_time <= kMaxBusyTime) {
    return;
  }
  repeat_count_ = now - resume_time_ < kRepeatGain * busy_time
                      ? std::min<int>(repeat_count_ + 1, kSuspensionGains.size() - 1)
                      : 0;
  resume_time_ = now + std::clamp(kSuspensionGains.at(repeat_count_) * busy_time, kMinSuspension,
                                  kMaxSuspension);
  replies_.service = {};
}

}  // namespace vantage
