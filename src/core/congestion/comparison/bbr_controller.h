#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "base/units.h"
#include "congestion/circuit_controller.h"
#include "congestion/comparison/round_counter.h"

namespace vantage {

// The model of BBR version 1 (draft-cardwell-iccrg-bbr-congestion-control-00): paces at the
// maximum recent delivery rate, with twice the bandwidth-delay product as window. It ignores loss,
// so it has neither packet conservation nor policer detection, and it enters the gain cycle at a
// fixed phase.
class BbrController final : public CircuitController {
 public:
  void HandleAck(const AckSample& sample) override;
  void HandleTimeout() override { window_ = kMinWindow; }
  size_t GetWindow() const override;
  Bandwidth GetPacingRate() const override { return pacing_rate_; }

 private:
  enum class Mode : uint8_t { kStartup, kDrain, kProbeBandwidth, kProbeRtt };

  static constexpr size_t kMinWindow = 4 * kPacketSize;
  static constexpr size_t kInitialWindow = 10 * kPacketSize;
  static constexpr size_t kBandwidthFilterRoundCount = 10;

  Bandwidth MeasureDeliveryRate(const AckSample& sample);
  void UpdateBandwidth(const AckSample& sample, bool is_new_round);
  void DetectFullPipe();
  void AdvanceGainCycle(const AckSample& sample);
  void EnterProbeBandwidth(Instant now);
  void UpdateMinRtt(const AckSample& sample);
  void AdvanceProbeRtt(const AckSample& sample);
  void UpdateRateAndWindow(const AckSample& sample);

  Bandwidth GetBandwidth() const;
  double GetPacingGain() const;
  // Returns `gain` times the bandwidth-delay product, in bytes.
  size_t GetTargetInFlight(double gain) const;

  Mode mode_ = Mode::kStartup;
  RoundCounter rounds_;
  // The acknowledgment times of the last round trip, and the one before it.
  std::deque<Instant> ack_times_;
  // A ring with the maximum delivery rate of each recent round that had a usable sample.
  std::array<Bandwidth, kBandwidthFilterRoundCount> round_bandwidths_{};
  size_t bandwidth_index_ = 0;
  Duration min_rtt_ = Duration::max();
  Instant min_rtt_time_ = kDistantFuture;

  bool is_pipe_full_ = false;
  Bandwidth full_pipe_bandwidth_;
  int rounds_without_growth_ = 0;

  size_t cycle_index_ = 0;
  Instant phase_start_;
  // When the data in flight fell to kMinWindow in kProbeRtt.
  Instant probe_rtt_drain_time_ = kDistantFuture;

  size_t window_ = kInitialWindow;
  Bandwidth pacing_rate_ = Bandwidth::Unlimited();
};

}  // namespace vantage
