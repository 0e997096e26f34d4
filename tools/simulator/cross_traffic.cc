#include "simulator/cross_traffic.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage::testbed {
namespace {

constexpr uint32_t kHeaderSize = 52;
constexpr uint32_t kSegmentSize = 1500;
constexpr double kCubicScale = 0.4;
constexpr double kDecreaseFactor = 0.7;
constexpr double kRenoIncrease = 3 * (1 - kDecreaseFactor) / (1 + kDecreaseFactor);
constexpr double kMinWindow = 2;
constexpr double kMinSlowStartExitWindow = 16;
constexpr Duration kMinTimeout = 200ms;

}  // namespace

CubicFlow::CubicFlow(Simulator& simulator, uint32_t flow_id, const PlannedStream& stream,
                     bool is_push, DeliveryHandler handle_delivery)
    : simulator_(simulator),
      flow_id_(flow_id),
      sender_(is_push ? stream.client : stream.server),
      receiver_(is_push ? stream.server : stream.client),
      stop_(stream.stop),
      handle_delivery_(std::move(handle_delivery)),
      last_progress_(stream.start) {
  simulator.AddObserver(*this);
  simulator.Schedule(stream.start, [this] { CheckTimeout(); });
}

void CubicFlow::HandleDelivered(const NetworkPacket& packet) {
  if (!packet.data.empty() || packet.tag >> 32 != flow_id_) {
    return;
  }
  if (packet.destination == sender_) {
    HandleAcknowledgment(static_cast<uint32_t>(packet.tag));
    return;
  }
  const auto sequence = static_cast<uint32_t>(packet.tag);
  if (sequence > expected_sequence_) {
    missing_sequences_.push_back(sequence - 1);
  }
  expected_sequence_ = std::max(expected_sequence_, sequence + 1);
  handle_delivery_(kSegmentSize - kHeaderSize);
  simulator_.SendCrossTraffic(
      {.source = receiver_, .destination = sender_, .size = kHeaderSize, .tag = packet.tag});
}

void CubicFlow::HandleAcknowledgment(uint32_t sequence) {
  const auto oldest = static_cast<uint32_t>(next_sequence_ - send_times_.size());
  if (sequence < oldest) {
    return;
  }
  last_progress_ = simulator_.GetNow();
  latest_rtt_ = last_progress_ - send_times_[sequence - oldest];
  min_rtt_ = std::min(min_rtt_, latest_rtt_);
  send_times_.erase(send_times_.begin(), send_times_.begin() + (sequence - oldest) + 1);
  for (; !missing_sequences_.empty() && missing_sequences_.front() < sequence;
       missing_sequences_.pop_front()) {
    if (missing_sequences_.front() >= recovery_end_) {
      ReduceWindow();
    }
  }
  if (sequence >= recovery_end_) {
    GrowWindow();
  }
  SendSegments();
}

void CubicFlow::GrowWindow() {
  if (window_ < slow_start_threshold_) {
    window_ += 1;
    if (window_ >= kMinSlowStartExitWindow &&
        latest_rtt_ > min_rtt_ + std::clamp<Duration>(min_rtt_ / 8, 4ms, 16ms)) {
      slow_start_threshold_ = window_;
    }
    return;
  }
  if (epoch_start_ == kNever) {
    epoch_start_ = simulator_.GetNow();
    reno_window_ = window_;
    max_window_ = std::max(max_window_, window_);
    plateau_s_ = std::cbrt((max_window_ - window_) / kCubicScale);
  }
  const double elapsed_s = ToSeconds(simulator_.GetNow() - epoch_start_ + min_rtt_);
  reno_window_ += kRenoIncrease / window_;
  const double target =
      std::max(reno_window_, max_window_ + (kCubicScale * std::pow(elapsed_s - plateau_s_, 3)));
  window_ += (std::clamp(target, window_, 1.5 * window_) - window_) / window_;
}

void CubicFlow::ReduceWindow() {
  // Fast convergence: a flow that lost before its previous maximum yields some more.
  max_window_ = window_ < max_window_ ? window_ * (1 + kDecreaseFactor) / 2 : window_;
  window_ = slow_start_threshold_ = std::max(kMinWindow, window_ * kDecreaseFactor);
  recovery_end_ = next_sequence_;
  epoch_start_ = kNever;
}

void CubicFlow::CheckTimeout() {
  const Duration now = simulator_.GetNow();
  if (now - last_progress_ > kMinTimeout + (2 * latest_rtt_)) {
    ReduceWindow();
    window_ = kMinWindow;
    send_times_.clear();
    last_progress_ = now;
  }
  SendSegments();
  if (now < stop_) {
    simulator_.Schedule(now + kMinTimeout, [this] { CheckTimeout(); });
  }
}

void CubicFlow::SendSegments() {
  while (simulator_.GetNow() < stop_ && static_cast<double>(send_times_.size() + 1) <= window_) {
    send_times_.push_back(simulator_.GetNow());
    simulator_.SendCrossTraffic({.source = sender_,
                                 .destination = receiver_,
                                 .size = kSegmentSize,
                                 .tag = (uint64_t{flow_id_} << 32) | next_sequence_++});
  }
}

}  // namespace vantage::testbed
