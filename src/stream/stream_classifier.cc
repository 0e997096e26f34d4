#include "stream/stream_classifier.h"

#include <algorithm>

namespace vantage {
namespace {

// A one-way stream below this rate stays interactive. It empties a full burst in 260 ms.
constexpr Bandwidth kInteractiveRate = Bandwidth::FromMbps(2);

}  // namespace

void StreamClassifier::HandleIdle(Instant now, Duration rtt) {
  const Duration idle_time = now - last_send_time_;
  // An answer to the end of a bulk message needs a round trip. Data that arrives sooner is the
  // peer's own traffic, such as SSH window updates, and must not promote a running transfer.
  const bool is_new_exchange = has_peer_spoken_ && (!IsBulk() || idle_time >= rtt / 2);
  const double remaining_bytes = burst_bytes_ - kInteractiveRate.GetBytesIn(idle_time);
  burst_bytes_ = is_new_exchange ? 0 : static_cast<uint32_t>(std::max(remaining_bytes, 0.0));
  last_send_time_ = now;
}

void StreamClassifier::HandleWrite(uint64_t size) {
  burst_bytes_ = static_cast<uint32_t>(std::min<uint64_t>(burst_bytes_ + size, kMaxBurstBytes));
  has_peer_spoken_ = has_peer_spoken_ && size == 0;
}

}  // namespace vantage
