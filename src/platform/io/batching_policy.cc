#include "io/batching_policy.h"

#include <algorithm>

#include "io/socket_address.h"

namespace vantage {
namespace {

// At this count the peers alone would wake the loop as often as the interval does.
constexpr size_t kMinSourceCount = 100;
constexpr Duration kMinInterval = BatchingPolicy::kWindow / static_cast<int64_t>(kMinSourceCount);

}  // namespace

void BatchingPolicy::AddSource(const SocketAddress& address) {
  sources_.set(HashAddress(address) % sources_.size());
}

Duration BatchingPolicy::UpdateInterval(Instant now) {
  if (now >= window_start_ + kWindow) {
    const size_t source_count = now < window_start_ + (2 * kWindow) ? sources_.count() : 0;
    interval_ =
        kMinInterval * static_cast<int64_t>(std::min<size_t>(source_count / kMinSourceCount, 2));
    sources_.reset();
    window_start_ = now;
  }
  return interval_;
}

}  // namespace vantage
