#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/error.h"
#include "base/units.h"

namespace vantage {

// What one acknowledgment says about a circuit's bulk priority.
struct AckSample {
  Instant now;
  // Of the newest packet acknowledged.
  Instant send_time;
  // That packet's round trip, less the receiver's acknowledgment delay.
  Duration rtt{};
  // Its queueing delay in the forward direction, accumulated along the route.
  Duration queue_delay{};
  // Bytes acknowledged between its transmission and now, over that interval.
  Bandwidth delivery_rate;
  // Bytes newly acknowledged, and newly declared lost.
  size_t acked_bytes = 0;
  size_t lost_bytes = 0;
  size_t bytes_in_flight = 0;
  // The window or the pacing rate held data back during the last round trip.
  bool is_controller_limited = false;
};

// The end-to-end congestion controller of one circuit's bulk priority, shared by all its streams.
class CircuitController {
 public:
  static constexpr size_t kPacketSize = 1400;

  virtual ~CircuitController() = default;

  virtual void HandleAck(const AckSample& sample) = 0;
  // Everything in flight timed out.
  virtual void HandleTimeout() = 0;

  // The limit on bytes in flight. A packet may leave while fewer are in flight.
  virtual size_t GetWindow() const = 0;
  // Positive. Bandwidth::Unlimited() disables pacing.
  virtual Bandwidth GetPacingRate() const = 0;
};

// `name` is a value of Tuning::controller.
Result<std::unique_ptr<CircuitController>> CreateCircuitController(std::string_view name);
// A Node needs a Tuning::controller that passes this check, which Tuning::Set() cannot make.
Result<> CheckControllerName(std::string_view name);

}  // namespace vantage
