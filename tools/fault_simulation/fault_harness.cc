#include "fault_simulation/fault_harness.h"

#include <array>

namespace vantage::testbed {
namespace {

// The longest delay between the end of a bulk stream and the start of the next.
constexpr Duration kClientPollInterval = 20ms;
// Covers the largest transfer, a script's idle period and two stall timeouts.
constexpr Duration kMaxDrainTime = 300s;
// Workloads number their streams from their node's index, so the last residue is free.
constexpr uint32_t kSequenceStride = checker::Workload::kMaxNodeCount;

Scenario ParseValidScenario(std::string_view text) {
  Result<Scenario> scenario = ParseScenario(text, "fault scenario");
  CheckInvariant(scenario.has_value(), scenario ? "" : scenario.error().message);
  return *std::move(scenario);
}

uint32_t GetMtu(Fault fault) {
  switch (fault) {
    case Fault::kDropLarge:
      return 576;
    case Fault::kDropLargeInbound:
      return 700;
    case Fault::kMinMtu:
      return 1100;
    default:
      return 1280;
  }
}

}  // namespace

std::string_view GetFaultName(Fault fault) {
  static constexpr std::array<std::string_view, 13> kNames = {
      "crash",          "crash_old_disk",     "pause",      "cut",
      "cut_inbound",    "cut_outbound",       "drop_large", "shrink_mtu",
      "change_address", "drop_large_inbound", "min_mtu",    "shutdown",
      "disable_relay"};
  return kNames[static_cast<size_t>(fault)];
}

FaultHarness::FaultHarness(std::string_view scenario_text, const Options& options)
    : scenario_(ParseValidScenario(scenario_text)),
      old_disks_(scenario_.nodes.size()),
      simulator_(scenario_, MakeSimulatorOptions(options)) {
  simulator_.RunUntil(0s);
}

SimulatorOptions FaultHarness::MakeSimulatorOptions(const Options& options) {
  SimulatorOptions simulator_options{.wakeup_latency = options.wakeup_latency,
                                     .packet_cost = options.packet_cost,
                                     .is_single_core = options.is_single_core};
  simulator_options.configure = [this, configure = options.configure](NodeIndex node,
                                                                      NodeConfig& config) {
    config.service_names = {std::string(ScriptedApplication::kService)};
    config.relay_enabled = !disabled_relays_.contains(node);
    config.service_stall_timeouts[std::string(IdleStreams::kService)] = IdleStreams::kStallTimeout;
    if (configure) {
      configure(node, config);
    }
    if (scenario_.nodes[node].is_office && !config.service_names.empty()) {
      history_.push_back({.node = node, .type = checker::EventType::kOffer});
    }
  };
  simulator_options.make_application = [this, shim = options.shim](const ProcessContext& context) {
    checker::Recorder recorder{
        .node = context.index,
        .get_time = [this] { return simulator_.GetNow(); },
        .add_event = [this](checker::Event event) { history_.push_back(std::move(event)); }};
    return std::make_unique<ScriptedApplication>(context, std::move(recorder), shim);
  };
  return simulator_options;
}

ScriptedApplication* FaultHarness::WakeApplication(NodeIndex node) {
  return simulator_.WakeNode(node) == nullptr
             ? nullptr
             : static_cast<ScriptedApplication*>(simulator_.FindApplication(node));
}

NodeId FaultHarness::GetDestinationId(NodeIndex destination) const {
  return destination == checker::kAnyNode ? GetNodeId(kAnycastName) : simulator_.GetId(destination);
}

uint64_t FaultHarness::OpenStream(NodeIndex source, NodeIndex destination, checker::Script script) {
  script.sequence = (++opened_count_ * kSequenceStride) - 1;
  WakeApplication(source)->OpenStream(script, destination, GetDestinationId(destination));
  return script.Encode();
}

void FaultHarness::AddWorkload(NodeIndex source, std::vector<NodeIndex> destinations,
                               const checker::WorkloadOptions& options) {
  clients_.push_back({source, std::move(destinations),
                      std::make_unique<checker::Workload>(options, source, scenario_.seed)});
  PollClient(clients_.back());
}

void FaultHarness::PollClient(Client& client) {
  const Duration now = simulator_.GetNow();
  ScriptedApplication* application =
      are_workloads_enabled_ ? WakeApplication(client.node) : nullptr;
  Duration next_time = now + (are_workloads_enabled_ ? kClientPollInterval : 500ms);
  if (application != nullptr) {
    while (const auto script = client.workload->Poll(now, application->GetOpenBulkCount())) {
      const NodeIndex destination =
          client.destinations[client.workload->GetRandom()() % client.destinations.size()];
      application->OpenStream(*script, destination, GetDestinationId(destination));
    }
    next_time = std::min(next_time, client.workload->GetNextArrival());
  }
  simulator_.Schedule(next_time, [this, &client] { PollClient(client); });
}

void FaultHarness::RecordFault(NodeIndex node, checker::EventType type, Duration duration) {
  history_.push_back({.time = simulator_.GetNow(),
                      .node = node,
                      .type = type,
                      .value = static_cast<uint64_t>(duration.count())});
}

void FaultHarness::InjectFault(NodeIndex node, Fault fault, Duration duration) {
  fault_log_ +=
      fmt::format("{:.3f}s {} {} (node {}) for {:.3f}s\n", ToSeconds(simulator_.GetNow()),
                  GetFaultName(fault), scenario_.nodes[node].name, node, ToSeconds(duration));
  EventSpec event{.nodes = {node}};
  EventSpec repair{.nodes = {node}};
  switch (fault) {
    case Fault::kCrashOldDisk:
      simulator_.GetDisk(node) = old_disks_[node];
      [[fallthrough]];
    case Fault::kCrash:
      RecordFault(node, checker::EventType::kCrash, duration + kReadyTime);
      event.action = EventAction::kKill;
      repair.action = EventAction::kRestart;
      break;
    case Fault::kPause:
      RecordFault(node, checker::EventType::kPause, duration);
      event.action = EventAction::kPause;
      repair.action = EventAction::kResume;
      break;
    case Fault::kCut:
    case Fault::kCutInbound:
    case Fault::kCutOutbound:
      RecordFault(node, checker::EventType::kCut, duration);
      event.action = EventAction::kIsolate;
      event.blocks_inbound = fault != Fault::kCutOutbound;
      event.blocks_outbound = fault != Fault::kCutInbound;
      repair.action = EventAction::kHeal;
      break;
    case Fault::kDropLarge:
    case Fault::kDropLargeInbound:
      RecordFault(node, checker::EventType::kCutLarge, duration);
      [[fallthrough]];
    case Fault::kShrinkMtu:
    case Fault::kMinMtu:
      event.action = repair.action = EventAction::kSetMtu;
      event.mtu = GetMtu(fault);
      event.blocks_outbound = fault != Fault::kDropLargeInbound;
      repair.mtu = scenario_.nodes[node].mtu;
      break;
    case Fault::kShutdown:
      ShutDown(node, duration);
      return;
    case Fault::kDisableRelay:
      DisableRelay(node, duration);
      return;
    case Fault::kChangeAddress:
      RecordFault(node, checker::EventType::kCut, 0s);
      simulator_.ChangeAddress(node);
      return;
  }
  simulator_.ApplyEvent(event);
  simulator_.Schedule(simulator_.GetNow() + duration,
                      [this, repair] { simulator_.ApplyEvent(repair); });
}

void FaultHarness::ShutDown(NodeIndex node, Duration duration) {
  simulator_.WakeNode(node)->StartDrain();
  simulator_.Schedule(simulator_.GetNow() + (kShutdownTime / 2), [this, node] {
    RecordFault(node, checker::EventType::kCrash, kShutdownTime / 2);
    simulator_.WakeNode(node)->StopServing();
  });
  simulator_.Schedule(simulator_.GetNow() + kShutdownTime, [this, node, duration] {
    simulator_.WakeNode(node)->PrepareExit();
    InjectFault(node, Fault::kCrash, duration);
  });
}

void FaultHarness::DisableRelay(NodeIndex node, Duration duration) {
  disabled_relays_.insert(node);
  simulator_.ReloadConfig(node);
  simulator_.Schedule(simulator_.GetNow() + duration, [this, node] {
    disabled_relays_.erase(node);
    simulator_.ReloadConfig(node);
  });
}

void FaultHarness::CutPath(NodeIndex first, NodeIndex second, Duration duration) {
  fault_log_ += fmt::format("{:.3f}s cut_path {}-{} for {:.3f}s\n", ToSeconds(simulator_.GetNow()),
                            first, second, ToSeconds(duration));
  const std::pair sites(scenario_.nodes[first].site, scenario_.nodes[second].site);
  EventSpec event{.action = EventAction::kSetPath, .site_pairs = {sites}, .loss = 1};
  simulator_.ApplyEvent(event);
  event.loss = scenario_.GetPath(sites.first, sites.second).loss;
  simulator_.Schedule(simulator_.GetNow() + duration,
                      [this, event] { simulator_.ApplyEvent(event); });
}

void FaultHarness::DeclareOverload(NodeIndex node) {
  RecordFault(node, checker::EventType::kOverload, 1000h);
}

void FaultHarness::DeclareNoRoute(NodeIndex node, Duration duration) {
  RecordFault(node, checker::EventType::kCut, duration);
}

void FaultHarness::DeclareNoReadyOffice(Duration duration) {
  for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
    if (!scenario_.nodes[node].is_office) {
      RecordFault(node, checker::EventType::kNoReadyOffice, duration);
    }
  }
}

