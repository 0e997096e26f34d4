#include "relay/packet_pool.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace vantage {
namespace {

// About 64 MB in all, of which the paced priorities may take 48 MB.
constexpr size_t kMaxPacketCount = 42'000;
constexpr size_t kMaxBulkPacketCount = 32'000;

}  // namespace

RelayedPacket* PacketPool::AcquirePacket(Priority priority) {
  if (used_count_ >= (IsPaced(priority) ? kMaxBulkPacketCount : kMaxPacketCount)) {
    return nullptr;
  }
  peak_used_count_ = std::max(peak_used_count_, ++used_count_);
  if (free_packets_.empty()) {
    return std::make_unique_for_overwrite<RelayedPacket>().release();
  }
  RelayedPacket* packet = &free_packets_.front();
  free_packets_.pop_front();
  if (!free_packets_.empty()) {
    free_packets_.front().StartPrefetch();
  }
  return packet;
}

// The buffer that was used last is the likeliest to be in the cache.
void PacketPool::ReleasePacket(RelayedPacket& packet) {
  --used_count_;
  free_packets_.push_front(packet);
}

void PacketPool::Trim() {
  FreePackets((GetAllocatedCount() - std::exchange(peak_used_count_, used_count_) + 1) / 2);
}

void PacketPool::FreePackets(size_t count) {
  for (; count > 0; --count) {
    free_packets_.pop_front_and_dispose(std::default_delete<RelayedPacket>());
  }
}

}  // namespace vantage
