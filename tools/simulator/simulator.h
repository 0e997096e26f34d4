#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <queue>
#include <string>
#include <utility>
#include <vector>

#include "base/memory_state_store.h"
#include "base/node_id.h"
#include "membership/test_authority.h"
#include "network/event_schedule.h"
#include "network/network_model.h"
#include "network/scenario.h"
#include "node/node.h"
#include "simulator/nat.h"
#include "simulator/shared_cores.h"
#include "simulator/stall_model.h"

namespace vantage::testbed {

// The part of a simulated process beside its Node. It is created after the node, and destroyed just
// before it when the process is killed; nothing that it does in its destructor reaches the network.
class Application {
 public:
  virtual ~Application() = default;
};

struct ProcessContext {
  NodeIndex index;
  Node& node;
  // The node's own clock. A Timer on it stops while the process is paused.
  Runtime& runtime;
};

// Sees every packet. `packet.data` is the UDP payload, and is empty for cross traffic.
class PacketObserver {
 public:
  virtual ~PacketObserver() = default;
  // A node has written the packet. With a CPU model, it may write others before this one is sent.
  virtual void HandleWritten(const NetworkPacket& /*packet*/) {}
  virtual void HandleSent(const NetworkPacket& /*packet*/) {}
  virtual void HandleDropped(const NetworkPacket& /*packet*/, DropReason /*reason*/) {}
  // The packet reached its destination's machine, whether or not a process runs there.
  virtual void HandleDelivered(const NetworkPacket& /*packet*/) {}
};

inline constexpr Duration kDefaultStartSpread = 100ms;

struct SimulatorOptions {
  Tuning tuning;
  double max_drift_ppm = 100;
  // The mean of an exponentially distributed delay between a timer or datagram and its handling.
  Duration wakeup_latency{};
  // The median of a heavy-tailed delay before the network delivers what is due, as on an emulator
  // whose host is busy. The 99th percentile is 20 times as long.
  Duration network_timing_error{};
  // Each process stalls independently. Its datagrams still get their true arrival times.
  StallSpec process_stalls;
  // The network accepts and delivers no packet, as a stalled emulator does.
  StallSpec network_stalls;
  // The CPU time of each datagram that a process sends or receives; see CpuModel.
  Duration packet_cost{};
  // Handshake threads take their time from the event loop's core.
  bool is_single_core = false;
  // If not zero, all processes share this many cores. Wake-ups and GSO batches then cost CPU time
  // too, and bulk is read late, as in the daemon. Needs `packet_cost`, and excludes `shard_nodes`.
  size_t shared_core_count = 0;
  // Processes start at random times within this interval, from -Scenario::settle. Offices start
  // within kDefaultStartSpread at most.
  Duration start_spread = kDefaultStartSpread;
  // If not empty, this simulator is one shard of a parallel run. It runs only the marked nodes, and
  // its owner applies the scenario's events and moves packets between the shards. The methods that
  // access or change one process then accept only those nodes.
  std::vector<bool> shard_nodes;
  // Adjusts a node's configuration before each start.
  std::function<void(NodeIndex, NodeConfig&)> configure;
  // Replaces the identity from GetAuthority(), once per node.
  std::function<void(NodeIndex, Identity&)> adjust_identity;
  // Called at each start. May return null.
  std::function<std::unique_ptr<Application>(const ProcessContext&)> make_application;
};

// Runs a production Node for each node of a scenario, on its network and through its events, in
// virtual time. A run depends only on the scenario, the options and the calls made. Time starts at
// -Scenario::settle. Each node's seeds are up to three offices. The scenario's workload is not run
// here: see WorkloadRunner.
//
// Call the methods that change a process from outside the run or from a Schedule() callback, never
// from a node's own callback.
class Simulator {
 public:
  // Returns false to discard the packet.
  using PacketFilter = std::function<bool(const NetworkPacket&)>;

  // `scenario` must outlive the simulator.
  explicit Simulator(const Scenario& scenario, SimulatorOptions options = {});
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  Duration GetNow() const { return now_; }
  void RunUntil(Duration time);
  void RunFor(Duration duration) { RunUntil(now_ + duration); }
  // Checks `condition` after every step. Returns false if `timeout` passed first.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);
  // Callbacks of equal time run in the order scheduled.
  void Schedule(Duration time, std::function<void()> callback);

  // Returns the node with its clock set, and has it polled before time advances. Use it for every
  // call into a node from outside its own callbacks. Returns null if it is killed or paused.
  Node* WakeNode(NodeIndex node);
  // For reading state. Returns null if the node is killed.
  const Node* FindNode(NodeIndex node) const;
  Application* FindApplication(NodeIndex node) const;
  NodeId GetId(NodeIndex node) const { return ids_[node]; }
  // The address outside any NAT.
  SocketAddress GetAddress(NodeIndex node) const;
  // The CPU time that the node has used. Zero without SimulatorOptions::packet_cost.
  Duration GetCpuTime(NodeIndex node) const;

