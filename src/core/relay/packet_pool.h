#pragma once

#include <array>
#include <boost/intrusive/slist.hpp>
#include <optional>

#include "base/datagram_sink.h"
#include "base/units.h"
#include "wire/link_packet.h"
#include "wire/priority.h"

namespace vantage {

struct RelayedPacket : boost::intrusive::slist_base_hook<> {
  // A long queue exceeds the CPU's cache. Unlike PrefetchObject(), this does not wait.
  void StartPrefetch() const {
    for (size_t offset = 0; offset < sizeof(*this); offset += 64) {
      __builtin_prefetch(reinterpret_cast<const char*>(this) + offset);
    }
  }

  Instant enqueue_time;
  // Accumulated before this node. Bulk priority only.
  std::optional<Duration> queue_delay;
  PayloadKind kind = PayloadKind::kCircuit;
  ReportUrgency urgency = ReportUrgency::kPrompt;
  bool is_batched = false;
  size_t size = 0;
  std::array<uint8_t, kMaxDatagramSize> bytes;
};

using RelayedPacketList =
    boost::intrusive::slist<RelayedPacket, boost::intrusive::cache_last<true>>;

// The packet buffers of a relay. It allocates only when more are in use than recently.
class PacketPool {
 public:
  PacketPool() = default;
  PacketPool(const PacketPool&) = delete;
  PacketPool& operator=(const PacketPool&) = delete;
  // Every packet must have been released.
  ~PacketPool() { FreePackets(free_packets_.size()); }

  // Returns null if the buffers are used up. Bulk leaves a reserve for the other priorities.
  RelayedPacket* AcquirePacket(Priority priority);
  void ReleasePacket(RelayedPacket& packet);
  // Frees half of the buffers that have not been needed since the last call.
  void Trim();
  size_t GetAllocatedCount() const { return used_count_ + free_packets_.size(); }

 private:
  void FreePackets(size_t count);

  RelayedPacketList free_packets_;
  size_t used_count_ = 0;
  size_t peak_used_count_ = 0;
};

}  // namespace vantage
