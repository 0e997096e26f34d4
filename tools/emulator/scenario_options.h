#pragma once

#include <CLI/CLI.hpp>
#include <stdexcept>
#include <string>
#include <utility>

#include "network/scenario.h"

namespace vantage::testbed {

// Returns the value, or throws std::runtime_error with the error's message.
template <typename T>
T GetOrThrow(Result<T> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  return *std::move(result);
}

// The command-line arguments that select a scenario.
struct ScenarioOptions {
  std::string file;
  ScenarioOverrides overrides;

  void AddTo(CLI::App& app) {
    app.add_option("scenario", file, "Scenario file")->required();
    app.add_option("--seed", overrides.seed, "Replaces the scenario's seed");
    app.add_option("--duration", overrides.duration_s, "Replaces duration_s");
    app.add_option("--scale", overrides.scale, "Multiplies node counts");
    app.add_flag("--no-loss", overrides.disable_loss, "Removes random loss");
    app.add_option("--data-directory", overrides.data_directory, "Holds traces and matrices");
  }
};

}  // namespace vantage::testbed
