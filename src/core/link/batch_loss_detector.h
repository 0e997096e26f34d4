#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace vantage {

// Detects a path that drops a UDP GSO batch as one packet, as Linux netem does. Such a loss takes a
// whole flight, which only 100% redundancy could repair. Bursty loss on the wire differs in that it
// ignores the boundaries of batches.
class BatchLossDetector {
 public:
  // Call for each reported packet, in sequence order. Returns true when HasDetected() becomes true.
  bool AddPacket(Instant send_time, size_t size, bool is_lost);
  // Stays true, because the reaction removes the evidence.
  bool HasDetected() const { return score_ >= kDetectionScore; }

 private:
  static constexpr int kDetectionScore = 5;

  struct Batch {
    Instant send_time;
    // Zero after a shorter packet, which ends the batch.
    uint16_t segment_size = 0;
    uint16_t packet_count = 0;
    uint16_t lost_count = 0;
  };

  void ScoreBatch(bool is_next_packet_lost);

  Batch batch_;
  bool was_previous_batch_lossy_ = false;
  int score_ = 0;
};

}  // namespace vantage
