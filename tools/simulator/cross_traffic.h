#pragma once

#include <cstdint>
#include <deque>
#include <functional>

#include "network/workload.h"
#include "simulator/simulator.h"

namespace vantage::testbed {

// A TCP CUBIC transfer (RFC 9438) outside the overlay, with delay-based slow start exit, selective
// acknowledgments and an unlimited receive window. Segments carry no data, so a retransmission is
// simply the next segment, and goodput counts every segment that arrives.
class CubicFlow final : public PacketObserver {
 public:
  using DeliveryHandler = std::function<void(size_t byte_count)>;

  // `flow_id` must be unique. The flow must outlive the run.
  CubicFlow(Simulator& simulator, uint32_t flow_id, const PlannedStream& stream, bool is_push,
            DeliveryHandler handle_delivery);

  void HandleDelivered(const NetworkPacket& packet) override;

 private:
  void HandleAcknowledgment(uint32_t sequence);
  void GrowWindow();
  void ReduceWindow();
  void CheckTimeout();
  void SendSegments();

  Simulator& simulator_;
  uint32_t flow_id_;
  NodeIndex sender_;
  NodeIndex receiver_;
  Duration stop_;
  DeliveryHandler handle_delivery_;

  // The receiver's gaps. The sender reads each when a later acknowledgment arrives, as from SACK
  // blocks, so a lost acknowledgment does not look like a lost segment.
  std::deque<uint32_t> missing_sequences_;
  uint32_t expected_sequence_ = 0;

  std::deque<Duration> send_times_;  // Of the segments in flight.
  uint32_t next_sequence_ = 0;
  uint32_t recovery_end_ = 0;  // Losses of earlier segments belong to the last reduction.
  double window_ = 10;         // Segments, as are the next three.
  double slow_start_threshold_ = 1e9;
  double max_window_ = 0;
  double reno_window_ = 0;
  double plateau_s_ = 0;  // K in the RFC.
  Duration epoch_start_ = kNever;
  Duration min_rtt_ = kNever;
  Duration latest_rtt_ = 1s;
  Duration last_progress_{};
};

}  // namespace vantage::testbed
