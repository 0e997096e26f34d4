#pragma once

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

#include "base/token_bucket.h"
#include "congestion/circuit_controller.h"
#include "congestion/delay_sample.h"

namespace vantage {

// Enforces the end-to-end window and rate that a CircuitController sets for a circuit's bulk.
class CircuitPacer {
 public:
  explicit CircuitPacer(std::unique_ptr<CircuitController> controller)
      : controller_(std::move(controller)) {}

  // A result that is not after the Runtime's time allows a packet; kDistantFuture waits for an
  // acknowledgment. Credit accumulates for `burst_length` packets, however low the rate is.
  Instant GetReleaseTime(const Runtime& runtime, size_t bytes_in_flight, int burst_length) {
    const Instant now = runtime.GetNow();
    const Bandwidth rate = controller_->GetPacingRate();
    budget_.Refill(
        now, rate,
        rate.GetBytesIn(2 * GetPacingCredit(runtime)) + (burst_length * kFullPacketSize));
    const Instant release_time =
        bytes_in_flight < controller_->GetWindow() ? budget_.GetReleaseTime() : kDistantFuture;
    last_limited_time_ = release_time > now ? now : last_limited_time_;
    return release_time;
  }
  // How many packets GetReleaseTime() would release in a row, without further credit.
  size_t GetMaxRunLength(size_t bytes_in_flight) const {
    const double window_room =
        static_cast<double>(controller_->GetWindow()) - static_cast<double>(bytes_in_flight);
    return static_cast<size_t>(
        std::ceil(std::max(0.0, std::min(budget_.GetTokens(), window_room)) / kFullPacketSize));
  }
  void HandlePacketSent(size_t size) { budget_.Consume(static_cast<double>(size)); }

  // Sets `sample.is_controller_limited`.
  void HandleAck(AckSample sample) {
    sample.lost_bytes += std::exchange(unreported_lost_bytes_, 0);
    sample.is_controller_limited = last_limited_time_ >= sample.send_time;
    controller_->HandleAck(sample);
  }
  // For losses that a timer detected. They count in the next sample.
  void AddLostBytes(size_t byte_count) { unreported_lost_bytes_ += byte_count; }
  void HandleTimeout() { controller_->HandleTimeout(); }

 private:
  std::unique_ptr<CircuitController> controller_;
  TokenBucket budget_;
  Instant last_limited_time_ = kDistantPast;
  size_t unreported_lost_bytes_ = 0;
};

}  // namespace vantage
