#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <iostream>

#include "emulator/scenario_options.h"
#include "network/report.h"
#include "office_load/office_run.h"

namespace vantage::testbed {
namespace {

void PrintResults(const OfficeResults& results) {
  fmt::print("{}", FormatTextReport(results.metrics));
  for (const auto& [code, count] : results.error_counts) {
    fmt::print("error {}: {}\n", GetErrorName(code), count);
  }
  fmt::print(
      "office: {:.3f} cores, {:.0f} MB resident, {:.0f} datagrams/s in, {:.0f} out; "
      "timing error p99 {:.2f} ms; homes behind real time by up to {:.0f} ms\n",
      results.core_count, static_cast<double>(results.resident_size) / 1e6,
      results.received_packets_per_second, results.sent_packets_per_second,
      ToMilliseconds(results.timing_error), ToMilliseconds(results.max_home_lag));
}

}  // namespace
}  // namespace vantage::testbed

int main(int argc, char** argv) try {
  namespace testbed = vantage::testbed;
  CLI::App app(
      "Runs a scenario's only office as a real daemon, against homes that are simulated in real "
      "time, and reports its CPU use. Needs root.");
  testbed::ScenarioOptions options;
  options.AddTo(app);
  std::string binary = std::filesystem::read_symlink("/proc/self/exe").replace_filename("vantage");
  app.add_option("--vantage", binary, "The daemon, of the same wire protocol version")
      ->check(CLI::ExistingFile);
  size_t thread_count = 6;
  app.add_option("--threads", thread_count, "Threads that run the homes")->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argc, argv);
  const testbed::Scenario scenario =
      testbed::GetOrThrow(testbed::LoadScenario(options.file, options.overrides));
  testbed::PrintResults(testbed::RunAgainstOffice(scenario, binary, thread_count));
  return 0;
} catch (const std::exception& error) {
  std::cerr << "vantage-office-load: " << error.what() << '\n';
  return 1;
}
