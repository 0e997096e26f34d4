#include "stream/message_admission.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Clients that start one after another and wait for their replies look like an overload until the
// last has started. So one begins only behind more messages than usual pools have clients, in all
// and for each session, however long they take.
constexpr int kMaxClientCount = 100;
constexpr int kMaxSessionClientCount = 32;
// Both counts are multiplied by this once the clients have retried their refusals, which then shed
// no load.
constexpr int kPoolFactor = 10;
// Retries at a constant rate look like a lasting overload. So it has to show again once the queue
// has been short for this long.
constexpr Duration kMaxLimitDuration = 30s;
// It lasts while more would wait than Poisson arrivals at 70% utilization queue once in 50,000
// times.
constexpr double kMaxChanceCount = 16;
// That count is adjusted to a wait within these bounds, but not below the last value, which such
// arrivals exceed once in 300 times.
constexpr Duration kMinLongWait = 500ms;
constexpr Duration kMaxWait = 5s;
constexpr double kMinLongCount = 8;
// A burst, or a fixed number of clients that each wait for their reply, stops lengthening the
// queue sooner than this many steps. They are at least this interval and a round trip apart.
constexpr int kGrowthStepCount = 6;
constexpr Duration kMinStepInterval = 150ms;
// The remaining steps then show whether the queue also grows ahead of bulk.
constexpr int kPriorityStepCount = 4;
// A step counts if this fraction of the new messages has stayed in the queue, or if the queue
// exceeds both kMaxClientCount and kMaxWait.
constexpr double kMinExcessFraction = 0.1;
// Of a message's time on an idle network. P5 allows half.
constexpr double kMaxWaitFraction = 0.35;
// The means cover about this long, or 32 messages.
constexpr Duration kRateAveragingTime = 1s;
constexpr double kDecay = 1 - (1.0 / 32);
// A session is guaranteed this part of an equal share, and may save up to one message of it.
constexpr double kGuaranteedShare = 0.5;
constexpr Duration kActivityPeriod = 10s;
// Keeps waits finite.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.01);

}  // namespace

void MessageAdmission::AdvanceTime(Instant now) {
  const Duration elapsed = now - std::min(now, std::exchange(update_time_, now));
  (message_count_ > 0 ? busy_time_ : idle_time_) += elapsed;
  last_message_time_ = message_count_ > 0 ? now : last_message_time_;
  if (busy_time_ > kRateAveragingTime) {
    busy_time_ /= 2;
    sent_bytes_ /= 2;
  }
}

void MessageAdmission::ReplaceEntry(Instant now, Entry previous, Entry entry) {
  AdvanceTime(now);
  message_count_ +=
      (entry.state != State::kNone ? 1 : 0) - (previous.state != State::kNone ? 1 : 0);
  complete_count_ +=
      (entry.state == State::kComplete ? 1 : 0) - (previous.state == State::kComplete ? 1 : 0);
  unsent_bytes_ = unsent_bytes_ + entry.unsent_bytes - previous.unsent_bytes;
  complete_bytes_ += entry.state == State::kComplete ? entry.unsent_bytes : 0;
  complete_bytes_ -= previous.state == State::kComplete ? previous.unsent_bytes : 0;
  remote_count_ = std::min<double>(remote_count_, message_count_);
  max_pool_count_ = std::max(max_pool_count_, message_count_);
  if (2 * message_count_ < step_.message_count) {
    step_ = {.time = step_.time, .message_count = message_count_};
    step_count_ = 0;
  }
}

void MessageAdmission::HandleMessageStart() {
  ++started_count_;
  ++step_.started_count;
}

void MessageAdmission::HandleMessageEnd(uint64_t size) {
  ended_bytes_ = (ended_bytes_ * kDecay) + static_cast<double>(size);
  ended_count_ = (ended_count_ * kDecay) + 1;
  aborted_count_ *= kDecay;
}

void MessageAdmission::AddSentBytes(uint64_t size) {
  sent_bytes_ += static_cast<double>(size);
  new_sent_bytes_ += static_cast<double>(size);
  step_.has_sent = true;
}

void MessageAdmission::AddArrival(Instant now, Duration rtt, size_t stream_count,
                                  std::optional<Bandwidth> capacity) {
  AdvanceTime(now);
  const Duration elapsed = now - std::min(now, std::exchange(arrival_time_, now));
  capacity_ = std::max(kMinRate, capacity.value_or(Bandwidth::FromBytes(
                                     sent_bytes_, std::max<Duration>(busy_time_, 1ms))));
  const double spare_bytes =
      capacity ? capacity_.GetBytesIn(elapsed) - new_sent_bytes_ : capacity_.GetBytesIn(idle_time_);
  idle_time_ = {};
  new_sent_bytes_ = 0;
  const double spare_count = spare_bytes / GetMeanSize();
  const double queued_count = GetQueuedCount();
  remote_count_ = capacity ? std::clamp<double>(remote_count_ + spare_count, 0, message_count_) : 0;
  refused_count_ =
      std::max(0.0, refused_count_ - std::max(0.0, spare_count - (capacity ? queued_count : 0)));
  // Clients that wait for their replies may keep the link busy after an overload.
  if (now - refusal_time_ >
      std::max(kRateAveragingTime, Scale(GetMessageTime(), kMaxChanceCount))) {
    refused_count_ = 0;
  }
  long_queue_time_ = GetQueuedCount() > GetLongCount(kMaxChanceCount) ? now : long_queue_time_;
  has_grown_ = has_grown_ && (refused_count_ > 0 || IsOverloaded()) &&
               now - long_queue_time_ < kMaxLimitDuration;
  DetectRetries(now, elapsed);
  DetectGrowth(now, rtt, stream_count);
}

