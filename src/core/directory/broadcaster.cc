#include "directory/broadcaster.h"

#include <utility>

namespace vantage {
namespace {

// 4,000 messages per second: about 8 Mbit/s of revocations, which reach 6,000 neighbours in 1.5 s.
constexpr size_t kBatchSize = 8;
constexpr Duration kBatchInterval = 2ms;
constexpr size_t kMaxRecipientCount = 65536;

}  // namespace

Broadcaster::Broadcaster(const ControlContext& context)
    : context_(context),
      batch_size_(kBatchSize),
      timer_(context.runtime, [this] { SendBatch(); }) {}

void Broadcaster::Send(std::vector<NodeId> peers, const ControlMessage& message) {
  Enqueue(false, std::move(peers), message);
}

void Broadcaster::SendFirst(std::vector<NodeId> peers, const ControlMessage& message) {
  Enqueue(true, std::move(peers), message);
}

void Broadcaster::RaiseRate(size_t message_count, Duration interval) {
  const auto batch_count = static_cast<size_t>(std::max(interval, kBatchInterval) / kBatchInterval);
  batch_size_ = std::max(batch_size_, (message_count + batch_count - 1) / batch_count);
}

void Broadcaster::Enqueue(bool is_first, std::vector<NodeId> peers, const ControlMessage& message) {
  if (peers.empty()) {
    return;
  }
  recipient_count_ += peers.size();
  queue_.insert(is_first ? queue_.begin() : queue_.end(),
                {EncodeControlMessage(message), std::move(peers)});
  while (recipient_count_ > kMaxRecipientCount && queue_.size() > 1) {
    recipient_count_ -= queue_.back().peers.size();
    queue_.pop_back();
  }
  if (!timer_.IsArmed()) {
    timer_.ArmAfter(Duration::zero());
  }
}

void Broadcaster::SendBatch() {
  for (size_t count = 0; count < batch_size_ && !queue_.empty(); ++count) {
    Broadcast& broadcast = queue_.front();
    context_.neighbors.SendMessage(broadcast.peers.back(), broadcast.message);
    broadcast.peers.pop_back();
    --recipient_count_;
    if (broadcast.peers.empty()) {
      queue_.pop_front();
    }
  }
  if (!queue_.empty()) {
    timer_.ArmAfter(kBatchInterval);
  }
}

}  // namespace vantage
