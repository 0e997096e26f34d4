// vantage-sim: runs one scenario in virtual time and prints its metrics.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <optional>
#include <string>
#include <vector>

#include "congestion/circuit_controller.h"
#include "network/override_options.h"
#include "network/random_scenario.h"
#include "network/report.h"
#include "simulator/budget.h"
#include "simulator/parallel_runner.h"
#include "simulator/route_monitor.h"
#include "simulator/timeline.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

struct Arguments {
  std::string scenario_file;
  std::optional<uint32_t> random_seed;
  std::string generator = "basic";
  bool prints_scenario = false;
  ScenarioOverrides overrides;
  std::vector<std::string> settings;
  double wakeup_us = 0;
  double timing_error_us = 0;
  double process_stall_percent = 0;
  double network_stall_percent = 0;
  double stall_ms = ToMilliseconds(StallSpec().mean_duration);
  double packet_cost_us = 0;
  bool is_single_core = false;
  size_t shared_core_count = 0;
  double start_spread_s = ToSeconds(kDefaultStartSpread);
  size_t thread_count = 1;
  bool prints_json = false;
  bool prints_budget = false;
  bool prints_routes = false;
  bool prints_footprint = false;
  bool prints_seconds = false;
  bool prints_relay_timeline = false;
  size_t slowest_count = 0;
  std::string timeline_format;
  std::vector<std::string> timeline_nodes;
};

void DefineOptions(CLI::App& app, Arguments& arguments) {
  CLI::App* source = app.add_option_group("Scenario")->require_option(1);
  source->add_option("scenario", arguments.scenario_file, "A scenario file");
  CLI::Option* random =
      source->add_option("--random", arguments.random_seed, "Generate the scenario from this seed");
  app.add_option(
         "--generator", arguments.generator,
         "The generator of --random; wide adds every link model and changes of delay and rate")
      ->check(CLI::IsMember({"basic", "wide"}))
      ->needs(random);
  app.add_flag("--print-scenario", arguments.prints_scenario,
               "Print the generated scenario and exit")
      ->needs(random);
  AddOverrideOptions(app, arguments.overrides);
  app.add_option("--set", arguments.settings, "Set a tuning field of every node: NAME=VALUE")
      ->allow_extra_args(false);
  app.add_option("--timing-error-us", arguments.timing_error_us, "Median lateness of the network");
  app.add_option("--wakeup-us", arguments.wakeup_us, "Mean wake-up latency of a process")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--process-stall-percent", arguments.process_stall_percent,
                 "Part of the time for which each process does not run")
      ->check(CLI::Range(0.0, 90.0));
  app.add_option("--network-stall-percent", arguments.network_stall_percent,
                 "Part of the time for which the network moves no packet")
      ->check(CLI::Range(0.0, 90.0));
  app.add_option("--stall-ms", arguments.stall_ms, "Mean duration of a stall")
      ->check(CLI::Range(0.01, 1e3));
  app.add_option("--cpu-us", arguments.packet_cost_us, "CPU time of a datagram sent or received")
      ->check(CLI::Range(0.0, 1e4));
  app.add_flag("--single-core", arguments.is_single_core,
               "With --cpu-us: handshakes share the event loop's core");
  app.add_option("--shared-cores", arguments.shared_core_count,
                 "All processes share this many cores, and pay for wake-ups")
      ->check(CLI::Range(1, 1024))
      ->needs("--cpu-us");
  app.add_option("--start-spread", arguments.start_spread_s, "Seconds over which the homes start")
      ->check(CLI::Range(0.0, 1e5));
  app.add_flag("--json", arguments.prints_json, "Print only the metrics, as JSON");
  app.add_flag("--budget", arguments.prints_budget, "Print where the busiest links' capacity went");
  app.add_flag("--routes", arguments.prints_routes,
               "Print the quality of the routes, and each change of those of --nodes");
  app.add_flag("--footprint", arguments.prints_footprint,
               "Print the nodes' control state and sent traffic, by role");
  app.add_flag("--seconds", arguments.prints_seconds,
               "Print the latency, the goodput and the highest CPU load of each second");
  app.add_flag("--relay-timeline", arguments.prints_relay_timeline,
               "Print each relay's Mbit/s in each second");
  app.add_option("--slowest", arguments.slowest_count,
                 "Print where this many slowest requests' time went")
      ->check(CLI::Range(0, 100));
  app.add_option("--timeline", arguments.timeline_format,
                 "Print a row per 100 ms; csv prints nothing else")
      ->check(CLI::IsMember({"text", "csv"}));
  app.add_option("--nodes", arguments.timeline_nodes, "Comma-separated nodes of the timeline")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--threads", arguments.thread_count, "Divide the sites among this many threads")
      ->check(CLI::Range(1, 256))
      ->excludes("--budget", "--slowest", "--timeline", "--routes", "--shared-cores");
}

