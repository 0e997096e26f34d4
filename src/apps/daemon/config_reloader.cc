#include "daemon/config_reloader.h"

#include <utility>

#include "io/system.h"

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

ConfigReloader::~ConfigReloader() {
  const std::lock_guard lock(shared_state_->mutex);
  shared_state_->loop = nullptr;
}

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
  const auto finish = [this,
                       callbacks = std::exchange(callbacks_, {})](const Result<Config>& config) {
    const Result<> status = apply_(config);
    for (const Callback& callback : callbacks) {
      callback(status);
    }
    is_running_ = false;
    StartReload();
  };
  const auto load = [state = shared_state_, running_config = running_config_,
                     finish](const std::stop_token&) {
    Result<Config> config = LoadNextConfig(running_config);
    const std::lock_guard lock(state->mutex);
    if (state->loop != nullptr) {
      state->loop->Post([finish, config = std::move(config)] { finish(config); });
    }
  };
  if (std::jthread thread = TryStartThread(load); thread.joinable()) {
    thread.detach();
  } else {
    // A reload that removes access must work at the limit of threads too.
    load({});
  }
}

}  // namespace vantage
