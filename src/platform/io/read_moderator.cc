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
// On a BatchGrid.
constexpr double kMaxBatchSize = 2 * kBatchSize;
constexpr Duration kIdleTimeout = 2 * BatchGrid::kReadPeriod;

}  // namespace

std::optional<Instant> ReadModerator::HandleRead(Instant now, size_t byte_count,
                                                 const BatchGrid& grid) {
  if (grid.IsActive()) {
    read_time_ = ScheduleBatchRead(now, byte_count, grid);
    return read_time_;
  }
  if (byte_count == 0) {
    read_time_ = read_time_ <= now ? std::nullopt : read_time_;
    return read_time_;
  }
  const Duration elapsed = now - std::exchange(last_data_time_, now);
  const bool is_dense = read_time_ || elapsed < kMaxInterval;
  dense_read_count_ = is_dense ? std::min(dense_read_count_ + 1, kMinDenseReadCount) : 0;
  const Duration interval = std::min(
      now < grid.GetLastRelayTime() + kMaxInterval ? kPacingTick
                                                   : GetSendTime(now, kPacingTick, kMaxInterval),
      Scale(std::min(elapsed, kMaxInterval), kBatchSize / static_cast<double>(byte_count)));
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

std::optional<Instant> ReadModerator::ScheduleBatchRead(Instant now, size_t byte_count,
                                                        const BatchGrid& grid) {
  read_rate_.Add(now, static_cast<double>(byte_count));
  last_data_time_ = byte_count > 0 ? now : last_data_time_;
  const Bandwidth rate = read_rate_.GetRate(now);
  // At a rate near zero the fill time would overflow.
  if (now - last_data_time_ > kIdleTimeout || rate.ToBytesPerSecond() < 1) {
    return std::nullopt;
  }
  const Duration fill_time = rate.GetTransferTime(kMaxBatchSize);
  if (fill_time < kMinInterval) {
    return std::nullopt;
  }
  const Duration interval =
      now < std::max(grid.GetLastRelayTime(), last_large_message_time_) + kIdleTimeout
          ? BatchGrid::kTick
          : GetSendTime(now, BatchGrid::kTick, BatchGrid::kReadPeriod + BatchGrid::kTick);
  return std::min({grid.RoundUpToTick(now + interval - BatchGrid::kTick + 1ns),
                   grid.GetNextReadTime(now), now + fill_time});
}

Duration ReadModerator::GetSendTime(Instant now, Duration min_time, Duration max_time) const {
  const Bandwidth rate = send_rate_.GetRate(now);
  return rate.GetBytesIn(max_time) <= kBatchSize
             ? max_time
             : std::max(min_time, rate.GetTransferTime(kBatchSize));
}

}  // namespace vantage