Result<SimulatorOptions> MakeOptions(const Arguments& arguments) {
  SimulatorOptions options{
      .wakeup_latency = FromMilliseconds(arguments.wakeup_us / 1000),
      .network_timing_error = FromMilliseconds(arguments.timing_error_us / 1000),
      .process_stalls = {arguments.process_stall_percent / 100,
                         FromMilliseconds(arguments.stall_ms)},
      .network_stalls = {arguments.network_stall_percent / 100,
                         FromMilliseconds(arguments.stall_ms)},
      .packet_cost = FromMilliseconds(arguments.packet_cost_us / 1000),
      .is_single_core = arguments.is_single_core,
      .shared_core_count = arguments.shared_core_count,
      .start_spread = FromSeconds(arguments.start_spread_s)};
  for (const std::string_view setting : arguments.settings) {
    const size_t separator = setting.find('=');
    if (separator == std::string_view::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "--set {}: expected NAME=VALUE", setting);
    }
    if (const Result<> result =
            options.tuning.Set(setting.substr(0, separator), setting.substr(separator + 1));
        !result) {
      return tl::unexpected(result.error());
    }
  }
  return CheckControllerName(options.tuning.controller).map([&] { return options; });
}

Result<std::vector<NodeIndex>> FindNodes(const Scenario& scenario,
                                         const std::vector<std::string>& names) {
  std::vector<NodeIndex> nodes;
  for (const std::string& name : names) {
    const std::optional<NodeIndex> node = scenario.FindNode(name);
    if (!node) {
      return MakeError(ErrorCode::kInvalidArgument, "--nodes: the scenario has no node '{}'", name);
    }
    nodes.push_back(*node);
  }
  return nodes;
}

std::string FormatErrors(const std::map<ErrorCode, ErrorSummary>& errors) {
  std::string text;
  for (const auto& [code, summary] : errors) {
    text += fmt::format("{} x {}, first at {:.3f} s: {}\n", summary.count, GetErrorName(code),
                        ToSeconds(summary.first_time), summary.first_message);
  }
  return text;
}

std::string FormatNodeDetails(const Arguments& arguments, const Scenario& scenario,
                              const Footprints& footprints, const RawResults& results,
                              const Metrics& metrics) {
  return (arguments.prints_seconds ? FormatSeconds(scenario, footprints, results, metrics) : "") +
         (arguments.prints_footprint ? FormatFootprints(scenario, footprints, results) : "") +
         (arguments.prints_relay_timeline ? FormatRelayTimeline(scenario, results) : "");
}

std::string FormatDetails(const Arguments& arguments, const WorkloadRunner& runner,
                          const Metrics& metrics) {
  const Simulator& simulator = runner.GetSimulator();
  std::string text = FormatNodeDetails(arguments, simulator.GetScenario(),
                                       runner.CollectFootprints(), runner.GetResults(), metrics);
  if (arguments.slowest_count > 0) {
    text += FormatSlowestRequests(runner, metrics, arguments.slowest_count);
  }
  if (arguments.prints_budget) {
    text += FormatByteBudget(runner);
  }
  return text + FormatErrors(runner.GetErrors());
}

