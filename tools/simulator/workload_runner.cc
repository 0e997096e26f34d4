#include "simulator/workload_runner.h"

#include <set>
#include <tuple>
#include <utility>

#include "membership/member_store.h"

namespace vantage::testbed {
namespace {

constexpr Duration kPausedRetryInterval = 100ms;

}  // namespace

WorkloadRunner::WorkloadRunner(const Scenario& scenario, SimulatorOptions options,
                               bool counts_bytes)
    : WorkloadRunner(scenario, std::make_shared<WorkloadPlan>(PlanWorkload(scenario)),
                     std::move(options), counts_bytes) {}

WorkloadRunner::WorkloadRunner(const Scenario& scenario, std::shared_ptr<const WorkloadPlan> plan,
                               SimulatorOptions options, bool counts_bytes)
    : scenario_(scenario),
      plan_(std::move(plan)),
      simulator_(scenario, AddApplications(std::move(options))),
      tracer_(simulator_, plan_->requests.size(), counts_bytes),
      context_{.simulator = simulator_, .plan = *plan_, .tracer = tracer_} {
  ScheduleFetches();
  SchedulePools();
  ScheduleStreams();
  ScheduleRequest(0);
  simulator_.Schedule(0s, [this] { SampleCounters(); });
}

SimulatorOptions WorkloadRunner::AddApplications(SimulatorOptions options) {
  std::vector<bool> is_server(scenario_.nodes.size());
  for (const PlannedRequest& request : plan_->requests) {
    is_server[request.server] = true;
  }
  for (const auto* streams : {&plan_->bulk, &plan_->idle}) {
    for (const PlannedStream& stream : *streams) {
      is_server[stream.server] = true;
    }
  }
  std::vector<NodeIndex> anycast_servers;
  for (const InteractiveSpec& spec : scenario_.interactive) {
    if (spec.traffic.is_anycast) {
      anycast_servers = spec.traffic.servers;
    }
  }
  options.configure = [is_server, anycast_servers, configure = std::move(options.configure)](
                          NodeIndex node, NodeConfig& config) {
    if (is_server[node]) {
      config.service_names.assign(kServiceNames.begin(), kServiceNames.end());
    }
    if (std::ranges::count(anycast_servers, node) > 0) {
      config.service_names.insert(config.service_names.end(), kAnycastServiceNames.begin(),
                                  kAnycastServiceNames.end());
    }
    if (configure) {
      configure(node, config);
    }
  };
  options.make_application = [this](const ProcessContext& process) {
    return std::make_unique<WorkloadApplication>(context_, process);
  };
  return options;
}

void WorkloadRunner::RunAction(NodeIndex client, Action action, uint32_t index) {
  if (simulator_.WakeNode(client) != nullptr) {
    (dynamic_cast<WorkloadApplication&>(*simulator_.FindApplication(client)).*action)(index);
  } else if (simulator_.FindNode(client) != nullptr) {
    ScheduleAction(simulator_.GetNow() + kPausedRetryInterval, client, action, index);
  }
}

void WorkloadRunner::ScheduleAction(Duration time, NodeIndex client, Action action,
                                    uint32_t index) {
  if (simulator_.IsLocal(client)) {
    simulator_.Schedule(time, [this, client, action, index] { RunAction(client, action, index); });
  }
}

void WorkloadRunner::ScheduleFetches() {
  if (!scenario_.release) {
    return;
  }
  context_.release_layout.emplace(scenario_);
  for (const FetchSpec& fetch : scenario_.release->fetches) {
    for (const NodeIndex node : fetch.nodes) {
      ScheduleAction(fetch.start, node, &WorkloadApplication::StartFetch, 0);
    }
  }
}

void WorkloadRunner::SchedulePools() {
  std::set<std::tuple<uint32_t, NodeIndex, NodeIndex>> pools;
  for (uint32_t index = 0; index < plan_->requests.size(); ++index) {
    const PlannedRequest& request = plan_->requests[index];
    const InteractiveSpec& spec = scenario_.interactive[request.spec_index];
    if (spec.is_persistent && simulator_.IsLocal(request.client) &&
        pools.emplace(request.spec_index, request.client, request.server).second) {
      ScheduleAction(FromSeconds(spec.traffic.start_s.low), request.client,
                     &WorkloadApplication::FillPool, index);
    }
  }
}

void WorkloadRunner::ScheduleStreams() {
  for (uint32_t index = 0; index < plan_->bulk.size(); ++index) {
    const PlannedStream& stream = plan_->bulk[index];
    if (const BulkSpec& spec = scenario_.bulk[stream.spec_index]; !spec.is_overlay) {
      cross_traffic_.emplace_back(simulator_, index, stream, spec.is_push,
                                  [this, index](size_t byte_count) {
                                    context_.results.bulk[index].RecordDelivery(
                                        simulator_.GetNow(), byte_count, scenario_.warmup);
                                  });
      continue;
    }
    ScheduleAction(stream.start, stream.client, &WorkloadApplication::StartBulk, index);
    ScheduleAction(stream.stop, stream.client, &WorkloadApplication::StopBulk, index);
  }
  for (uint32_t index = 0; index < plan_->idle.size(); ++index) {
    const PlannedStream& stream = plan_->idle[index];
    ScheduleAction(stream.start, stream.client, &WorkloadApplication::OpenIdle, index);
    ScheduleAction(stream.stop, stream.client, &WorkloadApplication::FinishIdle, index);
  }
}

void WorkloadRunner::ScheduleRequest(uint32_t index) {
  while (index < plan_->requests.size() && !simulator_.IsLocal(plan_->requests[index].client)) {
    ++index;
  }
  if (index < plan_->requests.size()) {
    simulator_.Schedule(plan_->requests[index].start, [this, index] {
      RunAction(plan_->requests[index].client, &WorkloadApplication::StartRequest, index);
      ScheduleRequest(index + 1);
    });
  }
}

void WorkloadRunner::SampleCounters() {
  const bool is_first = sampled_bytes_.empty();
  sampled_bytes_.resize(scenario_.nodes.size());
  for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
    if (!simulator_.IsLocal(node)) {
      continue;
    }
    cpu_times_[node].push_back(simulator_.GetCpuTime(node));
    const uint64_t total = simulator_.GetNetwork().GetCounters(node).uplink.byte_count;
    const uint64_t previous = std::exchange(sampled_bytes_[node], total);
    if (!is_first) {
      context_.results.sent_bytes[node].push_back(total - previous);
    }
  }
  simulator_.Schedule(simulator_.GetNow() + 1s, [this] { SampleCounters(); });
}

