#pragma once

#include <sys/types.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "emulator/shard.h"

namespace vantage::testbed {

struct EmulatorOptions {
  MachineOptions machine;
  Duration tick{};
  size_t thread_count = 0;  // As `shard_count` of PlanShards().
};

// Moves IP packets between the TUN devices of this machine's nodes, and the tunnel, on a thread per
// shard. Only one thread may call its methods. Failures throw std::exception.
class Emulator {
 public:
  // `scenario` must outlive the emulator. Its time zero is the time of construction at first.
  Emulator(const Scenario& scenario, EmulatorOptions options);
  Emulator(const Emulator&) = delete;
  Emulator& operator=(const Emulator&) = delete;
  ~Emulator();

  // Waits until this machine knows the reference clock; throws after `timeout`.
  void WaitUntilSynchronized(Duration timeout);
  // As the methods of Shard.
  void SetOrigin(Instant origin);
  void ApplyEvent(const EventSpec& event);

  const std::map<NodeIndex, NodeDevices>& GetDevices() const { return context_.devices; }
  std::vector<pid_t> ListThreadIds();
  std::map<NodeIndex, NodeCounters> ListCounters();
  // `busy_fraction` is that of the busiest thread.
  TimingStatistics CollectTiming();
  RawResults CollectResults();
  // The times from the end of the warm-up on at which any thread was late.
  std::vector<Stall> CollectStalls();
  // Packets that were lost although the model did not drop them.
  uint64_t CountUnintendedDrops();
  // Does nothing on a single machine.
  void InspectTunnel(const std::function<void(const Tunnel&)>& inspect);

 private:
  // Calls `task` on the thread of every shard at once, and waits for all.
  void RunOnShards(const std::function<void(Shard&)>& task);
  // Returns what `query` returns on the thread of each shard.
  template <typename Query>
  auto QueryShards(Query query);
  // Throws if `event` adds a bottleneck to a site whose nodes are in several shards.
  void CheckBottleneckSites(const EventSpec& event) const;

  MachineOptions machine_;
  ShardContext context_;
  std::deque<Shard> shards_;
  std::vector<std::jthread> threads_;
};

}  // namespace vantage::testbed
