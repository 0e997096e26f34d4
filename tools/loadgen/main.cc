#include <CLI/CLI.hpp>
#include <functional>
#include <iostream>

#include "emulator/scenario_options.h"
#include "loadgen/commands.h"

int main(int argc, char** argv) try {
  namespace testbed = vantage::testbed;
  CLI::App app("Generates and verifies a scenario's traffic. `./dev bench` drives it.");
  app.require_subcommand(1);
  testbed::ScenarioOptions options;
  const auto add_command = [&](const char* name, const char* description,
                               std::function<void(const testbed::Scenario&)> run) {
    CLI::App* command = app.add_subcommand(name, description);
    options.AddTo(*command);
    command->callback([&options, run = std::move(run)] {
      run(testbed::GetOrThrow(testbed::LoadScenario(options.file, options.overrides)));
    });
  };
  add_command("describe", "Prints the nodes and who talks to whom", testbed::PrintDescription);
  add_command("routes", "Prints the best route of each client and server", testbed::PrintRoutes);
  add_command("plan", "Prints the workloads of the given nodes", testbed::PrintWorkloads);
  add_command("run", "Runs one node's client and server", testbed::RunLoad);
  add_command("report", "Merges raw results into metrics", testbed::PrintReport);
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::cerr << "vantage-loadgen: " << error.what() << '\n';
  return 1;
}
