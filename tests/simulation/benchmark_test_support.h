#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "network/report.h"
#include "network/test_scenarios.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {

// Runs bench/scenarios/`name`.toml.
inline Metrics RunScenarioFile(const std::string& name, const ScenarioOverrides& overrides = {},
                               const SimulatorOptions& options = {}) {
  const Scenario scenario =
      LoadScenario(std::filesystem::path(VANTAGE_SCENARIO_DIRECTORY) / (name + ".toml"), overrides)
          .value();
  return WorkloadRunner(scenario, options).Run();
}

// Returns what `run` returns for the seeds 1 to `seed_count`.
inline std::vector<Metrics> RunSeeds(uint64_t seed_count,
                                     const std::function<Metrics(uint64_t seed)>& run) {
  std::vector<Metrics> runs;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    runs.push_back(run(seed));
  }
  return runs;
}

inline double GetMedian(const std::vector<Metrics>& runs,
                        const std::function<double(const Metrics&)>& get_value) {
  std::vector<double> values;
  std::ranges::transform(runs, std::back_inserter(values), get_value);
  std::ranges::sort(values);
  return values[values.size() / 2];
}

inline std::vector<Metrics> RunScenarioSeeds(const std::string& tables, const std::string& times) {
  return RunSeeds(5, [&](uint64_t seed) {
    return WorkloadRunner(MakeTestScenario(tables, times, {.seed = seed})).Run();
  });
}

inline void ExpectNoFailure(const Metrics& metrics) {
  EXPECT_EQ(metrics.corrupt_count, 0);
  EXPECT_EQ(metrics.bulk.failed_count, 0);
  for (const LabelMetrics& label : metrics.labels) {
    EXPECT_EQ(label.failed_count, 0) << label.label;
  }
}

}  // namespace vantage::testbed
