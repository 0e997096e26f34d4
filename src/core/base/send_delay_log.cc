#include "base/send_delay_log.h"

#include <algorithm>

namespace vantage {
namespace {

// Building and sending a full batch takes about this long, and the controllers tolerate it.
constexpr Duration kMaxNormalDelay = 300us;
// Longer than a link's feedback takes.
constexpr Duration kRetentionTime = 1s;

}  // namespace

void SendDelayLog::AddBatch(Instant first_timestamp, Instant departure_time) {
  while (!late_batches_.empty() &&
         departure_time - late_batches_.front().departure_time > kRetentionTime) {
    late_batches_.pop_front();
  }
  if (departure_time - first_timestamp > kMaxNormalDelay) {
    PushGrowing(late_batches_, {first_timestamp, departure_time});
  }
}

Duration SendDelayLog::GetDelay(Instant timestamp) const {
  const auto next = std::ranges::upper_bound(late_batches_, timestamp, {}, &Batch::first_timestamp);
  return next == late_batches_.begin()
             ? Duration()
             : std::max(Duration(), std::prev(next)->departure_time - timestamp);
}

}  // namespace vantage
