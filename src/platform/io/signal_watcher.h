#pragma once

#include <csignal>
#include <functional>
#include <initializer_list>

#include "io/event_loop.h"

namespace vantage {

// Blocks the signals in the calling thread, so that they stay pending for a SignalWatcher. Returns
// them as a set.
sigset_t BlockSignals(std::initializer_list<int> signal_numbers);

// Reports signals in a turn of the loop. It blocks them in the calling thread for good, and new
// threads inherit that, so create it before any other thread.
class SignalWatcher {
 public:
  using Callback = std::function<void(int signal_number)>;

  SignalWatcher(EventLoop& loop, std::initializer_list<int> signal_numbers, Callback callback);

 private:
  void ReadSignal();

  Callback callback_;
  WatchedDescriptor descriptor_;
};

}  // namespace vantage
