#include "transport/circuit_redundancy.h"

namespace vantage {
namespace {

constexpr size_t kMaxQueuedCopyCount = 256;

}  // namespace

CircuitRedundancy::Code& CircuitRedundancy::GetCode(Priority priority) {
  std::unique_ptr<Code>& code = codes_[GetIndex(priority)];
  if (!code) {
    code = std::make_unique<Code>(priority);
  }
  return *code;
}

bool CircuitRedundancy::HasRepair(Priority priority) const {
  const std::unique_ptr<Code>& code = codes_[GetIndex(priority)];
  return code && code->encoder.HasRepair();
}

bool CircuitRedundancy::HasOpenBlock(Priority priority) const {
  const std::unique_ptr<Code>& code = codes_[GetIndex(priority)];
  return code && code->encoder.GetOpenSourceCount() > 0;
}

std::vector<RepairDecoder::RecoveredPacket> CircuitRedundancy::RecoverPackets(
    Priority priority, uint64_t number, ByteView plaintext,
    const std::optional<RepairFrame>& repair, const ReceivedPackets& received) {
  if (repair) {
    // Outlasts the loss of all repair packets of two blocks.
    coded_bulk_end_ =
        priority == Priority::kBulk ? number + (4 * kMaxSourceCount) : coded_bulk_end_;
    return GetCode(priority).decoder.AddRepair(*repair, received);
  }
  if (IsErasureCoded(priority) || (priority == Priority::kBulk && number < coded_bulk_end_)) {
    return GetCode(priority).decoder.AddSource(number, plaintext, received);
  }
  return {};
}

bool CircuitRedundancy::AddCopy(Instant now, Priority priority, ByteView stream_frames) {
  RingQueue<Copy>& copies = copies_[GetIndex(priority)];
  if (copies.size() >= kMaxQueuedCopyCount) {
    return false;
  }
  PushGrowing(copies, Copy{now, CopyBytes(stream_frames)});
  return true;
}

bool CircuitRedundancy::WriteCopy(Priority priority, size_t max_size, ByteWriter& writer) {
  RingQueue<Copy>& copies = copies_[GetIndex(priority)];
  // The MTU may have shrunk. An empty packet would make the scheduler forget the waiting data.
  while (!copies.empty() && copies.front().stream_frames.size() > max_size) {
    copies.pop_front();
  }
  if (copies.empty()) {
    return false;
  }
  writer.WriteBytes(copies.front().stream_frames);
  copies.pop_front();
  ShrinkIfSparse(copies);
  return true;
}

Duration CircuitRedundancy::GetCopyWait(Instant now) const {
  const RingQueue<Copy>& copies = copies_[GetIndex(Priority::kInteractive)];
  return copies.empty() ? Duration() : now - copies.front().queue_time;
}

}  // namespace vantage
