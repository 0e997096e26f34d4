#pragma once

#include <optional>
#include <span>
#include <vector>

#include "congestion/packet_feedback.h"

namespace vantage {

// Measures spare capacity with a few milliseconds of faster sending, which a pause then repays. A
// probe that finds no capacity queues only its own excess, however long the round trip is.
class BandwidthProbe {
 public:
  struct Measurement {
    // The highest rate that would not have built a queue, or zero if the probe has failed.
    Bandwidth available_rate;
    // The probe built no queue, so the true value may be higher.
    bool is_lower_bound = false;
    // Of a burst: the bytes that passed without a queue.
    double passed_bytes = 0;
    // The link's mean rate since the end of the previous probe.
    Bandwidth mean_rate;
  };

  // Starts a probe at `probe_rate`, which exceeds the link's current `rate`. `lateness` is that of
  // the host's timers.
  void Start(Instant now, Bandwidth rate, Bandwidth probe_rate, const PathProperties& path,
             Duration lateness);

  // The same for a burst of `byte_count`. If it builds a queue, the result is the rate at which
  // that is served, however much of it other senders need.
  void StartBurst(Instant now, Bandwidth rate, Bandwidth probe_rate, double byte_count,
                  Duration lateness);

  // Of the latest probe.
  bool IsBurst() const { return is_burst_; }
  // Bulk waits until it has repaid a burst.
  Instant GetPauseEndTime() const { return is_burst_ ? repaid_time_ : kDistantPast; }
  bool IsIdle() const { return phase_ == Phase::kIdle; }
  // A probe that ran out of data ends by itself.
  bool IsSending(Instant now) const { return phase_ == Phase::kSending && now < end_deadline_; }
  // While IsSending(): when the next bulk packet is due. A burst leaves in pairs, so that its queue
  // shows the fill rate to the trains of both ends.
  Instant GetReleaseTime(Instant now) const {
    return is_burst_ && sent_count_ % 2 == 1 ? now : release_time_;
  }
  // While IsSending(), for packets of any priority.
  void HandlePacketSent(Instant now, size_t size);

  // Returns the result once feedback has passed the end of the probe, unless noise spoiled it.
  std::optional<Measurement> AddFeedback(const PacketFeedback& feedback,
                                         const PathProperties& path);

 private:
  enum class Phase : uint8_t { kIdle, kSending, kWaiting };

  struct Sample : DelaySample {
    // What the link had sent before it, at any priority.
    double preceding_bytes = 0;
  };

  // Returns the fraction of the packets that a full buffer has dropped.
  double GetOverflowRate() const;
  // The first of `samples` is the last that met no queue.
  static std::optional<Bandwidth> EstimateServiceRate(std::span<const Sample> samples,
                                                      Duration jitter);
  Measurement EvaluateBurst(Duration jitter) const;
  // Returns how fast the delay rose, in seconds per second.
  double EstimateSlope() const;
  std::optional<Measurement> Evaluate(const PathProperties& path) const;

  Phase phase_ = Phase::kIdle;
  bool is_burst_ = false;
  Bandwidth rate_;
  Bandwidth probe_rate_;
  Bandwidth assumed_capacity_;
  double remaining_bytes_ = 0;
  Duration credit_{};
  Instant release_time_;
  Instant end_deadline_;
  Instant repaid_time_;

  // The probe's packets that arrived.
  std::vector<Sample> samples_;
  int sent_count_ = 0;
  int lost_count_ = 0;
  // The last of the previous probe.
  Sample previous_sample_{{.send_time = kDistantPast}};
};

}  // namespace vantage