  // Each is a no-op if the process is already in the resulting state.
  void Kill(NodeIndex node);
  void Pause(NodeIndex node);
  void Resume(NodeIndex node);
  // Kills the process if it runs, and starts a new one on the current disk.
  void Restart(NodeIndex node);
  // Copy it to take a snapshot; assign to it before Restart() to restore one.
  DiskImage& GetDisk(NodeIndex node);
  // Moves the machine to a new public IP address without telling the process. Other nodes' seeds
  // follow, as names in DNS would.
  void ChangeAddress(NodeIndex node);
  // Exchanges the public IP addresses of two homes in the same way.
  void SwapAddresses(NodeIndex first, NodeIndex second);
  // Applies the result of SimulatorOptions::configure to the running process.
  void ReloadConfig(NodeIndex node);
  void StepWallClock(NodeIndex node, std::chrono::seconds step);
  // Applies any action to `event.nodes` now.
  void ApplyEvent(EventSpec event);

  // `observer` must outlive the run.
  void AddObserver(PacketObserver& observer) { observers_.push_back(&observer); }
  // Runs just before each delivery. With InjectPacket() it can delay, alter or replay packets.
  void SetPacketFilter(PacketFilter filter) { filter_ = std::move(filter); }
  // Returns a datagram between the nodes' current addresses.
  NetworkPacket MakePacket(NodeIndex source, NodeIndex destination, Bytes data) const;
  // Delivers `packet` at `time`, bypassing the network and the filter. Its tag holds its addresses.
  void InjectPacket(Duration time, NetworkPacket packet);
  // Sends a packet without data, which only observers see.
  void SendCrossTraffic(NetworkPacket packet) { network_.Send(std::move(packet), now_); }

  bool IsShard() const { return !options_.shard_nodes.empty(); }
  bool IsLocal(NodeIndex node) const { return !IsShard() || options_.shard_nodes[node]; }
  // Returns the packets that have left for other shards, each due there at its `time`.
  std::vector<NetworkPacket> TakeExportedPackets() { return std::exchange(exported_packets_, {}); }
  void ImportPacket(NetworkPacket packet) { network_.Receive(std::move(packet)); }

  const Scenario& GetScenario() const { return scenario_; }
  const NetworkModel& GetNetwork() const { return network_; }
  TestAuthority& GetAuthority() { return authority_; }
  // The nodes that the scenario's events have hit so far, as in RawResults.
  const std::map<uint32_t, std::vector<NodeIndex>>& GetEventNodes() const { return event_nodes_; }

 private:
  class Machine;
  using Wakeup = std::pair<Duration, NodeIndex>;

  UdpEndpoint GetPublicEndpoint(NodeIndex node) const;
  // Returns the node whose public address is `ip`.
  std::optional<NodeIndex> FindOwner(uint32_t ip) const;
  NodeConfig MakeConfig(NodeIndex node) const;
  void PollEvents();
  // Runs the next step that is due by `limit`. Returns false, having advanced to it, if none is.
  bool RunStep(Duration limit);
  void Transmit(NetworkPacket packet);
  void Deliver(NetworkPacket packet);

  const Scenario& scenario_;
  SimulatorOptions options_;
  Duration now_;
  NetworkModel network_;
  EventSchedule events_;
  std::map<uint32_t, std::vector<NodeIndex>> event_nodes_;
  TestAuthority authority_;
  std::shared_ptr<VerificationCache> verification_cache_;
  std::vector<NodeIndex> offices_;
  std::vector<NodeId> ids_;
  std::vector<uint8_t> address_generations_;
  // By node, the index whose address it has; and the inverse.
  std::vector<NodeIndex> address_indexes_;
  std::vector<NodeIndex> address_owners_;
  std::multimap<Duration, std::function<void()>> callbacks_;
  // The network delivers nothing before this time.
  Duration network_resume_time_ = -kNever;
  FastRandom timing_error_random_{1, 0};
  StallModel network_stalls_{options_.network_stalls, {scenario_.seed, 12ULL << 56}, now_};
  std::priority_queue<Wakeup, std::vector<Wakeup>, std::greater<>> wakeups_;
  SharedCores shared_cores_{options_.shared_core_count};
  Bytes send_buffer_ = Bytes(kMaxDatagramSize);
  std::vector<Bytes> free_buffers_;
  std::vector<NetworkPacket> exported_packets_;
  std::vector<PacketObserver*> observers_;
  PacketFilter filter_;
  // Null for the nodes of other shards.
  std::vector<std::unique_ptr<Machine>> machines_;
};

}  // namespace vantage::testbed