void MessageAdmission::DetectRetries(Instant now, Duration interval) {
  if (retry_detector_.AddArrival(now, interval, has_grown_)) {
    has_grown_ = false;
    step_count_ = 0;
  }
  // A queue that outlasts its clients' timeout completes nothing. A cancellation aborts no more
  // messages than have waited at once.
  if (!retry_detector_.HasSeenRetries()) {
    aborted_count_ = 0;
    max_pool_count_ = message_count_;
  } else if (aborted_count_ > max_pool_count_ && GetQueuedCount() > GetMaxClientCount()) {
    StartOverload(now, /*is_pool_exceeded=*/true);
  }
  if (has_grown_ || GetQueuedCount() > kMinLongCount) {
    return;
  }
  retry_detector_.ResetRate();
  if (now - std::max(long_queue_time_, refusal_time_) > kMaxLimitDuration) {
    retry_detector_ = {};
  }
}

void MessageAdmission::DetectGrowth(Instant now, Duration rtt, size_t stream_count) {
  // A route that has failed serves nothing, and its successor may have room.
  if (message_count_ <= step_.message_count || stream_count <= step_.stream_count ||
      now - step_.time < std::max(kMinStepInterval, rtt) || !step_.has_sent) {
    return;
  }
  // Only a few streams read ahead. Those show whether the partial messages are transfers.
  const bool are_messages = 2 * complete_count_ >= std::min<double>(message_count_, kMinLongCount);
  const bool is_steep = static_cast<double>(stream_count - step_.stream_count) >=
                            kMinExcessFraction * step_.started_count ||
                        (message_count_ > kMaxClientCount && GetWait() > kMaxWait);
  step_count_ = std::clamp(step_count_ + (are_messages && is_steep ? 1 : -1), 0, kGrowthStepCount);
  step_ = {.time = now, .message_count = message_count_, .stream_count = stream_count};
  const bool is_pool_exceeded = GetQueuedCount() > kPoolFactor * GetMaxClientCount();
  if (step_count_ == kGrowthStepCount && GetQueuedCount() > GetMaxClientCount() &&
      (is_pool_exceeded || !retry_detector_.IsPool())) {
    StartOverload(now, is_pool_exceeded);
  }
}

void MessageAdmission::StartOverload(Instant now, bool is_pool_exceeded) {
  if (!std::exchange(has_grown_, true)) {
    retry_detector_.HandleOverloadStart(now, is_pool_exceeded);
  }
  long_queue_time_ = now;
}

double MessageAdmission::GetMaxClientCount() const {
  return std::max<double>(
      std::max(kMaxClientCount, kMaxSessionClientCount * waiting_session_count_), GetLongCount(0));
}

bool MessageAdmission::IsOverloaded() const {
  return has_grown_ && GetQueuedCount() + refused_count_ > GetLongCount(kMaxChanceCount);
}

bool MessageAdmission::NeedsPriority(Instant now) const {
  return IsOverloaded() ||
         (step_count_ >= kPriorityStepCount && now - step_.time < kMinLongWait + GetMessageTime());
}

bool MessageAdmission::IsFull(Instant now, const Path& path) const {
  // The queue in the network may be another program's, so it never refuses the only message.
  const Duration max_wait = std::max(
      Scale(path.base_rtt + GetMessageTime(), kMaxWaitFraction) - path.queue_delay, Duration());
  return IsOverloaded() && std::max(GetWait(), finish_time_ - now) > max_wait;
}

void MessageAdmission::RecordAdmission(Instant now) {
  started_count_ *= kDecay;
  admitted_count_ = (admitted_count_ * kDecay) + 1;
  if (IsOverloaded()) {
    finish_time_ = std::max(finish_time_, now) + Scale(GetMessageTime(), GetMessagesPerStream());
  }
}

void MessageAdmission::RecordRefusal(Instant now) {
  refusal_time_ = now;
  refused_count_ = std::min(refused_count_ + GetMessagesPerStream(),
                            GetLongCount(kMaxChanceCount) + GetLongCount(0));
}

bool MessageAdmission::IsExpired(Instant now) const {
  return message_count_ == 0 && now - last_message_time_ > kActivityPeriod;
}

void MessageAdmission::CountSession(Instant now, Share& share) {
  if (now - period_start_time_ > kActivityPeriod) {
    ++period_number_;
    period_start_time_ = now;
    previous_session_count_ = std::exchange(session_count_, 0);
  }
  session_count_ += std::exchange(share.period_number, period_number_) != period_number_ ? 1 : 0;
}

void MessageAdmission::ChargeShare(Instant now, Share& share) {
  CountSession(now, share);
  const Duration interval =
      Scale(GetMessageTime(), std::max(session_count_, previous_session_count_) / kGuaranteedShare);
  share.finish_time =
      std::clamp(share.finish_time, now - std::min(interval, kMaxWait), now) + interval;
}

double MessageAdmission::GetMeanSize() const {
  return std::max(1.0, ended_count_ > 0
                           ? ended_bytes_ / ended_count_
                           : static_cast<double>(complete_bytes_) / std::max(1, complete_count_));
}

double MessageAdmission::GetMessagesPerStream() const {
  return std::min(1.0, started_count_ / std::max(1.0, admitted_count_));
}

double MessageAdmission::GetLongCount(double count) const {
  const double size = GetMeanSize();
  return std::max(kMinLongCount, std::clamp(count, capacity_.GetBytesIn(kMinLongWait) / size,
                                            capacity_.GetBytesIn(kMaxWait) / size));
}

Duration MessageAdmission::GetWait() const {
  const double local_fraction = 1 - (remote_count_ / std::max(1, message_count_));
  return capacity_.GetTransferTime(static_cast<double>(unsent_bytes_) * local_fraction);
}

}  // namespace vantage
