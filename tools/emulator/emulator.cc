#include "emulator/emulator.h"

#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <stdexcept>
#include <type_traits>

#include "emulator/ip_packet.h"

namespace vantage::testbed {
namespace {

constexpr Duration kSynchronizationPollInterval = 10ms;

size_t CountCores() {
  cpu_set_t cores;
  CheckSystemCall(sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  return static_cast<size_t>(CPU_COUNT(&cores));
}

std::vector<bool> FindLocalNodes(const Scenario& scenario, const MachineOptions& machine) {
  std::vector<bool> is_local(scenario.nodes.size(), true);
  if (machine.hosts.size() <= 1) {
    return is_local;
  }
  if (machine.placement.size() != scenario.nodes.size() ||
      std::ranges::max(machine.placement) >= machine.hosts.size()) {
    throw std::runtime_error(fmt::format("placement must give each of {} nodes an index below {}",
                                         scenario.nodes.size(), machine.hosts.size()));
  }
  for (NodeIndex node = 0; node < is_local.size(); ++node) {
    is_local[node] = machine.placement[node] == machine.host_index;
  }
  return is_local;
}

}  // namespace

Emulator::Emulator(const Scenario& scenario, EmulatorOptions options)
    : machine_(std::move(options.machine)),
      context_{.scenario = scenario,
               .tick = options.tick,
               .plan = PlanShards(scenario, FindLocalNodes(scenario, machine_),
                                  options.thread_count, CountCores())} {
  context_.mailboxes = std::vector<Mailbox>(context_.plan.shard_count);
  if (machine_.hosts.size() > 1) {
    context_.tunnel = std::make_unique<Tunnel>(scenario, machine_);
  }
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (context_.plan.node_shards[node]) {
      context_.devices.emplace(node, GetNodeAddress(node));
    }
  }
  const Instant origin = ReadMachineClock();
  for (uint32_t index = 0; index < context_.plan.shard_count; ++index) {
    threads_.emplace_back(
        std::bind_front(&Shard::Run, &shards_.emplace_back(context_, index, origin)));
  }
}

Emulator::~Emulator() {
  threads_.clear();
  // Closing a TUN device waits about 60 ms for RCU grace periods, which concurrent closes share.
  while (!context_.devices.empty()) {
    threads_.emplace_back(
        [entry = context_.devices.extract(context_.devices.begin())]() mutable { entry = {}; });
  }
}

void Emulator::RunOnShards(const std::function<void(Shard&)>& task) {
  std::vector<std::future<void>> results;
  results.reserve(shards_.size());
  for (Shard& shard : shards_) {
    results.push_back(context_.mailboxes[shard.GetIndex()].PostTask(
        std::packaged_task<void()>([&] { task(shard); })));
  }
  // No exception may end this call while another shard still uses `task`.
  std::ranges::for_each(results, &std::future<void>::wait);
  std::ranges::for_each(results, &std::future<void>::get);
}

template <typename Query>
auto Emulator::QueryShards(Query query) {
  std::vector<std::decay_t<std::invoke_result_t<Query, Shard&>>> results(shards_.size());
  RunOnShards([&](Shard& shard) { results[shard.GetIndex()] = std::invoke(query, shard); });
  return results;
}

void Emulator::InspectTunnel(const std::function<void(const Tunnel&)>& inspect) {
  if (context_.tunnel) {
    context_.mailboxes[0]
        .PostTask(std::packaged_task<void()>([&] { inspect(*context_.tunnel); }))
        .get();
  }
}

void Emulator::WaitUntilSynchronized(Duration timeout) {
  const Instant deadline = ReadMachineClock() + timeout;
  for (bool is_synchronized = !context_.tunnel; !is_synchronized;) {
    if (ReadMachineClock() > deadline) {
      throw std::runtime_error(fmt::format("no clock reply from {} on UDP port {} within {} s",
                                           machine_.hosts.back(), machine_.port,
                                           ToSeconds(timeout)));
    }
    std::this_thread::sleep_for(kSynchronizationPollInterval);
    InspectTunnel([&](const Tunnel& tunnel) { is_synchronized = tunnel.IsSynchronized(); });
  }
}

void Emulator::SetOrigin(Instant origin) {
  RunOnShards([&](Shard& shard) { shard.SetOrigin(origin); });
}

void Emulator::CheckBottleneckSites(const EventSpec& event) const {
  const Scenario& scenario = context_.scenario;
  std::vector<std::set<std::optional<uint32_t>>> site_shards(scenario.sites.size());
  for (const auto& [node, devices] : context_.devices) {
    site_shards[scenario.nodes[node].site].insert(context_.plan.node_shards[node]);
  }
  for (const auto& [first, second] : event.site_pairs) {
    for (const SiteIndex site : {first, second}) {
      if (site_shards[site].size() > 1) {
        throw std::runtime_error(fmt::format(
            "site {} spans {} threads, so its paths cannot get a bottleneck: list the event in "
            "the scenario, or use --threads=1",
            scenario.sites[site], site_shards[site].size()));
      }
    }
  }
}

void Emulator::ApplyEvent(const EventSpec& event) {
  if (event.AddsBottleneck()) {
    CheckBottleneckSites(event);
  }
  RunOnShards([&](Shard& shard) { shard.ApplyEvent(event); });
}

std::vector<pid_t> Emulator::ListThreadIds() {
  return QueryShards([](const Shard&) { return gettid(); });
}

std::map<NodeIndex, NodeCounters> Emulator::ListCounters() {
  std::map<NodeIndex, NodeCounters> counters;
  for (auto& shard_counters : QueryShards(&Shard::ListCounters)) {
    counters.merge(shard_counters);
  }
  return counters;
}

TimingStatistics Emulator::CollectTiming() {
  TimingStatistics total;
  for (const TimingStatistics& timing : QueryShards(&Shard::GetTiming)) {
    total.error.Merge(timing.error);
    total.transit_lateness.Merge(timing.transit_lateness);
    total.busy_fraction = std::max(total.busy_fraction, timing.busy_fraction);
  }
  return total;
}

std::vector<Stall> Emulator::CollectStalls() {
  std::vector<Stall> stalls;
  for (const std::vector<Stall>& shard_stalls : QueryShards(&Shard::GetStalls)) {
    stalls.insert(stalls.end(), shard_stalls.begin(), shard_stalls.end());
  }
  std::ranges::sort(stalls, {}, &Stall::end);
  std::vector<Stall> merged;
  for (const Stall& stall : stalls) {
    AppendStall(stall, merged);
  }
  return merged;
}

RawResults Emulator::CollectResults() {
  RawResults total{.machines = {{.stalls = CollectStalls()}}};
  for (const auto& [node, devices] : context_.devices) {
    total.machines[0].nodes.push_back(node);
  }
  for (const RawResults& results : QueryShards(&Shard::GetResults)) {
    total.Merge(results);
  }
  return total;
}

uint64_t Emulator::CountUnintendedDrops() {
  uint64_t count = 0;
  for (const uint64_t failed_count : QueryShards(&Shard::GetFailedWriteCount)) {
    count += failed_count;
  }
  for (const auto& [node, devices] : context_.devices) {
    count += devices.capture.ReadDropCount();
  }
  return count;
}

}  // namespace vantage::testbed
