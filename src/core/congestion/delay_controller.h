#pragma once

#include "congestion/circuit_controller.h"

namespace vantage {

// The default end-to-end controller. Links keep the network's FIFOs empty, so a circuit's excess
// waits inside a relay, where it delays nobody else. This window holds that wait near a target:
// long enough that the relay always has a packet to send, short enough to bound its memory.
class DelayController final : public CircuitController {
 public:
  void HandleAck(const AckSample& sample) override;
  void HandleTimeout() override;
  size_t GetWindow() const override { return static_cast<size_t>(window_); }
  Bandwidth GetPacingRate() const override;

 private:
  static constexpr double kInitialWindow = 64 * kPacketSize;

  double window_ = kInitialWindow;
  Duration rtt_{};
  // When the route last showed no queue, and one that had stood for a round trip.
  Instant last_empty_time_ = kDistantPast;
  Instant last_queue_time_ = kDistantPast;
};

}  // namespace vantage
