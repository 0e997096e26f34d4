#pragma once

#include <cstdint>

#include "base/units.h"
#include "congestion/circuit_controller.h"

namespace vantage {

enum class LossResponse : uint8_t {
  // As the published algorithm specifies.
  kReduceWindow,
  // Lets a delay-based law be compared on paths with random loss.
  kIgnore,
};

// The state that the TCP-style comparison controllers share: slow start, one window reduction per
// round trip, and pacing from the window. Windows are in packets.
class WindowController : public CircuitController {
 public:
  void HandleAck(const AckSample& sample) final;
  void HandleTimeout() override;
  size_t GetWindow() const final;
  Bandwidth GetPacingRate() const final;

 protected:
  static constexpr double kMinWindow = 2;

  explicit WindowController(LossResponse loss_response) : loss_response_(loss_response) {}

  // Called for each acknowledgment outside loss recovery. Returns the new window. An increase is
  // ignored while the application limits the rate (RFC 7661).
  virtual double ComputeWindow(const AckSample& sample, double window, double acked_packets) = 0;
  // Called once for each loss event or timeout. Returns the new slow start threshold.
  virtual double ComputeWindowAfterLoss(double window) { return window / 2; }

  bool IsInSlowStart() const { return window_ < slow_start_threshold_; }
  void ExitSlowStart() { slow_start_threshold_ = 0; }
  Duration GetSmoothedRtt() const { return smoothed_rtt_; }

 private:
  // RFC 6928.
  static constexpr double kInitialWindow = 10;
  // Above any bandwidth-delay product of interest.
  static constexpr double kMaxWindow = 1e6;

  LossResponse loss_response_;
  double window_ = kInitialWindow;
  double slow_start_threshold_ = kMaxWindow;
  Duration smoothed_rtt_{};
  Instant recovery_start_ = kDistantPast;
};

}  // namespace vantage