std::optional<Route> FaultHarness::FindInteractiveRoute(NodeIndex source,
                                                        NodeIndex destination) const {
  for (const SessionMetrics& session : simulator_.FindNode(source)->ListSessions()) {
    const auto circuit =
        std::ranges::find(session.circuits, session.roles.interactive, &CircuitMetrics::number);
    if (session.is_opener && session.peer == simulator_.GetId(destination) &&
        circuit != session.circuits.end()) {
      return circuit->route;
    }
  }
  return std::nullopt;
}

void FaultHarness::SnapshotDisks() {
  for (NodeIndex node = 0; node < old_disks_.size(); ++node) {
    old_disks_[node] = simulator_.GetDisk(node);
  }
}

std::optional<NodeIndex> FaultHarness::FindBusyNode() {
  for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
    if (Node* process = simulator_.WakeNode(node)) {
      const StreamStatistics statistics = process->GetStreams().GetStatistics();
      if (statistics.stream_count > 0 ||
          (statistics.buffer_bytes > 0 && statistics.internal_stream_count == 0)) {
        return node;
      }
    } else if (const Node* paused = simulator_.FindNode(node);
               paused != nullptr && paused->GetStatus().stream_count > 0) {
      return node;
    }
  }
  return std::nullopt;
}

checker::Verdict FaultHarness::DrainAndCheck(const checker::Limits& limits) {
  SetWorkloadsEnabled(false);
  for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
    if (ScriptedApplication* application = WakeApplication(node)) {
      application->GetIdleStreams().ResetStreams();
    }
  }
  const Duration deadline = simulator_.GetNow() + kMaxDrainTime;
  while (FindBusyNode() && simulator_.GetNow() < deadline) {
    simulator_.RunFor(500ms);
  }
  checker::Verdict verdict = checker::CheckHistory(history_, limits);
  if (const std::optional<NodeIndex> node = FindBusyNode()) {
    verdict.violations.push_back(
        {.property = checker::Property::kTermination,
         .time = simulator_.GetNow(),
         .message = fmt::format("node={} still holds streams or buffers", *node)});
  }
  return verdict;
}

}  // namespace vantage::testbed
