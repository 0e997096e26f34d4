#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "network/scenario.h"

namespace vantage::testbed {

// The X25519 operations that this thread has run. Only fast_crypto counts them.
inline uint64_t& GetKeyOperationCount() {
  static thread_local uint64_t count = 0;
  return count;
}

// The time that one process's event loop spends on packets and handshakes.
class CpuModel {
 public:
  // `packet_cost` is the time per datagram sent or received. Zero disables the model.
  explicit CpuModel(Duration packet_cost) : packet_cost_(packet_cost) {}

  bool IsEnabled() const { return packet_cost_ > 0s; }
  void AddPacket() { ++pending_cost_; }
  // These two are charged only on shared cores, where other processes have evicted the caches.
  void AddWakeup() { pending_cost_ += kWakeupCost; }
  void AddGsoBatch() { pending_cost_ += kGsoBatchCost; }
  // Runs `work` at `now`, and charges the packets and key operations that it adds.
  template <typename Work>
  void RunWork(Duration now, Work work) {
    const uint64_t operation_count = GetKeyOperationCount();
    work();
    pending_cost_ += kKeyOperationCost * (GetKeyOperationCount() - operation_count);
    const Duration cost = GetPendingCost();
    pending_cost_ = 0;
    idle_time_ = std::max(idle_time_, now) + cost;
    total_cost_ += cost;
  }
  // Runs `work` within RunWork(), and charges only the event loop's part unless `is_single_core`.
  template <typename Work>
  void RunBackgroundWork(const Work& work, bool is_single_core) {
    const uint64_t operation_count = GetKeyOperationCount();
    work();
    if (!is_single_core) {
      GetKeyOperationCount() = operation_count;
    }
    pending_cost_ += kBackgroundWorkCost;
  }

  // Between the handshakes of a thread that gets half of the core. A link's and a session's have
  // seven operations together.
  Duration GetSingleCoreTaskInterval() const {
    return packet_cost_ * static_cast<int64_t>(7 * kKeyOperationCost);
  }
  // Within RunWork(): the time that its packets have taken so far.
  Duration GetPendingCost() const { return packet_cost_ * static_cast<int64_t>(pending_cost_); }
  // When the work so far ends.
  Duration GetIdleTime() const { return idle_time_; }
  Duration GetTotalCost() const { return total_cost_; }

 private:
  // In packets. A handshake has five operations, and took 350 us where a packet took 10 us.
  static constexpr uint64_t kKeyOperationCost = 7;
  // In packets: passing a handshake to a thread, and creating its link or session.
  static constexpr uint64_t kBackgroundWorkCost = 4;
  // In packets: a turn of the event loop, and the kernel's work for one message.
  static constexpr uint64_t kWakeupCost = 12;
  static constexpr uint64_t kGsoBatchCost = 3;

  Duration packet_cost_;
  uint64_t pending_cost_ = 0;  // In packets.
  Duration idle_time_ = -kNever;
  Duration total_cost_{};
};

}  // namespace vantage::testbed
