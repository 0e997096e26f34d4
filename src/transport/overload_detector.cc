#include "transport/overload_detector.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// A smaller backlog waits long only because a rate has dropped for a moment, not from demand.
constexpr uint64_t kMinBacklogBytes = 200'000;
// Below this, no backlog from an overload is left or building up.
constexpr uint64_t kDrainedBacklogBytes = kMinBacklogBytes / 4;
constexpr Duration kLongWait = 250ms;
constexpr Duration kPersistence = 300ms;
// A backlog this soon after an overload continues it.
constexpr Duration kRelapseTime = 2s;

constexpr double kTypicalMessageSize = 10'000;
constexpr Duration kMaxSerializationTime = 15ms;

constexpr Duration kPeriod = 150ms;
constexpr double kIncrease = 1.02;
constexpr double kFastIncrease = 1.08;
// The increase is slow within this ratio of the limit at which delay last appeared, on either side.
constexpr double kNearPeakRatio = 0.8;
constexpr double kDecrease = 0.88;
// The limit rises above the former utilization, and the overload ends below the latter.
constexpr double kHighUtilization = 0.7;
constexpr double kLowUtilization = 0.5;

}  // namespace

bool OverloadDetector::Update(Instant now, const InteractiveLoad& load, Duration delay,
                              Duration rtt) {
  // A message waits for its own serialization even on an idle route.
  const Duration target_delay =
      std::max<Duration>(3ms, rtt / 16) +
      std::min(kMaxSerializationTime, load.GetRate(now).GetTransferTime(kTypicalMessageSize / 2));
  const auto backlog_bytes = static_cast<double>(load.backlog_bytes);
  delayed_fraction_ += ((delay > target_delay ? 1 : 0) - delayed_fraction_) / 16;
  delayed_since_ = IsDelayed() ? std::min(delayed_since_, now) : kDistantFuture;
  const bool has_backlog = load.backlog_bytes > kDrainedBacklogBytes;
  backlogged_since_ = has_backlog ? std::min(backlogged_since_, now) : kDistantFuture;
  if (overload_end_ != kDistantFuture) {
    const bool is_relapse = now < overload_end_ + kRelapseTime && has_backlog;
    const bool is_persistent = load.backlog_bytes > kMinBacklogBytes &&
                               backlog_bytes > load.GetRate(now).GetBytesIn(kLongWait) &&
                               now - std::max(delayed_since_, backlogged_since_) > kPersistence;
    if (!IsDelayed() || !(is_relapse || is_persistent)) {
      return false;
    }
    overload_end_ = kDistantFuture;
    peak_limit_ = limit_ = load.GetRate(now);
    min_limit_ = limit_ / 4;
    update_time_ = period_start_ = now;
    update_sent_bytes_ = period_sent_bytes_ = load.sent_bytes;
    utilization_ = 1;
  }

  const double max_budget = limit_.GetBytesIn(target_delay);
  budget_bytes_ += limit_.GetBytesIn(now - std::exchange(update_time_, now));
  budget_bytes_ -=
      static_cast<double>(load.sent_bytes - std::exchange(update_sent_bytes_, load.sent_bytes));
  budget_bytes_ = std::clamp(budget_bytes_, -limit_.GetBytesIn(kPeriod), max_budget);
  AdaptLimit(now, load);
  return overload_end_ == kDistantFuture && budget_bytes_ < backlog_bytes;
}

void OverloadDetector::AdaptLimit(Instant now, const InteractiveLoad& load) {
  const Duration period = now - period_start_;
  if (period < kPeriod) {
    return;
  }
  const Bandwidth rate =
      Bandwidth::FromBytes(static_cast<double>(load.sent_bytes - period_sent_bytes_), period);
  utilization_ += std::min(1.0, ToSeconds(period) / 0.6) * ((rate / limit_) - utilization_);
  if (load.backlog_bytes > kDrainedBacklogBytes && IsDelayed()) {
    // The backlog from before the refusals is still draining, and shows what the link carries.
    // Without delay it is instead the standing backlog of many slow peers, which never drains.
    peak_limit_ = limit_ = std::max(min_limit_, (limit_ + (rate * kDecrease)) / 2);
  } else if (utilization_ < kLowUtilization) {
    overload_end_ = period_start_ + kPeriod;
  } else if (IsDelayed() && limit_ <= min_limit_) {
    // Refusals have not removed the delay, so it has another cause, such as other programs'
    // traffic. A backlog that follows is no relapse.
    overload_end_ = kDistantPast;
  } else if (IsDelayed()) {
    peak_limit_ = delayed_since_ >= period_start_ ? limit_ : peak_limit_;
    limit_ = std::max(min_limit_, limit_ * kDecrease);
  } else if (utilization_ > kHighUtilization) {
    const bool is_near_peak =
        limit_ >= peak_limit_ * kNearPeakRatio && limit_ * kNearPeakRatio <= peak_limit_;
    limit_ *= is_near_peak ? kIncrease : kFastIncrease;
  }
  period_start_ = now;
  period_sent_bytes_ = load.sent_bytes;
}

}  // namespace vantage
