#pragma once

#include <array>
#include <memory>

#include "base/ring_queue.h"
#include "transport/repair_decoder.h"
#include "transport/repair_encoder.h"

namespace vantage {

// A circuit's erasure codes, one per priority, and the copies that it sends for other circuits.
class CircuitRedundancy {
 public:
  // `priority` is not kUrgent.
  RepairEncoder& GetEncoder(Priority priority) { return GetCode(priority).encoder; }
  bool HasRepair(Priority priority) const;
  // Packets of `priority` have been sent whose repair packets are not computed yet.
  bool HasOpenBlock(Priority priority) const;
  // Takes a packet that `received` already holds, and returns the packets that it recovers.
  std::vector<RepairDecoder::RecoveredPacket> RecoverPackets(
      Priority priority, uint64_t number, ByteView plaintext,
      const std::optional<RepairFrame>& repair, const ReceivedPackets& received);

  // For these three, `priority` is not paced. Returns false if the queue is full.
  bool AddCopy(Instant now, Priority priority, ByteView stream_frames);
  bool HasCopy(Priority priority) const { return !copies_[GetIndex(priority)].empty(); }
  // Moves the first copy that fits `max_size` to `writer`. Returns false if there is none.
  bool WriteCopy(Priority priority, size_t max_size, ByteWriter& writer);
  // How long the oldest interactive copy has been queued, or zero.
  Duration GetCopyWait(Instant now) const;

 private:
  struct Copy {
    Instant queue_time;
    Bytes stream_frames;
  };

  struct Code {
    explicit Code(Priority priority) : encoder(priority) {}

    RepairEncoder encoder;
    RepairDecoder decoder;
  };

  Code& GetCode(Priority priority);

  // Each is allocated at its first use in either direction.
  std::array<std::unique_ptr<Code>, kPriorityCount> codes_;
  // Received bulk packets below this number may be followed by repair packets.
  uint64_t coded_bulk_end_ = 0;
  std::array<RingQueue<Copy>, 2> copies_;
};

}  // namespace vantage
