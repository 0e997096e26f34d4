#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <stop_token>
#include <vector>

#include "emulator/mailbox.h"
#include "emulator/node_namespace.h"
#include "emulator/packet_capture.h"
#include "emulator/shard_plan.h"
#include "emulator/timing_histogram.h"
#include "emulator/tunnel.h"
#include "network/network_model.h"
#include "network/raw_results.h"

namespace vantage::testbed {

struct NodeDevices {
  explicit NodeDevices(uint32_t address) : node_namespace(address), capture(node_namespace) {}

  NodeNamespace node_namespace;
  PacketCapture capture;
};

// What all shards of a machine share. Only the mailboxes and the tunnel change while they run.
struct ShardContext {
  const Scenario& scenario;
  // A wake-up costs as much as ten packets (up to 60 us in a virtual machine), so a shard wakes at
  // most about once per tick.
  Duration tick{};
  ShardPlan plan;
  std::map<NodeIndex, NodeDevices> devices;
  std::vector<Mailbox> mailboxes;  // By shard.
  // Null on a single machine. Only the first shard uses it, also for the others' packets.
  std::unique_ptr<Tunnel> tunnel;
};

// From the end of the warm-up on.
struct TimingStatistics {
  TimingHistogram error;             // How late packets were delivered.
  TimingHistogram transit_lateness;  // The part of it with which they arrived from other machines.
  double busy_fraction = 0;          // Of the thread's time, in its busiest second.
};

// Moves the packets of some nodes between their devices through the network model, in real time. It
// runs a source's uplink and core path, and passes the packet to the destination's shard ahead of
// its time. Once Run() has started, only tasks in the shard's mailbox may call the other methods.
class Shard {
 public:
  // `context` must outlive the shard.
  Shard(ShardContext& context, uint32_t index, Instant origin);

  void Run(const std::stop_token& stop_token);

  // Restarts the model with the scenario's time zero at `origin`. Discards packets in flight,
  // faults and statistics.
  void SetOrigin(Instant origin);
  // Applies `event` now, whatever its `time`.
  void ApplyEvent(EventSpec event);

  uint32_t GetIndex() const { return index_; }
  std::map<NodeIndex, NodeCounters> ListCounters() const;
  const TimingStatistics& GetTiming() const { return timing_; }
  const std::vector<Stall>& GetStalls() const { return stalls_; }
  const RawResults& GetResults() const { return results_; }
  uint64_t GetFailedWriteCount() const { return failed_write_count_; }

 private:
  Duration ReadScenarioTime() const { return ReadMachineClock() - origin_; }
  Instant ComputeWakeTime() const;
  void RunIteration();
  // Makes each packet reach its destination's shard before it can be due over a path with `rtt`.
  void LimitPollInterval(Duration rtt);
  // Returns the packets that the nodes have sent, each with its `time` of transmission.
  std::vector<NetworkPacket> ReadFromNodes();
  // Takes a packet that has crossed the core, with a `time` from the epoch of the machine's clock.
  void RoutePacket(NetworkPacket packet);
  // Runs the model up to `time`, unless it is past that, and delivers the packets that leave it.
  void AdvanceModel(Duration time);
  void DeliverPacket(NetworkPacket& packet);
  // Records a stall if an iteration that was due at `due_time` ends too late at `now`. A packet
  // that arrives late from another machine is no stall of this one.
  void CheckLateness(Duration due_time, Duration now);
  void SampleStatistics();

  ShardContext& context_;
  const Scenario& scenario_;
  uint32_t index_;
  Tunnel* tunnel_;  // Null except in the first shard of one of several machines.
  Duration poll_interval_;
  std::vector<NodeIndex> nodes_;
  std::vector<const NodeDevices*> devices_;  // By node; null for those of other shards.
  Descriptor epoll_;                         // Watches the captures; a token is a node index.
  Mailbox::Contents input_;
  std::vector<std::vector<NetworkPacket>> outputs_;  // By shard.
  Instant origin_;
  std::unique_ptr<NetworkModel> model_;
  Duration model_time_{};

  TimingStatistics timing_;
  std::vector<Stall> stalls_;
  uint64_t failed_write_count_ = 0;
  RawResults results_;
  Duration next_sample_time_{};
  Duration busy_time_{};                       // Since the last sample.
  std::vector<uint64_t> sampled_byte_counts_;  // By node.
};

}  // namespace vantage::testbed
