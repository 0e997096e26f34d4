#include "emulator/packet_batcher.h"

#include <algorithm>
#include <utility>

#include "wire/byte_io.h"

namespace vantage::testbed {
namespace {

// Transit takes about 0.5 ms, and several when a host preempts a virtual core. It keeps this much
// of a packet's remaining delay, and half of the rest up to the maximum.
constexpr Duration kMinTransitAllowance = 8ms;
constexpr Duration kMaxTransitAllowance = 24ms;

}  // namespace

PacketBatcher::PacketBatcher(size_t host_count, BatchHandler send_batch)
    : send_batch_(std::move(send_batch)), batches_(host_count) {}

void PacketBatcher::AddRecord(size_t host_index, ByteView record, Instant due, Instant now) {
  Batch& batch = batches_[host_index];
  if (batch.records.size() + record.size() > kMaxBatchSize) {
    SendBatch(host_index);
  }
  ByteWriter(batch.records).WriteBytes(record);
  const Duration allowance = std::min((due - now + kMinTransitAllowance) / 2, kMaxTransitAllowance);
  batch.deadline = std::min(batch.deadline, due - allowance);
  next_deadline_ = std::min(next_deadline_, batch.deadline);
}

void PacketBatcher::SendDueBatches(Instant now) {
  if (now < next_deadline_) {
    return;
  }
  next_deadline_ = kDistantFuture;
  for (size_t host_index = 0; host_index < batches_.size(); ++host_index) {
    if (batches_[host_index].deadline <= now) {
      SendBatch(host_index);
    }
    next_deadline_ = std::min(next_deadline_, batches_[host_index].deadline);
  }
}

void PacketBatcher::SendBatch(size_t host_index) {
  Batch& batch = batches_[host_index];
  send_batch_(host_index, batch.records);
  batch.records.clear();
  batch.deadline = kDistantFuture;
}

}  // namespace vantage::testbed
