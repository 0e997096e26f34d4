#include "stream/stream_classifier.h"

#include <algorithm>

namespace vantage {
namespace {

// A one-way stream below this rate stays interactive. It empties a full burst in 260 ms.
constexpr Bandwidth kInteractiveRate = Bandwidth::FromMbps(2);
// A backlog that lasts this long saturates the route. A pause ends it.
constexpr Duration kBacklogTick = 10us;
constexpr int64_t kSaturationTicks = 500ms / kBacklogTick;
constexpr Duration kMinPause = 2ms;

}  // namespace

void StreamClassifier::HandleIdle(Instant now, Duration rtt) {
  const Duration idle_time = now - last_send_time_;
  // An answer to the end of a bulk message needs a round trip. Data that arrives sooner is the
  // peer's own traffic, such as SSH window updates, and must not promote a running transfer.
  const bool is_new_exchange = has_peer_spoken_ && (!IsBulk() || idle_time >= rtt / 2);
  const double remaining_bytes = burst_bytes_ - kInteractiveRate.GetBytesIn(idle_time);
  burst_bytes_ = is_new_exchange ? 0 : static_cast<uint32_t>(std::max(remaining_bytes, 0.0));
  last_send_time_ = now;
  if (idle_time >= kMinPause) {
    backlog_ticks_ = 0;
  }
}

void StreamClassifier::HandleWrite(uint64_t size) {
  burst_bytes_ = static_cast<uint32_t>(std::min<uint64_t>(burst_bytes_ + size, kMaxBurstBytes));
  has_peer_spoken_ = has_peer_spoken_ && size == 0;
  is_saturating_ = backlog_ticks_ == kSaturationTicks && burst_bytes_ > kInteractiveAllowance;
}

void StreamClassifier::HandleSend(Instant now) {
  backlog_ticks_ = static_cast<uint16_t>(
      std::min(kSaturationTicks, backlog_ticks_ + ((now - last_send_time_) / kBacklogTick)));
  last_send_time_ = now;
}

}  // namespace vantage
