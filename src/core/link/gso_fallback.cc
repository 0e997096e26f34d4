#include "link/gso_fallback.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kMaxTrialInterval = 32s;
// The packets of one send time can fill several batches, whose first packets may arrive.
constexpr double kMinLostFraction = 0.9;

}  // namespace

bool GsoFallback::TryJoinTrial(Instant now) {
  if (now >= std::max(trial_time_, last_loss_time_) + trial_interval_) {
    trial_time_ = now;
  }
  return now == trial_time_;
}

bool GsoFallback::AddFeedback(Instant send_time, size_t size, bool is_gso, bool is_lost) {
  const bool was_active = IsActive();
  if (!is_gso || send_time != batch_.send_time) {
    FinishBatch();
    batch_ = {.send_time = is_gso ? send_time : kDistantPast};
  }
  if (std::exchange(batch_.last_size, size) == size) {
    ++batch_.joined_count;
    batch_.lost_count += is_lost ? 1 : 0;
  }
  has_delivery_since_lost_batch_ |= !is_lost;
  return IsActive() && !was_active;
}

void GsoFallback::FinishBatch() {
  if (batch_.joined_count == 0) {
    return;
  }
  if (batch_.lost_count < batch_.joined_count * kMinLostFraction) {
    lost_batch_count_ = 0;
    trial_interval_ = kMinTrialInterval;
  } else if (std::exchange(has_delivery_since_lost_batch_, false)) {
    if (batch_.send_time == trial_time_) {
      trial_interval_ = std::min(2 * trial_interval_, kMaxTrialInterval);
    }
    last_loss_time_ = batch_.send_time;
    lost_batch_count_ = std::min(lost_batch_count_ + 1, kMaxLostBatchCount);
  }
}

}  // namespace vantage
