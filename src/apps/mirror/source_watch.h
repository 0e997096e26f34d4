#pragma once

#include <functional>
#include <stop_token>

#include "config/config.h"
#include "mirror/source_state.h"
#include "transfer/message_stream.h"

namespace vantage::transfer {

// A mirror's stream to the WatchServer of one node. One thread at a time may use it.
class SourceWatch {
 public:
  // Calls `follow` once `node` has sent its first state. `stop` resets the stream.
  static Result<> Run(client::Client& client, const std::string& node, const MirrorConfig& mirror,
                      const std::stop_token& stop,
                      const std::function<Result<>(SourceWatch& watch)>& follow);

  const std::string& GetNode() const { return node_; }
  // Its publication names its origin, even if that is the node itself.
  const SourceState& GetState() const { return state_; }
  // Waits up to `timeout` for input, reads the states that have arrived, and keeps the stream
  // alive. A failure is final.
  Result<> Poll(Duration timeout);

 private:
  SourceWatch(MessageStream& messages, std::string node);
  Result<> ReadStates();
  Result<> SetState(ByteView payload);

  MessageStream& messages_;
  const std::string node_;
  SourceState state_;
  Instant keepalive_time_;
  Result<> status_;
};

}  // namespace vantage::transfer
