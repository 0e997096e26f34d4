#pragma once

#include <optional>
#include <vector>

#include "congestion/packet_feedback.h"

namespace vantage {

// Measures spare capacity with a few milliseconds of faster sending, which a pause then repays. A
// probe that finds no capacity queues only its own excess, however long the round trip is.
class BandwidthProbe {
 public:
  struct Measurement {
    // The highest rate that would not have built a queue.
    Bandwidth available_rate;
    // The probe built no queue, so the true value may be higher.
    bool is_lower_bound = false;
  };

  // Starts a probe at `probe_rate`, which exceeds the link's current `rate`. `lateness` is that of
  // the host's timers.
  void Start(Instant now, Bandwidth rate, Bandwidth probe_rate, const PathProperties& path,
             Duration lateness);

  bool IsIdle() const { return phase_ == Phase::kIdle; }
  // A probe that ran out of data ends by itself.
  bool IsSending(Instant now) const { return phase_ == Phase::kSending && now < end_deadline_; }
  // While IsSending(): when the next bulk packet is due.
  Instant GetReleaseTime() const { return release_time_; }
  // While IsSending(), for packets of any priority.
  void HandlePacketSent(Instant now, size_t size);

  // Returns the result once feedback has passed the end of the probe, unless noise spoiled it.
  std::optional<Measurement> AddFeedback(const PacketFeedback& feedback,
                                         const PathProperties& path);

 private:
  enum class Phase : uint8_t { kIdle, kSending, kWaiting };

  // Returns how fast the delay rose, in seconds per second.
  double EstimateSlope() const;
  std::optional<Measurement> Evaluate(const PathProperties& path) const;

  Phase phase_ = Phase::kIdle;
  Bandwidth probe_rate_;
  Bandwidth assumed_capacity_;
  double remaining_bytes_ = 0;
  Duration credit_{};
  Instant release_time_;
  Instant end_deadline_;

  // The probe's packets that arrived.
  std::vector<DelaySample> samples_;
  int lost_count_ = 0;
  // What the link had sent before the first and the last of them.
  uint64_t first_preceding_bytes_ = 0;
  uint64_t last_preceding_bytes_ = 0;
};

}  // namespace vantage
