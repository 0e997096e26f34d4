#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/ring_queue.h"
#include "wire/link_packet.h"

namespace vantage {

// Keeps the interactive packets that a link sends for relayed circuits until they are reported. If
// a flight loses more than its repair packets cover, it then waits for one hop's round trip instead
// of the route's. See journal/loss_repair.md.
class HopRepair {
 public:
  // A link with more in flight is overloaded, and its further packets are not kept.
  static constexpr size_t kMaxPacketCount = 512;

  // `sequence` must increase between calls.
  void AddPacket(uint64_t sequence, ByteView payload) {
    if (packets_.size() < kMaxPacketCount) {
      PushGrowing(packets_, {sequence, CopyBytes(payload)});
    }
  }

  // Returns the payloads that `report`, which ends with `last_sequence`, shows as lost.
  std::vector<Bytes> TakeLostPayloads(const DelayReport& report, uint64_t last_sequence) {
    const uint64_t first_sequence = last_sequence + 1 - report.offsets.size();
    std::vector<Bytes> lost_payloads;
    for (; !packets_.empty() && packets_.front().sequence <= last_sequence; packets_.pop_front()) {
      Packet& packet = packets_.front();
      const bool is_lost =
          packet.sequence >= first_sequence &&
          report.offsets[packet.sequence - first_sequence] == DelayReport::kMissing;
      credit_ = std::clamp(credit_ + kMaxLossRate - (is_lost ? 1 : 0), -kMaxCredit, kMaxCredit);
      if (is_lost && credit_ >= 0) {
        lost_payloads.push_back(std::move(packet.payload));
      }
    }
    ShrinkIfSparse(packets_);
    return lost_payloads;
  }

 private:
  // Heavier loss is not repaired at all: it may be overflow, and routing must see it.
  static constexpr double kMaxLossRate = 0.08;
  // In packets. Covers the loss of a whole flight.
  static constexpr double kMaxCredit = 10;

  struct Packet {
    uint64_t sequence = 0;
    Bytes payload;
  };

  RingQueue<Packet> packets_;
  double credit_ = kMaxCredit;
};

}  // namespace vantage
