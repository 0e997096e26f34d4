#pragma once

#include <array>
#include <memory>

#include "base/ring_queue.h"
#include "transport/repair_decoder.h"
#include "transport/repair_encoder.h"

namespace vantage {

// A circuit's erasure codes, one per lane, and the copies that it sends for other circuits.
class CircuitRedundancy {
 public:
  // `lane` is not kUrgent.
  RepairEncoder& GetEncoder(Lane lane) { return GetCode(lane).encoder; }
  bool HasRepair(Lane lane) const;
  // Packets of `lane` have been sent whose repair packets are not computed yet.
  bool HasOpenBlock(Lane lane) const;
  // Takes a packet that `received` already holds, and returns the packets that it recovers.
  std::vector<RepairDecoder::RecoveredPacket> RecoverPackets(
      Lane lane, uint64_t number, ByteView plaintext, const std::optional<RepairFrame>& repair,
      const ReceivedPackets& received);

  // For these three, `lane` is not paced. Returns false if the queue is full.
  bool AddCopy(Lane lane, ByteView stream_frames);
  bool HasCopy(Lane lane) const { return !copies_[GetIndex(lane)].empty(); }
  // Moves the first copy that fits `max_size` to `writer`. Returns false if there is none.
  bool WriteCopy(Lane lane, size_t max_size, ByteWriter& writer);

 private:
  struct Code {
    explicit Code(Lane lane) : encoder(lane) {}

    RepairEncoder encoder;
    RepairDecoder decoder;
  };

  Code& GetCode(Lane lane);

  // Each is allocated at its first use in either direction.
  std::array<std::unique_ptr<Code>, kLaneCount> codes_;
  // Received bulk packets below this number may be followed by repair packets.
  uint64_t coded_bulk_end_ = 0;
  std::array<RingQueue<Bytes>, 2> copies_;
};

}  // namespace vantage
