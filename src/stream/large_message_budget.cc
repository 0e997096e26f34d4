#include "stream/large_message_budget.h"

#include <algorithm>
#include <array>
#include <utility>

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

}  // namespace

void LargeMessageBudget::HandleSend(Instant now, uint64_t size, Duration wait_time) {
  if (IsSuspended(now)) {
    return;
  }
  // Idle and busy time weigh the same, so demand under half of the route accumulates no service.
  const Duration elapsed_time = now - std::exchange(last_send_time_, now);
  if (elapsed_time > wait_time) {
    service_.Decay(elapsed_time - wait_time);
  }
  service_.Add(size, std::min(elapsed_time, wait_time));
  const Duration busy_time = service_.GetBusyTime();
  if (service_.GetByteCount() <= kMaxServiceBytes && busy_time <= kMaxBusyTime) {
    return;
  }
  repeat_count_ = now - resume_time_ < kRepeatGain * busy_time
                      ? std::min<int>(repeat_count_ + 1, kSuspensionGains.size() - 1)
                      : 0;
  resume_time_ = now + std::clamp(kSuspensionGains.at(repeat_count_) * busy_time, kMinSuspension,
                                  kMaxSuspension);
  service_ = {};
}

}  // namespace vantage
