#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "wire/link_packet.h"

namespace vantage {

// Keeps a link's interactive packets until they are reported, so that the link can resend the lost
// ones after its own round trip instead of the route's. Used only with Tuning::hop_repair.
class HopRepair {
 public:
  void AddPacket(uint64_t sequence, ByteView payload) {
    if (payloads_.size() == kMaxPacketCount) {
      payloads_.erase(payloads_.begin());
    }
    payloads_.emplace(sequence, CopyBytes(payload));
  }

  // Returns the payloads that `report`, which ends with `last_sequence`, shows as lost.
  std::vector<Bytes> TakeLostPayloads(const DelayReport& report, uint64_t last_sequence) {
    const uint64_t first_sequence = last_sequence + 1 - report.offsets.size();
    std::vector<Bytes> lost_payloads;
    while (!payloads_.empty() && payloads_.begin()->first <= last_sequence) {
      auto packet = payloads_.extract(payloads_.begin());
      if (packet.key() >= first_sequence &&
          report.offsets[packet.key() - first_sequence] == DelayReport::kMissing) {
        lost_payloads.push_back(std::move(packet.mapped()));
      }
    }
    return lost_payloads;
  }

 private:
  static constexpr size_t kMaxPacketCount = 4096;

  std::map<uint64_t, Bytes> payloads_;
};

}  // namespace vantage
