#include "fault_simulation/continuous_run.h"

#include <algorithm>
#include <array>

#include "fault_simulation/fault_harness.h"
#include "fault_simulation/random_topology.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

using enum Fault;

constexpr std::array<NodeIndex, 2> kHomes = {0, 1};
constexpr std::array<NodeIndex, 2> kOffices = {2, 3};
constexpr std::array<NodeIndex, 3> kRelays = {4, 5, 6};
constexpr std::array kEndpointFaults = {kPause, kCut, kCutInbound, kCutOutbound};
constexpr std::array kRelayFaults = {kCrash,      kCrashOldDisk, kPause,     kCut,
                                     kCutInbound, kCutOutbound,  kDropLarge, kShrinkMtu};
constexpr Duration kFaultPhaseDuration = 20s;

std::string MakeScenario(uint64_t seed) {
  std::string text = fmt::format(
      "name = 'continuous'\nseed = {}\nsettle_s = 8\nduration_s = 1\nwarmup_s = 0\n", seed);
  for (const NodeIndex home : kHomes) {
    text += FormatNode(fmt::format("home-{}", home), 5, 8);
  }
  for (const NodeIndex office : kOffices) {
    text += FormatNode(fmt::format("office-{}", office), 100, 100);
  }
  for (const NodeIndex relay : kRelays) {
    text += FormatNode(fmt::format("relay-{}", relay), 40, 40);
  }
  return text + FormatPath("*", "*", 85, "loss_percent = 0.5") +
         FormatPath("home-*", "relay-*", 85, "loss_percent = 2.5") +
         FormatPath("home-*", "office-*", 250, "loss_percent = 2");
}

}  // namespace

RandomRunResult RunContinuousFaults(uint64_t seed, Trace trace) {
  SeededRandom random(seed);
  const std::string scenario_text = MakeScenario(seed);
  FaultHarness harness(scenario_text, {.wakeup_latency = seed % 2 == 0 ? 0ms : 2ms});
  Simulator& simulator = harness.GetSimulator();
  const std::unique_ptr<StateTracer> tracer = StartTracer(simulator, trace);
  for (const NodeIndex home : kHomes) {
    harness.AddWorkload(
        home, {kOffices.begin(), kOffices.end()},
        {.requests_per_second = 8, .bulk_stream_count = 3, .max_bulk_size = 1'000'000});
  }
  // By node: from when it counts as a route again.
  std::array<Duration, kRelays.back() + 1> healthy_times{};
  Duration next_outage_time = random.DrawInterval(3s);
  while (simulator.GetNow() < kFaultPhaseDuration) {
    simulator.RunFor(random.DrawInterval(500ms));
    const Duration now = simulator.GetNow();
    std::vector<NodeIndex> relays;
    std::ranges::copy_if(kRelays, std::back_inserter(relays),
                         [&](NodeIndex relay) { return healthy_times[relay] <= now; });
    if (relays.size() > 1) {
      const NodeIndex relay = relays[random() % relays.size()];
      const Duration duration = FromSeconds(DrawLogUniform(random, 0.3, 4.5));
      harness.InjectFault(relay, kRelayFaults[random() % kRelayFaults.size()], duration);
      healthy_times[relay] = now + duration + FaultHarness::kReadyTime;
    }
    if (now >= next_outage_time) {
      const NodeIndex endpoint = random() % kRelays.front();
      const Duration duration = FromSeconds(DrawLogUniform(random, 1, 6));
      harness.InjectFault(endpoint, kEndpointFaults[random() % kEndpointFaults.size()], duration);
      next_outage_time = now + duration + 6s;
    }
  }
  return {harness.DrainAndCheck(), harness.GetHistory(), scenario_text, harness.GetFaultLog()};
}

}  // namespace vantage::testbed
