#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/units.h"

namespace vantage {

// How long a packet may lag behind its successors before it counts as lost (RFC 8985, section 6.2).
// The window covers the longest lag of the last two epochs, and is zero without reordering.
class ReorderWindow {
 public:
  Duration GetDuration() const { return std::ranges::max(epoch_maxima_); }

  // One sample at most doubles the window, so an isolated outlier hardly delays loss detection.
  void AddLag(Duration lag) {
    const Duration limit = std::min((2 * GetDuration()) + kMinStep, kMaxDuration);
    epoch_maxima_[0] = std::max(epoch_maxima_[0], std::min(Scale(lag, kMargin), limit));
  }

  // Call for all delivered packets, late or not. An idle path keeps its window.
  void CountPackets(Instant now, size_t packet_count) {
    epoch_packet_count_ += packet_count;
    if (epoch_packet_count_ >= kMinEpochPacketCount && now - epoch_start_ >= kMinEpochDuration) {
      epoch_maxima_ = {Duration(), epoch_maxima_[0]};
      epoch_packet_count_ = 0;
      epoch_start_ = now;
    }
  }

 private:
  static constexpr double kMargin = 1.25;
  static constexpr Duration kMinStep = 8ms;
  static constexpr Duration kMaxDuration = 200ms;
  static constexpr size_t kMinEpochPacketCount = 1024;
  static constexpr Duration kMinEpochDuration = 2s;

  std::array<Duration, 2> epoch_maxima_{};  // The current epoch, then the previous one.
  size_t epoch_packet_count_ = 0;
  Instant epoch_start_ = kDistantPast;
};

}  // namespace vantage
