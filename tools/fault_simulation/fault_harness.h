#pragma once

#include <list>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "checker/checker.h"
#include "checker/workload.h"
#include "fault_simulation/scripted_application.h"
#include "simulator/simulator.h"

namespace vantage::testbed {

enum class Fault : uint8_t {
  kCrash,
  // Restarts with the disk from the last SnapshotDisks(), or else an empty one.
  kCrashOldDisk,
  kPause,
  kCut,
  kCutInbound,
  kCutOutbound,
  // Drops every packet that is larger than 576 bytes.
  kDropLarge,
  // Lowers the MTU to 1,280 bytes, which leaves the route usable.
  kShrinkMtu,
  kChangeAddress,
  // Drops inbound packets that are larger than 700 bytes.
  kDropLargeInbound,
  // Lowers the MTU to 1,100 bytes, the least that is usable.
  kMinMtu,
  // Drains and stops as on SIGTERM, which takes kShutdownTime, before the outage begins.
  kShutdown,
  // Reloads the configuration with the relay disabled. The node's own streams are unaffected.
  kDisableRelay,
};
std::string_view GetFaultName(Fault fault);

// A simulated mesh whose nodes run ScriptedApplications, with its history. It records each fault
// against the node that it hits, so the caller must leave every pair of endpoints some route.
class FaultHarness {
 public:
  // A restarted node is due to be ready after this long.
  static constexpr Duration kReadyTime = 3s;

  static constexpr Duration kShutdownTime = 1s;

  struct Options {
    std::function<void(NodeIndex, NodeConfig&)> configure;
    ScriptedApplication::ConnectShim shim;
    // See SimulatorOptions.
    Duration packet_cost;
    bool is_single_core;
    Duration wakeup_latency;
  };

  // Runs the mesh until it has settled, which is time zero. Aborts on an invalid scenario.
  explicit FaultHarness(std::string_view scenario_text, const Options& options = {});

  Simulator& GetSimulator() { return simulator_; }
  NodeIndex GetIndex(std::string_view name) const { return scenario_.FindNode(name).value(); }
  // Returns null if the node is killed or paused.
  ScriptedApplication* WakeApplication(NodeIndex node);
  const checker::History& GetHistory() const { return history_; }
  // One line per fault, for diagnosis.
  const std::string& GetFaultLog() const { return fault_log_; }

  // A destination may be checker::kAnyNode.
  // Opens a stream now, and returns its ID. Assigns `script.sequence`. `source` must be running.
  uint64_t OpenStream(NodeIndex source, NodeIndex destination, checker::Script script);
  // Has `source` open streams to random `destinations` from now on.
  void AddWorkload(NodeIndex source, std::vector<NodeIndex> destinations,
                   const checker::WorkloadOptions& options);
  void SetWorkloadsEnabled(bool is_enabled) { are_workloads_enabled_ = is_enabled; }

  // Applies `fault` now and repairs it after `duration`.
  void InjectFault(NodeIndex node, Fault fault, Duration duration);
  // Drops every packet between the sites of the two nodes for `duration`.
  void CutPath(NodeIndex first, NodeIndex second, Duration duration);
  // Declares that `node` may refuse streams from now on.
  void DeclareOverload(NodeIndex node);
  // Declares that faults of other nodes leave `node` no route for `duration` from now.
  void DeclareNoRoute(NodeIndex node, Duration duration);
  // Declares that no office can be ready for `duration` from now.
  void DeclareNoReadyOffice(Duration duration);
  void SnapshotDisks();
  // Returns std::nullopt if `source` has opened no session to `destination`.
  std::optional<Route> FindInteractiveRoute(NodeIndex source, NodeIndex destination) const;

  // Stops the workloads, runs until every stream has had time to end, and checks the history. A
  // node that still holds a stream or a buffer afterwards violates kTermination.
  checker::Verdict DrainAndCheck(const checker::Limits& limits = {});

 private:
  struct Client {
    NodeIndex node;
    std::vector<NodeIndex> destinations;
    std::unique_ptr<checker::Workload> workload;
  };

  SimulatorOptions MakeSimulatorOptions(const Options& options);
  NodeId GetDestinationId(NodeIndex destination) const;
  void ShutDown(NodeIndex node, Duration duration);
  void DisableRelay(NodeIndex node, Duration duration);
  void PollClient(Client& client);
  void RecordFault(NodeIndex node, checker::EventType type, Duration duration);
  // Returns a node that holds a stream of an application, if any does.
  std::optional<NodeIndex> FindBusyNode();

  Scenario scenario_;
  checker::History history_;
  std::string fault_log_;
  std::list<Client> clients_;
  bool are_workloads_enabled_ = true;
  uint32_t opened_count_ = 0;
  std::set<NodeIndex> disabled_relays_;
  std::vector<DiskImage> old_disks_;
  // Last, because its applications write to the history until they are destroyed.
  Simulator simulator_;
};

}  // namespace vantage::testbed
