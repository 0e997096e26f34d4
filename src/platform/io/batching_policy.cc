#include "io/batching_policy.h"

#include <algorithm>
#include <functional>
#include <string_view>

#include "base/bytes.h"

namespace vantage {
namespace {

// At this count the peers alone would wake the loop as often as the interval does.
constexpr size_t kMinSourceCount = 100;
constexpr Duration kMinInterval = BatchingPolicy::kWindow / static_cast<int64_t>(kMinSourceCount);

}  // namespace

void BatchingPolicy::AddSource(const SocketAddress& address) {
  const size_t hash = std::hash<std::string_view>()(AsText(address.ip));
  sources_.set((hash + address.port) % sources_.size());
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
