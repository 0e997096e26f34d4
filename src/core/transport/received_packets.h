#pragma once

#include <array>
#include <cstdint>

#include "base/prefetch.h"
#include "base/range_set.h"
#include "base/units.h"
#include "crypto/replay_window.h"
#include "wire/circuit_frames.h"

namespace vantage {

// The packet numbers received at one priority of a circuit: for deduplication and acknowledgments.
class ReceivedPackets {
 public:
  uint64_t GetNextExpected() const { return window_.GetNextExpected(); }
  Instant GetHighestReceiveTime() const { return highest_receive_time_; }
  bool IsFresh(uint64_t number) const { return window_.IsFresh(number); }
  // True if none of the `count` numbers from `first_number` on is fresh.
  bool HasAll(uint64_t first_number, size_t count) const;
  // `number` must be fresh. `queue_delay` is the encoded value that an acknowledgment echoes.
  void AddPacket(uint64_t number, Instant receive_time, bool is_ack_eliciting, uint8_t queue_delay);

  // Ack-eliciting packets since the last TakeAck().
  size_t GetUnacknowledgedCount() const { return unacknowledged_count_; }
  // GetUnacknowledgedCount() must be positive. Each packet appears in several consecutive
  // acknowledgments, so the loss of a few of them causes no retransmission.
  AckFrame TakeAck(Instant now, Priority priority);
  // Omits the replay window's bitmap, of which a packet needs one word.
  void PrefetchState() const {
    PrefetchBytes(this, sizeof(*this) - sizeof(window_) + sizeof(uint64_t));
  }

 private:
  static constexpr size_t kRepeatCount = 6;
  // Reordering splits the newest numbers into more ranges than one frame holds.
  static constexpr size_t kMaxStoredRangeCount = 512;

  void SelectRanges(AckFrame& ack);

  RangeSet ranges_;
  // The subset of `ranges_` that no acknowledgment has covered.
  RangeSet new_ranges_;
  size_t unacknowledged_count_ = 0;
  Instant highest_receive_time_;
  uint8_t highest_queue_delay_ = 0;
  // The lowest number that was new to each of the last acknowledgments, and to the next.
  std::array<uint64_t, kRepeatCount> lowest_new_numbers_{};
  size_t ack_count_ = 0;
  // Last, for PrefetchState().
  ReplayWindow window_;
};

}  // namespace vantage
