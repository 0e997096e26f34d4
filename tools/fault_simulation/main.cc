// Runs the randomized fault simulation on a range of seeds. Exits with 1 on a violation.

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <fstream>
#include <mutex>
#include <thread>

#include "fault_simulation/continuous_run.h"
#include "fault_simulation/lossy_uplink_run.h"
#include "fault_simulation/outage_run.h"
#include "fault_simulation/random_run.h"
#include "fault_simulation/run_timeout.h"

namespace vantage::testbed {
namespace {

using RunFunction = RandomRunResult (*)(uint64_t seed, Trace trace);

// A seed takes a few seconds at most.
constexpr Duration kRunTimeout = 5min;

thread_local uint64_t current_seed = 0;

void ReportCrash(int signal_number) {
  fmt::print(stderr, "seed={} crashed with signal={}\n", current_seed, signal_number);
  std::_Exit(1);
}

RandomRunResult RunToCompletion(RunFunction run, uint64_t seed, Trace trace) {
  return RunWithTimeout(seed, kRunTimeout, [=] {
    current_seed = seed;
    return run(seed, trace);
  });
}

std::string FormatLongestStall(const checker::Verdict& verdict) {
  return fmt::format("stall_s={:.3f} stream={} time={:.3f}s", ToSeconds(verdict.longest_stall),
                     verdict.longest_stall_stream, ToSeconds(verdict.longest_stall_time));
}

// Prints the quantiles of `durations`, which has one value per seed.
void PrintDistribution(std::string_view name, std::vector<Duration> durations) {
  std::ranges::sort(durations);
  fmt::print("{}:", name);
  for (const double percent : {50.0, 90.0, 99.0, 99.9, 100.0}) {
    const auto index = static_cast<double>(durations.size() - 1) * percent / 100;
    fmt::print(" p{}={:.2f}", percent, ToSeconds(durations[static_cast<size_t>(index)]));
  }
  fmt::print("\n");
}

int RunSeed(RunFunction run, uint64_t seed, const std::string& history_file, bool prints_rates) {
  const RandomRunResult result =
      RunToCompletion(run, seed, prints_rates ? Trace::kStatesAndRates : Trace::kStates);
  fmt::print("{}\n{}\n", result.scenario_text, result.fault_log);
  for (const checker::Violation& violation : result.verdict.violations) {
    fmt::print("{}\n", violation.ToString());
  }
  fmt::print("{}\n{}\n", FormatLongestStall(result.verdict), result.verdict.FormatSummary());
  if (!history_file.empty()) {
    std::ofstream(history_file) << checker::FormatHistory(result.history);
  }
  return result.verdict.violations.empty() ? 0 : 1;
}

int RunSeeds(RunFunction run, uint64_t first_seed, uint64_t seed_count, unsigned job_count,
             Duration reported_stall) {
  std::atomic<uint64_t> next_seed = first_seed;
  std::mutex mutex;
  checker::Verdict total;
  size_t failed_count = 0;
  size_t fault_count = 0;
  std::vector<Duration> stalls;
  std::vector<Duration> waits;
  const auto run_job = [&] {
    for (uint64_t seed = next_seed++; seed < first_seed + seed_count; seed = next_seed++) {
      const RandomRunResult result = RunToCompletion(run, seed, Trace::kNone);
      const std::scoped_lock lock(mutex);
      total.Merge(result.verdict);
      fault_count += std::ranges::count(result.fault_log, '\n');
      stalls.push_back(result.verdict.longest_stall);
      waits.push_back(result.verdict.longest_wait);
      if (const auto& violations = result.verdict.violations; !violations.empty()) {
        ++failed_count;
        fmt::print("seed={} violations={} {}\n", seed, violations.size(), violations[0].ToString());
      } else if (stalls.back() >= reported_stall) {
        fmt::print("seed={} {}\n", seed, FormatLongestStall(result.verdict));
      }
      std::fflush(stdout);
    }
  };
  std::signal(SIGABRT, ReportCrash);
  std::signal(SIGSEGV, ReportCrash);
  std::vector<std::jthread> jobs;
  std::generate_n(std::back_inserter(jobs), job_count, [&] { return std::jthread(run_job); });
  jobs.clear();
  PrintDistribution("longest_stall_s", stalls);
  PrintDistribution("longest_wait_s", waits);
  fmt::print("seeds={} failed_seeds={} faults={} {}\n", seed_count, failed_count, fault_count,
             total.FormatSummary());
  return failed_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace vantage::testbed

int main(int argc, char** argv) {
  uint64_t seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  double reported_stall_s = 2;
  std::string history_file;
  bool prints_rates = false;
  vantage::testbed::RunFunction run = vantage::testbed::RunRandomFaults;
  CLI::App app("Runs the randomized fault simulation. For a single seed, prints its details.");
  app.add_option("--seed", seed, "The first seed");
  CLI::Option* count_option =
      app.add_option("--count", seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", job_count, "The number of threads")->check(CLI::PositiveNumber);
  app.add_option("--report-stall", reported_stall_s,
                 "Lists seeds with a stall of this many seconds");
  app.add_option("--history", history_file, "Writes the history here")->excludes(count_option);
  app.add_flag("--rates", prints_rates, "Traces the rates of all links")->excludes(count_option);
  app.add_flag_callback(
      "--anycast", [&] { run = vantage::testbed::RunAnycastFaults; },
      "Sends the streams to SERVICE.any");
  app.add_flag_callback(
      "--wide", [&] { run = vantage::testbed::RunWideFaults; },
      "Adds late endpoints and relays that fail in part, on long round trips");
  app.add_flag_callback(
      "--wide-regression", [&] { run = vantage::testbed::RunWideRegression; },
      "As --wide, but no endpoint drops all large packets");
  app.add_flag_callback(
      "--continuous", [&] { run = vantage::testbed::RunContinuousFaults; },
      "Keeps two of three relays faulty during the endpoints' outages");
  app.add_flag_callback(
      "--lossy-uplink", [&] { run = vantage::testbed::RunLossyUplinkFaults; },
      "Runs uploads through relays that drop large inbound packets");
  app.add_flag_callback(
      "--outages", [&] { run = vantage::testbed::RunOutageFaults; },
      "Stops the only usable relays of a larger mesh, while the endpoints' faults overlap");
  CLI11_PARSE(app, argc, argv);
  return seed_count == 1 ? vantage::testbed::RunSeed(run, seed, history_file, prints_rates)
                         : vantage::testbed::RunSeeds(run, seed, seed_count, job_count,
                                                      vantage::FromSeconds(reported_stall_s));
}
