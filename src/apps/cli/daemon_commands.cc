#include <memory>

#include "cli/commands.h"
#include "cli/config_check.h"
#include "cli/report_format.h"
#include "crypto/aes_gcm.h"
#include "daemon/daemon.h"
#include "io/signal_watcher.h"
#include "local_api/control.h"

namespace vantage {
namespace {

Result<> CheckConfig(const std::string& path, bool is_json) {
  const Result<Config> config = LoadCheckedConfig(path).and_then(
      [](Config loaded) { return CheckOverlaps(loaded).map([&] { return std::move(loaded); }); });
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

// A daemon in a container has another path for the same settings.
Result<boost::json::value> CheckReloadedFile(const Config& config, boost::json::value reply) {
  const std::string_view daemon_path = GetText(reply, "file");
  std::error_code error;
  if (config.settings_digest.empty() ||
      GetText(reply, "settings_digest") == config.settings_digest ||
      std::filesystem::equivalent(config.file_path, daemon_path, error)) {
    return reply;
  }
  return MakeError(
      ErrorCode::kIo,
      "the daemon has reloaded its own file {}, whose settings differ from those of {}",
      daemon_path, config.file_path.string());
}

// The daemon is asked to load even an invalid file, so that its health shows the failure.
Result<> ReloadDaemon(const std::string& path, bool is_json) {
  const Result<Config> config = LoadConfig(path);
  const std::optional<std::filesystem::path> socket_path =
      config ? config->socket_path : FindSocketPath(path);
  Result<boost::json::value> reply;
  if (socket_path) {
    reply = CallDaemon(*socket_path, "reload");
  }
  if (!config) {
    reply = tl::unexpected(config.error());
  } else if (reply) {
    reply = CheckReloadedFile(*config, *reply);
  }
  if (is_json) {
    PrintJson(
        {{"reloaded", reply.has_value()},
         {"error", reply ? boost::json::value() : boost::json::value(reply.error().message)}});
  } else if (reply) {
    fmt::print("Reloaded {}\n", GetText(*reply, "file"));
  }
  return reply.map([](const boost::json::value&) {});
}

}  // namespace

Result<> RunNode(const std::string& config_path) {
  // A reload that is requested during the startup runs once the daemon does.
  DeferReloadSignal();
  return LoadConfig(config_path, ShareCheck::kPerformed).and_then([&](const Config& config) {
    return AesGcm::CheckSupport().and_then([&] { return RunDaemon(config_path, config); });
  });
}

void AddDaemonCommands(Command root) {
  root.AddSubcommand("run", "Run this node; SIGHUP reloads, SIGTERM drains and exits")
      .AddConfigFooter()
      .SetAction([root] { return RunNode(root.GetConfigPath()); });

  Command reload = root.AddSubcommand("reload", "Apply the configuration to the running node");
  reload.SetAction([root, is_json = AddJsonFlag(reload)] {
    return ReloadDaemon(root.GetConfigPath(), *is_json);
  });

  Command check = root.AddSubcommand("config", "Work with the configuration file")
                      .AddSubcommand("check", "Validate the configuration; needs no daemon");
  check.SetAction(
      [root, is_json = AddJsonFlag(check)] { return CheckConfig(root.GetConfigPath(), *is_json); });
}

}  // namespace vantage
