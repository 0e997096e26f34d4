#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "network/metrics.h"
#include "simulator/cross_traffic.h"
#include "simulator/footprint.h"
#include "simulator/packet_tracer.h"
#include "simulator/simulator.h"
#include "simulator/workload_application.h"

namespace vantage::testbed {

// Runs a scenario's workload on a simulator of its own, and records the results.
class WorkloadRunner {
 public:
  // `scenario` must outlive the runner. `options.make_application` is replaced. `counts_bytes` is
  // as in PacketTracer.
  explicit WorkloadRunner(const Scenario& scenario, SimulatorOptions options = {},
                          bool counts_bytes = false);
  // `plan` is the result of PlanWorkload(`scenario`), which the shards of a parallel run share.
  WorkloadRunner(const Scenario& scenario, std::shared_ptr<const WorkloadPlan> plan,
                 SimulatorOptions options, bool counts_bytes);
  WorkloadRunner(const WorkloadRunner&) = delete;
  WorkloadRunner& operator=(const WorkloadRunner&) = delete;
  ~WorkloadRunner() = default;

  // Runs until the scenario's end, and then until every request has finished or kDrainTimeout has
  // passed. The simulator may have been advanced before.
  Metrics Run();

  Simulator& GetSimulator() { return simulator_; }
  const Simulator& GetSimulator() const { return simulator_; }
  const WorkloadPlan& GetPlan() const { return *plan_; }
  const RawResults& GetResults() const { return context_.results; }
  // Counts the requests and idle streams that have finished or failed.
  size_t GetResultCount() const { return GetResults().requests.size() + GetResults().idle.size(); }
  const PacketTracer& GetTracer() const { return tracer_; }
  const std::map<ErrorCode, ErrorSummary>& GetErrors() const { return context_.errors; }
  // Covers the nodes that run in this runner's simulator.
  Footprints CollectFootprints() const;

 private:
  using Action = void (WorkloadApplication::*)(uint32_t);

  SimulatorOptions AddApplications(SimulatorOptions options);
  // Runs `action` on the client's application, later if the process is paused, never if it is
  // killed.
  void RunAction(NodeIndex client, Action action, uint32_t index);
  void ScheduleAction(Duration time, NodeIndex client, Action action, uint32_t index);
  void ScheduleFetches();
  void SchedulePools();
  void ScheduleStreams();
  void ScheduleRequest(uint32_t index);
  void SampleCounters();

  const Scenario& scenario_;
  std::shared_ptr<const WorkloadPlan> plan_;
  Simulator simulator_;
  PacketTracer tracer_;
  WorkloadContext context_;
  std::deque<CubicFlow> cross_traffic_;
  std::vector<uint64_t> sampled_bytes_;                   // By node.
  std::map<NodeIndex, std::vector<Duration>> cpu_times_;  // Cumulative, at each second.
};

}  // namespace vantage::testbed
