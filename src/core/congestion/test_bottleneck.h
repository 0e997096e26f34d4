#pragma once

#include <algorithm>
#include <deque>

#include "base/random.h"
#include "base/units.h"
#include "congestion/circuit_controller.h"

namespace vantage {

// One backlogged flow through a drop-tail FIFO, in virtual time, for unit tests of controllers.
// Every packet is acknowledged, and a loss is detected at the next acknowledgment.
class TestBottleneck {
 public:
  struct Path {
    Bandwidth rate = Bandwidth::FromMbps(20);
    Duration base_rtt = 50ms;
    Duration buffer_delay = 200ms;
    double loss_rate = 0;
  };
  struct Measurement {
    // Delivered bytes over capacity.
    double utilization = 0;
    Duration mean_queue_delay{};
    Duration max_queue_delay{};
  };

  explicit TestBottleneck(CircuitController& controller) : controller_(controller) {}

  // Continues from the previous call.
  Measurement RunFor(Duration duration, const Path& path) {
    Totals totals;
    for (const Instant end = now_ + duration; now_ < end;) {
      const bool can_send = in_flight_.size() * kPacketSize < controller_.GetWindow();
      const Instant send_time = can_send ? std::max(now_, next_send_time_) : kDistantFuture;
      const auto delivered = std::ranges::find(in_flight_, false, &Packet::is_lost);
      const Instant ack_time = delivered == in_flight_.end() ? kDistantFuture : delivered->ack_time;
      if (send_time < ack_time) {
        now_ = send_time;
        SendPacket(path);
      } else if (ack_time < kDistantFuture) {
        now_ = ack_time;
        AcknowledgePacket(static_cast<size_t>(delivered - in_flight_.begin()), totals);
      } else {
        now_ += 3 * path.base_rtt;
        in_flight_.clear();
        controller_.HandleTimeout();
      }
    }
    return {.utilization = static_cast<double>(totals.packet_count * kPacketSize) /
                           path.rate.GetBytesIn(duration),
            .mean_queue_delay = totals.queue_delay / std::max<int64_t>(totals.packet_count, 1),
            .max_queue_delay = totals.max_queue_delay};
  }

 private:
  static constexpr size_t kPacketSize = CircuitController::kPacketSize;

  struct Packet {
    Instant send_time;
    Instant ack_time;
    Duration queue_delay{};
    double delivered_bytes_at_send = 0;
    bool is_lost = false;
  };
  struct Totals {
    int64_t packet_count = 0;
    Duration queue_delay{};
    Duration max_queue_delay{};
  };

  void SendPacket(const Path& path) {
    const Duration queue_delay = std::max(link_idle_time_ - now_, Duration::zero());
    const bool is_lost = queue_delay > path.buffer_delay || random_.DrawFraction() < path.loss_rate;
    if (!is_lost) {
      link_idle_time_ = now_ + queue_delay + path.rate.GetTransferTime(kPacketSize);
    }
    in_flight_.push_back({.send_time = now_,
                          .ack_time = link_idle_time_ + path.base_rtt,
                          .queue_delay = queue_delay,
                          .delivered_bytes_at_send = delivered_bytes_,
                          .is_lost = is_lost});
    next_send_time_ = now_ + controller_.GetPacingRate().GetTransferTime(kPacketSize);
  }

  void AcknowledgePacket(size_t lost_count, Totals& totals) {
    const Packet packet = in_flight_[lost_count];
    in_flight_.erase(in_flight_.begin(), in_flight_.begin() + static_cast<int>(lost_count) + 1);
    delivered_bytes_ += kPacketSize;
    ++totals.packet_count;
    totals.queue_delay += packet.queue_delay;
    totals.max_queue_delay = std::max(totals.max_queue_delay, packet.queue_delay);
    const Duration rtt = now_ - packet.send_time;
    controller_.HandleAck({.now = now_,
                           .send_time = packet.send_time,
                           .rtt = rtt,
                           .queue_delay = packet.queue_delay,
                           .delivery_rate = Bandwidth::FromBytes(
                               delivered_bytes_ - packet.delivered_bytes_at_send, rtt),
                           .acked_bytes = kPacketSize,
                           .lost_bytes = lost_count * kPacketSize,
                           .bytes_in_flight = in_flight_.size() * kPacketSize,
                           .is_controller_limited = true});
  }

  CircuitController& controller_;
  SeededRandom random_{1};
  Instant now_;
  Instant next_send_time_;
  Instant link_idle_time_;
  std::deque<Packet> in_flight_;
  double delivered_bytes_ = 0;
};

// Returns the measurement of 30 s that follow 30 s of convergence.
template <typename Controller>
TestBottleneck::Measurement MeasureSteadyState(Controller controller,
                                               const TestBottleneck::Path& path = {}) {
  TestBottleneck bottleneck(controller);
  bottleneck.RunFor(30s, path);
  return bottleneck.RunFor(30s, path);
}

}  // namespace vantage