Footprints WorkloadRunner::CollectFootprints() const {
  Footprints footprints;
  for (const auto& [index, cpu_times] : cpu_times_) {
    if (const Node* node = simulator_.FindNode(index)) {
      footprints[index] = {.record_count = node->GetMembers().GetRecords().size(),
                           .neighbor_count = node->GetNeighbors().ListNeighbors().size(),
                           .session_count = node->ListSessions().size(),
                           .member_count = node->GetStatus().member_count,
                           .cpu_times = cpu_times};
    }
  }
  return footprints;
}

Metrics WorkloadRunner::Run() {
  RawResults& results = context_.results;
  while (scenario_.release && simulator_.GetNow() < scenario_.duration) {
    simulator_.RunFor(1s);
    results.event_nodes = simulator_.GetEventNodes();
    if (HasReleaseEnded(scenario_, results, simulator_.GetNow())) {
      break;
    }
  }
  if (!scenario_.release) {
    simulator_.RunUntil(scenario_.duration);
    simulator_.RunUntil(
        [&] { return GetResultCount() >= plan_->requests.size() + plan_->idle.size(); },
        kDrainTimeout);
  }
  for (RequestResult& result : results.requests) {
    const RequestTrace& trace = tracer_.GetRequests().at(result.index);
    result.lost_packet = trace.request.lost_count + trace.response.lost_count > 0;
  }
  results.tracks_packet_loss = true;
  results.event_nodes = simulator_.GetEventNodes();
  return ComputeMetrics(scenario_, *plan_, results);
}

}  // namespace vantage::testbed
