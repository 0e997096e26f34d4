#pragma once

#include <CLI/CLI.hpp>
#include <stdexcept>
#include <string>
#include <utility>

#include "network/override_options.h"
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
    AddOverrideOptions(app, overrides);
  }
};

}  // namespace vantage::testbed
