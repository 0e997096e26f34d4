#include <sched.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <iterator>

#include "emulator/control_channel.h"
#include "emulator/emulator.h"
#include "emulator/scenario_options.h"

namespace vantage::testbed {
namespace {

// A packet must leave on time even when the programs under test keep every core busy. Where the
// kernel refuses the priority, the reported timing error shows the effect. Threads inherit both
// settings.
void RequestPreciseTiming() {
  prctl(PR_SET_TIMERSLACK, 1);
  // Above the threads that sample a timeline.
  const sched_param parameters{.sched_priority = 2};
  sched_setscheduler(0, SCHED_RR, &parameters);
}

// A bucket that never runs empty limits nothing, whatever rates later events set.
void DisableTokenBuckets(Scenario& scenario) {
  constexpr double kUnlimitedBurstBytes = 1e13;
  for (NodeSpec& node : scenario.nodes) {
    if (node.uplink.burst_bytes > 0) {
      node.uplink.burst_bytes = node.downlink.burst_bytes = kUnlimitedBurstBytes;
    }
  }
}

void RunEmulator(ScenarioOptions options, const EmulatorOptions& emulator_options,
                 bool disables_token_buckets) {
  Scenario scenario = GetOrThrow(LoadScenario(options.file, options.overrides));
  if (disables_token_buckets) {
    DisableTokenBuckets(scenario);
  }
  if (options.overrides.data_directory.empty()) {
    options.overrides.data_directory = std::filesystem::path(options.file).parent_path();
  }
  std::ifstream file(options.file);
  RequestPreciseTiming();
  Emulator emulator(scenario, emulator_options);
  ControlChannel channel(scenario, {std::istreambuf_iterator<char>(file), {}}, options.overrides,
                         emulator);

  for (std::string line; std::getline(std::cin, line);) {
    std::cout << channel.HandleCommand(line) << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace vantage::testbed

int main(int argc, char** argv) try {
  CLI::App app(
      "Emulates a scenario's network, with one network namespace per node. Reads JSON commands "
      "from standard input, one per line, and exits at end of file.");
  vantage::testbed::ScenarioOptions options;
  options.AddTo(app);
  vantage::testbed::EmulatorOptions emulator_options;
  vantage::testbed::MachineOptions& machine = emulator_options.machine;
  app.add_option("--hosts", machine.hosts, "Addresses of all machines")->delimiter(',');
  app.add_option("--host-index", machine.host_index, "This machine's index in --hosts");
  app.add_option("--port", machine.port, "UDP port of the tunnel between machines");
  app.add_option("--placement", machine.placement, "Each node's host index")->delimiter(',');
  app.add_flag("!--no-forwarding", machine.uses_forwarding,
               "Send each packet directly to its destination's machine");
  int tick_us = 200;
  app.add_option("--tick-us", tick_us, "Interval between the times at which packets are delivered")
      ->check(CLI::Range(10, 1000));
  app.add_option("--threads", emulator_options.thread_count,
                 "Threads that move packets; by default as many as the link rates need")
      ->check(CLI::Range(1, 256));
  bool disables_token_buckets = false;
  app.add_flag("--no-token-buckets", disables_token_buckets,
               "Do not limit nodes with burst_kb, because the caller shapes them");
  CLI11_PARSE(app, argc, argv);
  emulator_options.tick = std::chrono::microseconds(tick_us);
  vantage::testbed::RunEmulator(options, emulator_options, disables_token_buckets);
  return 0;
} catch (const std::exception& error) {
  std::cerr << "vantage-emulator: " << error.what() << '\n';
  return 1;
}