// `details` precede a text report. Returns the exit code.
int PrintReport(const Arguments& arguments, const Metrics& metrics, const std::string& details) {
  if (arguments.prints_json) {
    fmt::print("{}\n", FormatJsonReport(metrics));
  } else if (arguments.timeline_format == "csv") {
    fmt::print("{}", details);
  } else {
    fmt::print("{}{}", details, FormatTextReport(metrics));
  }
  return metrics.corrupt_count > 0 ? kExitFailure : 0;
}

// Returns the exit code.
Result<int> RunScenario(const Arguments& arguments, const Scenario& scenario) {
  const auto options = MakeOptions(arguments);
  const auto timeline_nodes = FindNodes(scenario, arguments.timeline_nodes);
  if (!options || !timeline_nodes) {
    return tl::unexpected(options ? timeline_nodes.error() : options.error());
  }
  if (arguments.thread_count > 1) {
    const auto report_progress = [&](Duration now) {
      fmt::print(stderr, "t = {:.0f} of {:.0f} s\r", ToSeconds(now), ToSeconds(scenario.duration));
    };
    return RunInParallel(scenario, *options, arguments.thread_count, report_progress)
        .map([&](const ParallelResults& results) {
          return PrintReport(arguments, results.metrics,
                             FormatNodeDetails(arguments, scenario, results.footprints, results.raw,
                                               results.metrics) +
                                 FormatErrors(results.errors));
        });
  }
  WorkloadRunner runner(scenario, *options, arguments.prints_budget);
  std::optional<Timeline> timeline;
  if (!arguments.timeline_format.empty()) {
    timeline.emplace(runner, *timeline_nodes);
  }
  std::optional<RouteMonitor> routes;
  if (arguments.prints_routes) {
    routes.emplace(runner.GetSimulator(), *timeline_nodes);
  }
  const Metrics metrics = runner.Run();
  const bool is_csv = arguments.timeline_format == "csv";
  return PrintReport(arguments, metrics,
                     (timeline ? timeline->Format(is_csv) : "") +
                         (routes ? routes->GetLog() + routes->FormatQuality() : "") +
                         (is_csv ? "" : FormatDetails(arguments, runner, metrics)));
}

int RunProgram(int argc, char** argv) {
  CLI::App app("Runs a scenario on production nodes in virtual time.", "vantage-sim");
  Arguments arguments;
  DefineOptions(app, arguments);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  }
  const GeneratorKind generator =
      arguments.generator == "wide" ? GeneratorKind::kWide : GeneratorKind::kBasic;
  const std::string generated =
      arguments.random_seed ? GenerateRandomScenario(*arguments.random_seed, generator) : "";
  if (arguments.prints_scenario) {
    fmt::print("{}", generated);
    return 0;
  }
  const Result<Scenario> scenario =
      arguments.random_seed ? ParseScenario(generated, "--random", arguments.overrides)
                            : LoadScenario(arguments.scenario_file, arguments.overrides);
  const Result<int> exit_code = scenario.and_then([&](const Scenario& value) -> Result<int> {
    if (std::ranges::any_of(value.nodes,
                            [](const NodeSpec& node) { return node.udp_limit_mbit.has_value(); })) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "udp_limit_mbit needs TCP, which only ./dev bench has");
    }
    return RunScenario(arguments, value);
  });
  if (!exit_code) {
    fmt::print(stderr, "vantage-sim: {}\n", exit_code.error().message);
  }
  return exit_code.value_or(kExitUsage);
}

}  // namespace
}  // namespace vantage::testbed

int main(int argc, char** argv) { return vantage::testbed::RunProgram(argc, argv); }
