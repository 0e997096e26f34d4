#pragma once

#include <CLI/CLI.hpp>

#include "network/scenario.h"

namespace vantage::testbed {

// Adds the options that every program that loads a scenario accepts.
inline void AddOverrideOptions(CLI::App& app, ScenarioOverrides& overrides) {
  app.add_option("--seed", overrides.seed, "Replace the scenario's seed");
  app.add_option("--duration", overrides.duration_s, "Replace duration_s");
  app.add_option("--scale", overrides.scale, "Multiply node and site counts")
      ->check(CLI::Range(1e-4, 100.0));
  app.add_flag("--no-loss", overrides.disable_loss, "Remove random loss");
  app.add_flag("--no-bulk", overrides.disable_bulk,
               "Remove bulk traffic, for the unloaded latency");
  app.add_option("--data-dir", overrides.data_directory, "Directory of trace and matrix files");
}

}  // namespace vantage::testbed
