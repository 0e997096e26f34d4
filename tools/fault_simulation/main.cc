// Runs the randomized fault simulation on a range of seeds. Exits with 1 on a violation.

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <fstream>
#include <mutex>
#include <thread>

#include "fault_simulation/random_run.h"

namespace vantage::testbed {
namespace {

thread_local uint64_t current_seed = 0;

void ReportCrash(int signal_number) {
  fmt::print(stderr, "seed={} crashed with signal={}\n", current_seed, signal_number);
  std::_Exit(1);
}

int RunSeed(uint64_t seed, const std::string& history_file) {
  const RandomRunResult result = RunRandomFaults(seed, /*is_traced=*/true);
  fmt::print("{}\n{}\n", result.scenario_text, result.fault_log);
  for (const checker::Violation& violation : result.verdict.violations) {
    fmt::print("{}\n", violation.ToString());
  }
  fmt::print("{}\n", result.verdict.FormatSummary());
  if (!history_file.empty()) {
    std::ofstream(history_file) << checker::FormatHistory(result.history);
  }
  return result.verdict.violations.empty() ? 0 : 1;
}

int RunSeeds(uint64_t first_seed, uint64_t seed_count, unsigned job_count) {
  std::atomic<uint64_t> next_seed = first_seed;
  std::mutex mutex;
  checker::Verdict total;
  size_t failed_count = 0;
  size_t fault_count = 0;
  const auto run_job = [&] {
    for (uint64_t seed = next_seed++; seed < first_seed + seed_count; seed = next_seed++) {
      current_seed = seed;
      const RandomRunResult result = RunRandomFaults(seed);
      const std::scoped_lock lock(mutex);
      total.Merge(result.verdict);
      fault_count += std::ranges::count(result.fault_log, '\n');
      if (const auto& violations = result.verdict.violations; !violations.empty()) {
        ++failed_count;
        fmt::print("seed={} violations={} {}\n", seed, violations.size(), violations[0].ToString());
        std::fflush(stdout);
      }
    }
  };
  std::signal(SIGABRT, ReportCrash);
  std::signal(SIGSEGV, ReportCrash);
  std::vector<std::jthread> jobs;
  std::generate_n(std::back_inserter(jobs), job_count, [&] { return std::jthread(run_job); });
  jobs.clear();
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
  std::string history_file;
  CLI::App app("Runs the randomized fault simulation. For a single seed, prints its details.");
  app.add_option("--seed", seed, "The first seed");
  CLI::Option* count_option = app.add_option("--count", seed_count, "The number of seeds");
  app.add_option("--jobs", job_count, "The number of threads")->check(CLI::PositiveNumber);
  app.add_option("--history", history_file, "Writes the history here")->excludes(count_option);
  CLI11_PARSE(app, argc, argv);
  return seed_count == 1 ? vantage::testbed::RunSeed(seed, history_file)
                         : vantage::testbed::RunSeeds(seed, seed_count, job_count);
}
