#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace vantage::testbed {

// Joins the packets that go to one machine into large datagrams. A virtual network costs tens of
// microseconds per datagram, whatever its size, and queues for 100 ms once that fills a core. A
// packet is held for a part of its modelled delay, so batching does not delay its delivery.
class PacketBatcher {
 public:
  // Below the UDP limit, with room for the headers of a virtual network.
  static constexpr size_t kMaxBatchSize = 58'000;

  using BatchHandler = std::function<void(size_t host_index, ByteView batch)>;

  PacketBatcher(size_t host_count, BatchHandler send_batch);

  // Appends `record`, which must be at its destination by `due`, to the host's batch.
  void AddRecord(size_t host_index, ByteView record, Instant due, Instant now);
  void SendDueBatches(Instant now);
  // Returns when to call SendDueBatches() next.
  Instant GetNextDeadline() const { return next_deadline_; }

 private:
  struct Batch {
    Bytes records;
    Instant deadline = kDistantFuture;
  };

  void SendBatch(size_t host_index);

  BatchHandler send_batch_;
  std::vector<Batch> batches_;
  Instant next_deadline_ = kDistantFuture;
};

}  // namespace vantage::testbed
