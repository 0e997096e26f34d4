#include "congestion/comparison/bbr_controller.h"

#include <algorithm>

namespace vantage {
namespace {

// 2 / ln 2: doubles the delivery rate every round.
constexpr double kStartupGain = 2.885;
constexpr double kWindowGain = 2;
constexpr std::array<double, 8> kGainCycle = {1.25, 0.75, 1, 1, 1, 1, 1, 1};
constexpr size_t kFirstCruisePhase = 2;
constexpr double kFullPipeGrowth = 1.25;
constexpr int kFullPipeRoundCount = 3;
constexpr Duration kMinRttLifetime = 10s;
constexpr Duration kProbeRttDuration = 200ms;
// Linux's bbr_pacing_margin_percent.
constexpr double kPacingMargin = 0.99;
// Allows for delayed acknowledgments.
constexpr size_t kWindowHeadroom = 3 * CircuitController::kPacketSize;

}  // namespace

void BbrController::HandleAck(const AckSample& sample) {
  const bool is_new_round = rounds_.HandleAck(sample);
  UpdateBandwidth(sample, is_new_round);
  UpdateMinRtt(sample);
  switch (mode_) {
    case Mode::kStartup:
      if (is_new_round && sample.is_controller_limited) {
        DetectFullPipe();
      }
      break;
    case Mode::kDrain:
      if (sample.bytes_in_flight <= GetTargetInFlight(1)) {
        EnterProbeBandwidth(sample.now);
      }
      break;
    case Mode::kProbeBandwidth:
      AdvanceGainCycle(sample);
      break;
    case Mode::kProbeRtt:
      AdvanceProbeRtt(sample);
      break;
  }
  UpdateRateAndWindow(sample);
}

size_t BbrController::GetWindow() const { return mode_ == Mode::kProbeRtt ? kMinWindow : window_; }

// The bytes in `sample.delivery_rate` accumulated since the last acknowledgment before the packet
// left, so the interval must start there too (draft-cheng-iccrg-delivery-rate-estimation).
// Otherwise the maximum filter overestimates by one acknowledgment per round and fills the window.
Bandwidth BbrController::MeasureDeliveryRate(const AckSample& sample) {
  ack_times_.push_back(sample.now);
  while (ack_times_.size() > 1 && ack_times_[1] <= sample.send_time) {
    ack_times_.pop_front();
  }
  const Duration interval = sample.now - std::min(ack_times_.front(), sample.send_time);
  return Bandwidth::FromBytes(sample.delivery_rate.GetBytesIn(sample.now - sample.send_time),
                              std::max(interval, 1ns));
}

void BbrController::UpdateBandwidth(const AckSample& sample, bool is_new_round) {
  // Such a sample is only a lower bound, and must not expire better ones.
  const bool is_application_limited = !sample.is_controller_limited || mode_ == Mode::kProbeRtt;
  if (is_new_round && !is_application_limited) {
    bandwidth_index_ = (bandwidth_index_ + 1) % round_bandwidths_.size();
    round_bandwidths_[bandwidth_index_] = {};
  }
  Bandwidth& round_bandwidth = round_bandwidths_[bandwidth_index_];
  round_bandwidth = std::max(round_bandwidth, MeasureDeliveryRate(sample));
}

void BbrController::DetectFullPipe() {
  if (GetBandwidth() >= full_pipe_bandwidth_ * kFullPipeGrowth) {
    full_pipe_bandwidth_ = GetBandwidth();
    rounds_without_growth_ = 0;
  } else if (++rounds_without_growth_ >= kFullPipeRoundCount) {
    is_pipe_full_ = true;
    mode_ = Mode::kDrain;
  }
}

void BbrController::AdvanceGainCycle(const AckSample& sample) {
  const double gain = GetPacingGain();
  bool is_phase_complete = sample.now - phase_start_ > min_rtt_;
  if (gain > 1) {
    const size_t prior_in_flight = sample.bytes_in_flight + sample.acked_bytes;
    is_phase_complete =
        is_phase_complete && (sample.lost_bytes > 0 || prior_in_flight >= GetTargetInFlight(gain));
  } else if (gain < 1) {
    is_phase_complete = is_phase_complete || sample.bytes_in_flight <= GetTargetInFlight(1);
  }
  if (is_phase_complete) {
    cycle_index_ = (cycle_index_ + 1) % kGainCycle.size();
    phase_start_ = sample.now;
  }
}

void BbrController::EnterProbeBandwidth(Instant now) {
  mode_ = Mode::kProbeBandwidth;
  cycle_index_ = kFirstCruisePhase;
  phase_start_ = now;
}

void BbrController::UpdateMinRtt(const AckSample& sample) {
  const bool is_expired = sample.now - min_rtt_time_ > kMinRttLifetime;
  if (sample.rtt < min_rtt_ || is_expired) {
    min_rtt_ = std::max(sample.rtt, 1ns);
    min_rtt_time_ = sample.now;
  }
  if (is_expired && mode_ != Mode::kProbeRtt) {
    mode_ = Mode::kProbeRtt;
    probe_rtt_drain_time_ = kDistantFuture;
  }
}

void BbrController::AdvanceProbeRtt(const AckSample& sample) {
  if (sample.bytes_in_flight <= kMinWindow) {
    probe_rtt_drain_time_ = std::min(probe_rtt_drain_time_, sample.now);
  }
  if (sample.send_time < probe_rtt_drain_time_ ||
      sample.now - probe_rtt_drain_time_ < kProbeRttDuration) {
    return;
  }
  min_rtt_time_ = sample.now;
  if (is_pipe_full_) {
    EnterProbeBandwidth(sample.now);
  } else {
    mode_ = Mode::kStartup;
  }
}

void BbrController::UpdateRateAndWindow(const AckSample& sample) {
  // The model is an underestimate until the pipe is full.
  const Bandwidth min_rate = is_pipe_full_ ? Bandwidth::FromBytes(kPacketSize, 1s)
                                           : Bandwidth::FromBytes(kInitialWindow, min_rtt_);
  pacing_rate_ = std::max(GetBandwidth(), min_rate) * GetPacingGain() * kPacingMargin;

  const size_t target =
      GetTargetInFlight(is_pipe_full_ ? kWindowGain : kStartupGain) + kWindowHeadroom;
  const size_t max_window = is_pipe_full_ ? target : std::max({target, window_, kInitialWindow});
  window_ = std::max(std::min(window_ + sample.acked_bytes, max_window), kMinWindow);
}

Bandwidth BbrController::GetBandwidth() const { return std::ranges::max(round_bandwidths_); }

double BbrController::GetPacingGain() const {
  if (mode_ == Mode::kStartup) {
    return kStartupGain;
  }
  if (mode_ == Mode::kDrain) {
    return 1 / kStartupGain;
  }
  return mode_ == Mode::kProbeBandwidth ? kGainCycle[cycle_index_] : 1;
}

size_t BbrController::GetTargetInFlight(double gain) const {
  return static_cast<size_t>(gain * GetBandwidth().GetBytesIn(min_rtt_));
}

}  // namespace vantage
