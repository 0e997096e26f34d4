#include "io/datagram_sender.h"

#include <utility>

#include "io/system.h"

namespace vantage {
namespace {

// Waking the thread costs about as much as sending two messages.
constexpr size_t kMinQueuedMessageCount = 3;
// More than a turn of the event loop sends. It then waits, so datagrams never queue for long.
constexpr size_t kMaxQueuedBatchCount = 16;

}  // namespace

void DatagramSender::Batch::Send() {
  drop_count = datagrams.Flush();
  departure_time = ReadMonotonicClock();
}

DatagramSender::DatagramSender(EventLoop& loop, int socket, int family)
    : loop_(loop),
      socket_(socket),
      family_(family),
      current_(std::make_unique<Batch>(socket, family)) {}

void DatagramSender::SendDatagram(const AddressPair& address, size_t size) {
  if (current_->datagrams.GetMessageCount() == 0) {
    current_->first_send_time = loop_.GetRuntime().GetNow();
  }
  current_->datagrams.Append(address, size);
  if (current_->datagrams.IsFull()) {
    Flush();
  }
}

void DatagramSender::Flush() {
  if (!queue_.empty()) {
    ReclaimBatches();
  }
  const size_t message_count = current_->datagrams.GetMessageCount();
  if (message_count == 0) {
    return;
  }
  // Reordering delays the peer's loss detection, so no batch may overtake a queued one.
  if (!queue_.empty() ||
      (message_count >= kMinQueuedMessageCount && loop_.IsBusy() && StartThread())) {
    QueueCurrentBatch();
  } else {
    current_->Send();
    RecordDeparture(*current_);
  }
}

bool DatagramSender::StartThread() {
  if (!thread_.joinable()) {
    thread_ = TryStartThread([this](const std::stop_token& token) { SendQueuedBatches(token); });
  }
  return thread_.joinable();
}

void DatagramSender::QueueCurrentBatch() {
  if (free_batches_.empty()) {
    free_batches_.push_back(std::make_unique<Batch>(socket_, family_));
  }
  std::unique_lock lock(mutex_);
  queue_.push_back(std::exchange(current_, std::move(free_batches_.back())));
  lock.unlock();
  free_batches_.pop_back();
  condition_.notify_all();
}

void DatagramSender::ReclaimBatches() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return queue_.size() - sent_count_ < kMaxQueuedBatchCount; });
  for (; sent_count_ > 0; --sent_count_) {
    RecordDeparture(*queue_.front());
    free_batches_.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
}

void DatagramSender::RecordDeparture(const Batch& batch) {
  send_delays_.AddBatch(batch.first_send_time, batch.departure_time);
  drop_count_ += batch.drop_count;
}

void DatagramSender::SendQueuedBatches(const std::stop_token& stop_token) {
  RequestShortTimeSlices();
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return sent_count_ < queue_.size(); })) {
    Batch& batch = *queue_[sent_count_];
    lock.unlock();
    batch.Send();
    lock.lock();
    ++sent_count_;
    condition_.notify_all();
  }
}

}  // namespace vantage
