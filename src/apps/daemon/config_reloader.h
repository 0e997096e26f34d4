#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "config/config.h"
#include "io/event_loop.h"

namespace vantage {

// Reads and checks the configuration file on another thread, because it or a share may be on a
// stalled file system. The requests that arrive during one reload share the next.
class ConfigReloader {
 public:
  using Applier = std::function<Result<>(Result<Config> config)>;
  using Callback = std::function<void(const Result<>& status)>;

  // `running_config` must outlive this object. `apply` and the callbacks run on `loop`.
  ConfigReloader(EventLoop& loop, const Config& running_config, Applier apply)
      : running_config_(running_config),
        apply_(std::move(apply)),
        shared_state_(std::make_shared<SharedState>(&loop)) {}
  ConfigReloader(const ConfigReloader&) = delete;
  ConfigReloader& operator=(const ConfigReloader&) = delete;
  // Does not wait for the thread. The loop must not run afterwards.
  ~ConfigReloader();

  // `callback` gets the result of `apply`.
  void RequestReload(Callback callback = {});

 private:
  struct SharedState {
    explicit SharedState(EventLoop* event_loop) : loop(event_loop) {}

    std::mutex mutex;
    // Null once the reloader has been destroyed.
    EventLoop* loop;
  };

  void StartReload();

  const Config& running_config_;
  const Applier apply_;
  // Of the next reload.
  std::vector<Callback> callbacks_;
  bool is_requested_ = false;
  bool is_running_ = false;
  const std::shared_ptr<SharedState> shared_state_;
};

}  // namespace vantage
