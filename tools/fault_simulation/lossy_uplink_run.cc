#include "fault_simulation/lossy_uplink_run.h"

#include <algorithm>
#include <array>

#include "fault_simulation/fault_harness.h"
#include "fault_simulation/random_topology.h"
#include "fault_simulation/state_tracer.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

constexpr NodeIndex kHome = 0;
constexpr NodeIndex kOffice = 1;
constexpr std::array<NodeIndex, 3> kRelays = {2, 3, 4};
constexpr int kFaultCount = 4;

std::string DrawScenario(uint64_t seed, RandomSource& random) {
  std::string text =
      fmt::format("name = 'uplink'\nseed = {}\nsettle_s = 8\nduration_s = 1\nwarmup_s = 0\n",
                  seed) +
      FormatNode("home", 5, 20,
                 fmt::format("buffer_ms = {:.0f}", DrawLogUniform(random, 50, 1000))) +
      FormatNode("office", 100, 100);
  for (const NodeIndex relay : kRelays) {
    const std::string name = fmt::format("relay-{}", relay);
    text += FormatNode(name, 50, 50);
    for (const char* endpoint : {"home", "office"}) {
      text += FormatPath(name, endpoint, DrawLogUniform(random, 60, 125), "loss_percent = 1.5");
    }
  }
  return text + FormatPath("relay-*", "relay-*", 60);
}

// Runs for `duration`, and returns the relay that sent most meanwhile.
NodeIndex FindBusiestRelay(Simulator& simulator, Duration duration) {
  std::array<uint64_t, kRelays.back() + 1> initial_bytes{};
  const auto count_bytes = [&](NodeIndex relay) {
    return simulator.GetNetwork().GetCounters(relay).uplink.byte_count - initial_bytes[relay];
  };
  for (const NodeIndex relay : kRelays) {
    initial_bytes[relay] = count_bytes(relay);
  }
  simulator.RunFor(duration);
  return std::ranges::max(kRelays, {}, count_bytes);
}

}  // namespace

RandomRunResult RunLossyUplinkFaults(uint64_t seed, Trace trace) {
  SeededRandom random(seed);
  const std::string scenario_text = DrawScenario(seed, random);
  FaultHarness harness(scenario_text, {.configure =
                                           [seed](NodeIndex, NodeConfig& config) {
                                             config.tuning.large_mesh = seed % 4 == 0;
                                           },
                                       .wakeup_latency = seed % 2 == 0 ? 0ms : 5ms});
  Simulator& simulator = harness.GetSimulator();
  const std::unique_ptr<StateTracer> tracer = StartTracer(simulator, trace);
  harness.AddWorkload(
      kHome, {kOffice},
      {.requests_per_second = DrawLogUniform(random, 1, 10), .bulk_stream_count = random() % 3});
  for (int index = 0; index < kFaultCount; ++index) {
    harness.OpenStream(kHome, kOffice, {.request_size = 3'000'000});
    const NodeIndex relay = FindBusiestRelay(simulator, random.DrawInterval(3s));
    const Duration duration = random.DrawInterval(5s);
    harness.InjectFault(relay, Fault::kDropLargeInbound, duration);
    simulator.RunFor(duration);
  }
  return {harness.DrainAndCheck(), harness.GetHistory(), scenario_text, harness.GetFaultLog()};
}

}  // namespace vantage::testbed
