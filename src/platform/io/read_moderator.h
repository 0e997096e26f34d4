#pragma once

#include <cstddef>
#include <optional>

#include "base/batch_grid.h"
#include "base/rate_meter.h"

namespace vantage {

// Decides when the bulk socket is read next, as interrupt moderation does for a network device. A
// wake-up costs as much as some tens of packets, and bulk tolerates a few milliseconds; kernel
// timestamps keep that wait out of the delay samples. See journal/cpu.md.
class ReadModerator {
 public:
  static constexpr Duration kMaxInterval = 4ms;

  // `byte_count` is what a read at `now` took from the bulk socket. Returns the time of the next
  // read, or std::nullopt if the next packet should cause it.
  std::optional<Instant> HandleRead(Instant now, size_t byte_count, const BatchGrid& grid = {});
  // Acknowledgments arrive in the bulk socket, and wait no longer than sending a batch takes.
  void HandleBulkSent(Instant now, size_t byte_count) {
    send_rate_.Add(now, static_cast<double>(byte_count));
  }
  // A large message must not wait for BatchGrid::kReadPeriod.
  void HandleLargeMessageRead(Instant now) { last_large_message_time_ = now; }

 private:
  // Returns how long sending a batch takes, between `min_time` and `max_time`.
  Duration GetSendTime(Instant now, Duration min_time, Duration max_time) const;
  std::optional<Instant> ScheduleBatchRead(Instant now, size_t byte_count, const BatchGrid& grid);

  RateMeter read_rate_{100ms};
  RateMeter send_rate_{100ms};
  Instant last_large_message_time_ = kDistantPast;
  // Of the last read that found data.
  Instant last_data_time_ = kDistantPast;
  // Consecutive reads that found data soon after the previous one.
  int dense_read_count_ = 0;
  std::optional<Instant> read_time_;
};

}  // namespace vantage
