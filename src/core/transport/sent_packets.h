#pragma once

#include <cstdint>
#include <optional>

#include "base/prefetch.h"
#include "base/ring_queue.h"
#include "congestion/reorder_window.h"
#include "congestion/rtt_estimator.h"
#include "stream/stream_multiplexer.h"
#include "wire/circuit_frames.h"

namespace vantage {

// The packets sent at one priority of a circuit: numbers them, applies acknowledgments and detects
// losses by time (after RFC 8985).
class SentPackets {
 public:
  struct Timing {
    Duration rtt{};
    Duration rtt_upper_bound{};
    // How much later than its successors a packet may be acknowledged, at least. Measured
    // reordering widens it.
    Duration reorder_window{};
    Duration max_ack_delay{};
    // Added to the timeout of a flight of which nothing has been acknowledged.
    Duration silence_margin{};
    // A packet times out at this age even while earlier ones are still being acknowledged.
    Duration max_age = 1h;
    // Each acknowledgment restarts the timeout (RFC 6298, 5.3), as it always does for bulk.
    bool restarts_on_ack = false;
  };

  struct AckResult {
    // Of tracked packets.
    size_t acked_bytes = 0;
    Instant newest_acked_send_time = kDistantPast;
    // The same among packets with a large plaintext. The header does not count, because the peer
    // may have recovered the packet from repair packets that no longer carry the handshake.
    Instant newest_large_send_time = kDistantPast;
    size_t max_acked_size = 0;
    // Set if the highest number in the frame was new.
    std::optional<Instant> highest_send_time;
    Bandwidth delivery_rate;
  };

  struct LossResult {
    size_t lost_bytes = 0;
    size_t lost_count = 0;
    // A packet was lost without a later one being acknowledged.
    bool has_timed_out = false;
  };

  // A bulk priority times out only when its acknowledgments stop, because it may wait inside
  // relays.
  explicit SentPackets(bool is_bulk) : is_bulk_(is_bulk) {}

  uint64_t GetNextNumber() const { return first_number_ + packets_.size(); }
  // Only a tracked packet counts as in flight and can be lost. `size` includes the header and the
  // tag, and `plaintext_size` neither.
  void AddPacket(Instant now, size_t size, size_t plaintext_size, bool is_tracked,
                 SentFrames frames);
  // Redundancy for the last `packet_count` packets leaves at `time`, so their loss cannot be known
  // until a round trip after that. No packet's loss is postponed by more than `max_delay`.
  void PostponeLoss(size_t packet_count, Instant time, Duration max_delay = 1h);

  // Returns std::nullopt if `ack` covers a packet that was never sent.
  std::optional<AckResult> HandleAck(Instant now, const AckFrame& ack, StreamMultiplexer& streams);
  // When DetectLosses() is next due, or kDistantFuture.
  Instant GetLossDeadline(const Timing& timing) const;
  LossResult DetectLosses(Instant now, const Timing& timing, StreamMultiplexer& streams);
  void DeclareAllLost(StreamMultiplexer& streams);

  // The round trip of the highest acknowledged packet.
  Duration GetLatestRtt() const { return highest_packet_rtt_; }
  Instant GetLastAckTime() const { return last_ack_time_; }
  // Of the packets in flight, or kDistantFuture.
  Instant GetOldestSendTime() const {
    return oldest_in_flight_ < GetNextNumber()
               ? packets_[oldest_in_flight_ - first_number_].send_time
               : kDistantFuture;
  }
  size_t GetBytesInFlight() const { return bytes_in_flight_; }
  bool HasDataPacketInFlight() const { return data_packet_count_ > 0; }
  uint64_t GetDeliveredBytes() const { return delivered_bytes_; }
  void PrefetchState() const { PrefetchFront(packets_); }

 private:
  enum class State : uint8_t { kUntracked, kInFlight, kLost, kAcked };

  struct Packet {
    Instant send_time;
    Instant last_redundancy_time;
    uint64_t delivered_bytes_at_send = 0;
    uint16_t size = 0;
    State state = State::kUntracked;
    bool has_large_plaintext = false;
    SentFrames frames;
  };

  // A packet that was declared lost and has left `packets_`.
  struct LostPacket {
    uint64_t number = 0;
    Instant last_redundancy_time;
    SentFrames frames;
  };

  // Cancels the retransmission of the lost packets that `ack` covers. Returns the earliest
  // `last_redundancy_time` among them, or kDistantFuture.
  Instant UndoSpuriousLosses(const AckFrame& ack, StreamMultiplexer& streams);
  Packet& GetPacket(uint64_t number) { return packets_[number - first_number_]; }
  void RemoveFromFlight(Packet& packet, State state);
  // Advances `oldest_in_flight_` and drops the packets that no acknowledgment can still matter to.
  void Trim(Instant now);

  bool is_bulk_;
  RingQueue<Packet> packets_;
  uint64_t first_number_ = 0;
  // GetNextNumber() if none is in flight.
  uint64_t oldest_in_flight_ = 0;
  // The highest acknowledged number plus one.
  uint64_t acked_end_ = 0;
  RingQueue<LostPacket> lost_packets_;  // In ascending order.
  ReorderWindow reorder_window_;
  size_t bytes_in_flight_ = 0;
  size_t data_packet_count_ = 0;
  uint64_t delivered_bytes_ = 0;

  Instant last_ack_time_ = kDistantPast;
  // Identifies the flight of the packet that was last acknowledged.
  Instant acked_redundancy_time_ = kDistantPast;
  // Of the highest acknowledged packet. A late packet's lag is measured against it.
  Duration highest_packet_rtt_{};
  int backoff_exponent_ = 0;
  Instant last_backoff_time_ = kDistantPast;
};

}  // namespace vantage
