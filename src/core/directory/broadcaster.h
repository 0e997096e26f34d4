#pragma once

#include <deque>
#include <vector>

#include "directory/control_context.h"

namespace vantage {

// Sends a message to many neighbours, paced so that an office does not fill its own uplink.
// Messages beyond the queue's bound are dropped; anti-entropy makes up for them.
class Broadcaster {
 public:
  explicit Broadcaster(const ControlContext& context);

  void Send(std::vector<NodeId> peers, const ControlMessage& message);
  // As Send(), but ahead of every queued message.
  void SendFirst(std::vector<NodeId> peers, const ControlMessage& message);
  // From now on, sends at least `message_count` messages per `interval`.
  void RaiseRate(size_t message_count, Duration interval);

 private:
  struct Broadcast {
    Bytes message;
    std::vector<NodeId> peers;
  };

  void Enqueue(bool is_first, std::vector<NodeId> peers, const ControlMessage& message);
  void SendBatch();

  const ControlContext& context_;
  std::deque<Broadcast> queue_;
  size_t recipient_count_ = 0;
  size_t batch_size_;
  Timer timer_;
};

}  // namespace vantage
