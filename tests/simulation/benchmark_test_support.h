#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <string>

#include "network/report.h"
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

inline void ExpectNoFailure(const Metrics& metrics) {
  EXPECT_EQ(metrics.corrupt_count, 0);
  EXPECT_EQ(metrics.bulk.failed_count, 0);
  for (const LabelMetrics& label : metrics.labels) {
    EXPECT_EQ(label.failed_count, 0) << label.label;
  }
}

}  // namespace vantage::testbed
