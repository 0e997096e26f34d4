#include "stream/stream_classifier.h"

#include <algorithm>
#include <utility>

#include "stream/receive_buffer.h"

namespace vantage {
namespace {

// A one-way stream below this rate stays interactive. It empties a full burst in 260 ms.
constexpr Bandwidth kInteractiveRate = Bandwidth::FromMbps(2);
// kMaxLargeMessageSize takes this long at about 5 Mbit/s.
constexpr Duration kMaxLargeMessageTime = 2500ms;

// A self-paced stream may stay backlogged this long. That lets a display catch up after a cold
// start or a failover, which a bulk stream's share may never allow.
constexpr Duration kMaxCatchUpTime = AttainedService::kMaxBusyTime;
// After a trial it regains only this much, so that one which needs most of the route is soon bulk
// again.
constexpr Duration kCatchUpMargin = 500ms;
// Under the frame interval at 144 frames/s, and above most scheduling delays of a writer.
constexpr Duration kMinWriterPause = 5ms;

// A pinned stream saturates the route if it has no pause of kMinPinnedPause for this long.
constexpr Duration kMaxPinnedBusyTime = 500ms;
constexpr Duration kMinPinnedPause = 2ms;

}  // namespace

void StreamClassifier::HandleIdle(Instant now, Duration rtt) {
  const Duration idle_time =
      std::min(now - std::exchange(last_send_time_, now), AttainedService::kMaxBusyTime);
  // An answer to the end of a long message needs a round trip. Data that arrives sooner is the
  // peer's own traffic, such as SSH window updates, and must not promote a running transfer.
  const bool is_new_exchange =
      has_received_since_write_ && (!IsPaced(GetPriority()) || idle_time >= rtt / 2);
  const double remaining_bytes = burst_bytes_ - kInteractiveRate.GetBytesIn(idle_time);
  burst_bytes_ = is_new_exchange ? 0 : static_cast<uint32_t>(std::max(remaining_bytes, 0.0));

  if (pinned_class_ == StreamClass::kAuto) {
    service_.Decay(Scale(idle_time, kIdleGain));
  } else if (idle_time >= kMinPinnedPause) {
    service_ = {};
  }
  if (service_.GetByteCount() == 0) {
    pause_count_ = is_network_limited_ ? 0 : pause_count_;
    if (clear_count_ < kSustainedClearCount) {
      ++clear_count_;
    }
    ClearDemotion();
  }
}

void StreamClassifier::ClearDemotion() {
  is_network_limited_ = false;
  is_demoted_ = false;
  has_received_while_limited_ = false;
  is_in_trial_ = false;
}

void StreamClassifier::HandleCaughtUp() {
  ClearDemotion();
  if (pinned_class_ == StreamClass::kAuto && IsSelfPaced()) {
    service_.Decay(kCatchUpMargin);
  } else {
    service_ = {};
  }
}

void StreamClassifier::HandleWrite(Instant now, Duration rtt, uint64_t size, uint64_t unsent_bytes,
                                   Duration host_delay) {
  if (size == 0) {
    return;
  }
  const Duration pause = now - std::exchange(last_write_time_, now);
  const bool may_be_reply = has_received_since_write_ && pause >= rtt / 2;
  const bool continues_burst = burst_bytes_ > 0 && burst_bytes_ + size > kInteractiveAllowance / 2;
  if (pause >= kMinWriterPause + host_delay && continues_burst && !was_write_blocked_ &&
      !may_be_reply && pause_count_ < kSelfPacedPauseCount) {
    ++pause_count_;
    is_demoted_ = is_demoted_ && !IsSelfPaced();
  }
  burst_bytes_ = static_cast<uint32_t>(std::min<uint64_t>(burst_bytes_ + size, kMaxBurstBytes));
  has_received_since_write_ = false;
  was_write_blocked_ = false;
  CheckServiceLimit(unsent_bytes);
}

Duration StreamClassifier::HandleSend(Instant now, uint64_t size) {
  const Duration wait_time = now - std::exchange(last_send_time_, now);
  service_.Add(size, wait_time);
  CheckServiceLimit(0);
  return wait_time;
}

void StreamClassifier::CheckServiceLimit(uint64_t unsent_bytes) {
  const Duration busy_time = service_.GetBusyTime();
  if (pinned_class_ != StreamClass::kAuto) {
    is_network_limited_ |= busy_time >= kMaxPinnedBusyTime;
  } else if (IsSelfPaced()) {
    is_network_limited_ |= busy_time >= kMaxCatchUpTime;
  } else {
    is_network_limited_ |= busy_time >= kMaxLargeMessageTime ||
                           service_.GetByteCount() + unsent_bytes > kMaxLargeMessageSize;
  }
}

Priority StreamClassifier::GetPriority() const {
  if (pinned_class_ == StreamClass::kBulk) {
    return Priority::kBulk;
  }
  if (burst_bytes_ <= kInteractiveAllowance) {
    return Priority::kInteractive;
  }
  if (is_in_trial_) {
    return Priority::kLargeMessage;
  }
  if (is_network_limited_ || is_demoted_) {
    return Priority::kBulk;
  }
  return pinned_class_ == StreamClass::kAuto ? Priority::kLargeMessage : Priority::kInteractive;
}

}  // namespace vantage
