#pragma once

#include <functional>

#include "base/timer.h"
#include "io/event_loop.h"

namespace vantage {

// Accepts connections from a listening TCP or local socket, a bounded number per turn. While the
// process is out of descriptors it closes new connections at once instead of queueing them.
class Acceptor {
 public:
  // `connection` is non-blocking and inherits the listener's socket options.
  using Callback = std::function<void(Descriptor connection)>;

  Acceptor(EventLoop& loop, Descriptor listener, Callback callback);

  // Refuses further connections to a local socket, and accepts those that wait.
  void Drain();

 private:
  // Returns true if more may wait.
  bool AcceptConnections();

  Callback callback_;
  // Closed temporarily to make room for a connection that must be refused.
  Descriptor spare_descriptor_;
  WatchedDescriptor listener_;
};

}  // namespace vantage
