#include "transport/repetition_queue.h"

#include <utility>

namespace vantage {
namespace {

constexpr size_t kMaxPacketCount = 256;

}  // namespace

bool RepetitionQueue::AddPacket(Instant now, const OutgoingPayload& payload, size_t copy_count,
                                Duration gap) {
  if (copy_count == 0 || payload.writer.GetSize() == 0 || repetitions_.size() >= kMaxPacketCount) {
    return false;
  }
  PushGrowing(repetitions_, {now + gap, gap, CopyBytes(payload.writer.GetWritten()), copy_count,
                             payload.urgency});
  return true;
}

void RepetitionQueue::WriteCopy(Instant now, OutgoingPayload& payload) {
  Repetition repetition = std::move(repetitions_.front());
  repetitions_.pop_front();
  if (repetition.packet.size() <= payload.writer.GetRemainingSize()) {
    payload.writer.WriteBytes(repetition.packet);
    payload.urgency = repetition.urgency;
  }
  if (--repetition.remaining_count > 0) {
    repetition.due_time = now + repetition.gap;
    PushGrowing(repetitions_, std::move(repetition));
  }
  ShrinkIfSparse(repetitions_);
}

}  // namespace vantage
