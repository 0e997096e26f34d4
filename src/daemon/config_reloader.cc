#include "daemon/config_reloader.h"

#include <memory>
#include <utility>

namespace vantage {
namespace {

Result<Config> LoadNextConfig(const Config& running_config) {
  const std::filesystem::path& path = running_config.file_path;
  return LoadConfig(path, ShareCheck::kPerformed).and_then([&](Config config) -> Result<Config> {
    if (config.state_directory == running_config.state_directory &&
        config.socket_path == running_config.socket_path) {
      return config;
    }
    // The state directory and the socket in use stay until a restart.
    return CheckShares(config.shares, running_config, path).map([&] { return std::move(config); });
  });
}

}  // namespace

void ConfigReloader::RequestReload(Callback callback) {
  if (callback) {
    callbacks_.push_back(std::move(callback));
  }
  is_requested_ = true;
  StartReload();
}

void ConfigReloader::StartReload() {
  if (is_running_ || !std::exchange(is_requested_, false)) {
    return;
  }
  is_running_ = true;
  const auto config = std::make_shared<Result<Config>>();
  worker_.Submit(
      [config, running_config = running_config_] { *config = LoadNextConfig(running_config); },
      [this, config, callbacks = std::exchange(callbacks_, {})] {
        const Result<> status = apply_(std::move(*config));
        for (const Callback& callback : callbacks) {
          callback(status);
        }
        is_running_ = false;
        StartReload();
      });
}

}  // namespace vantage
