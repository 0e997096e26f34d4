#pragma once

#include <memory>

#include "base/timer.h"
#include "stream/stream_multiplexer.h"

namespace vantage {

// Carries the streams from a node to its own services. Frames pass between two multiplexers in
// memory, so allow lists, limits, flow control and commits work as between two nodes.
class LoopbackSession final : private StreamMultiplexer::Delegate {
 public:
  // Listeners see `certificate`, the node's own, as the peer's.
  LoopbackSession(Runtime& runtime, StreamHost& streams,
                  const std::shared_ptr<const Certificate>& certificate);

  StreamMultiplexer& GetOpener() { return opener_; }

 private:
  void HandlePriorityReady(Priority priority) override;
  // Ends because no application runs meanwhile, so only buffered data moves.
  void TransferFrames();

  Runtime& runtime_;
  Timer timer_;
  StreamMultiplexer opener_;
  StreamMultiplexer acceptor_;
};

}  // namespace vantage
