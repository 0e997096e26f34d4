#include "io/read_moderator.h"

#include <algorithm>
#include <utility>

#include "base/token_bucket.h"

namespace vantage {
namespace {

// A quarter of what a socket holds if net.core.rmem_max has its default of 208 KB.
constexpr double kBatchSize = 64 * 1024;
// At rates that fill a batch faster, packets accumulate while the previous ones are processed.
constexpr Duration kMinInterval = 250us;
// A timer that finds no packet is a wasted wake-up, so sparse traffic is not moderated.
constexpr int kMinDenseReadCount = 3;

}  // namespace

std::optional<Instant> ReadModerator::HandleRead(Instant now, size_t byte_count,
                                                 Duration batch_interval) {
  const Duration max_interval = std::max(kMaxInterval, batch_interval);
  if (byte_count == 0) {
    if (read_time_ <= now) {
      // The sender's next batch is due, and its first packets would each cause a wake-up.
      read_time_ = now - last_data_time_ < 2 * batch_interval
                       ? std::optional(RoundUpToTick(now + max_interval))
                       : std::nullopt;
    }
    return read_time_;
  }
  const Duration elapsed = now - std::exchange(last_data_time_, now);
  const bool is_dense = read_time_ || elapsed < max_interval;
  dense_read_count_ = is_dense ? std::min(dense_read_count_ + 1, kMinDenseReadCount) : 0;
  const Duration interval = std::min(
      now - last_send_time_ < max_interval ? max_interval / 4 : max_interval,
      Scale(std::min(elapsed, max_interval), kBatchSize / static_cast<double>(byte_count)));
  if (dense_read_count_ < kMinDenseReadCount || interval < kMinInterval) {
    read_time_.reset();
  } else if (interval < kPacingTick) {
    read_time_ = now + interval;
  } else {
    // The last tick within the interval, which shares its wake-up with the pacer.
    read_time_ = RoundUpToTick(now + interval - kPacingTick + 1ns);
  }
  return read_time_;
}

}  // namespace vantage
