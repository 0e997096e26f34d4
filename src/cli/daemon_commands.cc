#include <memory>

#include "cli/commands.h"
#include "cli/report_format.h"
#include "daemon/daemon.h"

namespace vantage {
namespace {

Result<> CheckConfig(const std::string& path, bool is_json) {
  const Result<Config> config = LoadConfig(path);
  if (is_json) {
    PrintJson(
        {{"file", path},
         {"valid", config.has_value()},
         {"error", config ? boost::json::value() : boost::json::value(config.error().message)}});
  } else if (config) {
    fmt::print("{} is valid: {} services, {} shares, {} forwards, {} seeds\n", path,
               config->services.size(), config->shares.size(), config->forwards.size(),
               config->seeds.size());
  }
  return config.map([](const Config&) {});
}

}  // namespace

void AddDaemonCommands(Command root) {
  root.AddSubcommand("run", "Run this node; SIGHUP reloads, SIGTERM drains and exits")
      .SetConfigAction(
          [root](const Config& config) { return RunDaemon(root.GetConfigPath(), config); });

  Command check = root.AddSubcommand("config", "Work with the configuration file")
                      .AddSubcommand("check", "Validate the configuration; needs no daemon");
  check.SetAction(
      [root, is_json = AddJsonFlag(check)] { return CheckConfig(root.GetConfigPath(), *is_json); });
}

}  // namespace vantage
