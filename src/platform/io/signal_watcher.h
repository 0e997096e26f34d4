#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "io/event_loop.h"

namespace vantage {

enum class Signal : uint8_t {
  // SIGHUP.
  kReload,
  // SIGTERM or SIGINT. On Windows, Ctrl+C or a request of the service manager.
  kStop,
};

// Keeps a kReload pending for a later SignalWatcher.
void DeferReloadSignal();
// Leaves all signals to other threads.
void BlockAllSignals();
// True if a kStop waits for its SignalWatcher. Any thread may call it.
bool IsStopSignalPending();

// Reports signals in a turn of the loop. It blocks them in the calling thread for good, and new
// threads inherit that, so create it before any other thread.
class SignalWatcher {
 public:
  using Callback = std::function<void(Signal signal)>;

  SignalWatcher(EventLoop& loop, Callback callback);
  ~SignalWatcher();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace vantage
