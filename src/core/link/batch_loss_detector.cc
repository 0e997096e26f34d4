#include "link/batch_loss_detector.h"

#include <algorithm>

namespace vantage {
namespace {

constexpr int kPartialLossPenalty = 2;
// Overflow also drops parts of batches, and must delay the detection by only a few losses.
constexpr int kMinScore = -10;

}  // namespace

bool BatchLossDetector::AddPacket(Instant send_time, size_t size, bool is_lost) {
  if (HasDetected()) {
    return false;
  }
  if (send_time != batch_.send_time || size > batch_.segment_size) {
    ScoreBatch(is_lost);
    batch_ = {.send_time = send_time, .segment_size = static_cast<uint16_t>(size)};
  } else if (size < batch_.segment_size) {
    batch_.segment_size = 0;
  }
  ++batch_.packet_count;
  batch_.lost_count += is_lost ? 1 : 0;
  return HasDetected();
}

// A loss that extends to the adjacent batches may be an outage, and counts for nothing.
void BatchLossDetector::ScoreBatch(bool is_next_packet_lost) {
  if (batch_.lost_count > 0 && batch_.lost_count < batch_.packet_count) {
    score_ = std::max(kMinScore, score_ - kPartialLossPenalty);
  } else if (batch_.lost_count > 0 && !was_previous_batch_lossy_ && !is_next_packet_lost) {
    score_ += std::min(kDetectionScore, batch_.lost_count - 1);
  }
  was_previous_batch_lossy_ = batch_.lost_count > 0;
}

}  // namespace vantage
