#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "congestion/packet_feedback.h"

namespace vantage {

// The state of a link's path over the last few tens of milliseconds of feedback.
struct PathSample {
  // Since the previous sample: the bytes sent, and their span at the sender and at the receiver.
  double byte_count = 0;
  Duration interval{};
  Duration arrival_interval{};
  // The minimum in the newest two groups of packets, and over the whole window.
  Duration queue_delay{};
  Duration standing_delay{};
  // The window's bytes, lost ones included, over its span at the sender and at the receiver. They
  // are equal unless the queue changed. Zero while the window is too short.
  Bandwidth send_rate;
  Bandwidth arrival_rate;

  // Returns the time that the sample covers. A longer `interval` is a pause of the sender.
  double GetActiveSeconds() const { return ToSeconds(std::min<Duration>(interval, 200ms)); }
};

// Reduces per-packet feedback to samples that are free of the link's own bursts and of most noise:
// each group of a few milliseconds is represented by its least delayed packet.
class FeedbackSampler {
 public:
  // `batch_period` is the time between the link's bursts on the BatchGrid.
  std::optional<PathSample> AddFeedback(const PacketFeedback& feedback, Duration jitter,
                                        Duration batch_period = {});
  void PrefetchState() const {
    PrefetchBytes(window_.data(), std::min<size_t>(window_.size(), 3) * sizeof(PacketFeedback));
  }

 private:
  PathSample FinishGroup(const PacketFeedback& best, Duration jitter, Duration batch_period);

  std::optional<PacketFeedback> group_best_;
  Instant group_start_;
  // Representatives of recent groups, oldest first.
  std::vector<PacketFeedback> window_;
};

}  // namespace vantage
