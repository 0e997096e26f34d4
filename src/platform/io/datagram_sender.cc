#include "io/datagram_sender.h"

#include <algorithm>
#include <utility>

#include "io/socket_address.h"
#include "io/system.h"

namespace vantage {
namespace {

// Waking a thread costs about as much as sending two messages, or writing a short run.
constexpr size_t kMinQueuedMessageCount = 3;
// Each thread needs under a millisecond for its share. The loop then waits, so datagrams never
// queue for long.
constexpr size_t kMaxQueuedBatchesPerThread = 8;
constexpr size_t kMinQueueCapacity = 16;

}  // namespace

void DatagramSender::Batch::WriteRuns() const {
  for (const RunPart& part : run_parts) {
    const size_t size = part.run->GetPacketSize();
    for (size_t index = 0; index < part.output.size() / size; ++index) {
      part.run->WritePacket(part.first_index + index, part.output.subspan(index * size, size));
    }
  }
}

void DatagramSender::Batch::Send() {
  drop_count = datagrams.Flush();
  departure_time = ReadMonotonicClock();
}

DatagramSender::DatagramSender(EventLoop& loop, int socket, int family, size_t max_thread_count)
    : loop_(loop),
      socket_(socket),
      family_(family),
      max_thread_count_(max_thread_count),
      current_(std::make_unique<Batch>(socket, family)) {}

DatagramSender::~DatagramSender() { ReclaimBatches(/*max_count=*/0); }

void DatagramSender::SendDatagram(const AddressPair& address, size_t size) {
  const size_t message_count = current_->datagrams.GetMessageCount();
  if (message_count == 0) {
    current_->first_send_time = loop_.GetRuntime().GetNow();
  }
  current_->datagrams.Append(address, size);
  if (current_->datagrams.GetMessageCount() > message_count) {
    current_->destinations.set(HashAddress(address.remote) % current_->destinations.size());
  }
  if (current_->datagrams.IsFull()) {
    Flush();
  }
}

void DatagramSender::SendRun(const AddressPair& address,
                             const std::shared_ptr<const PacketRun>& run) {
  if (!current_->datagrams.CanReach(address)) {
    return;
  }
  const size_t size = run->GetPacketSize();
  for (size_t index = 0; index < run->GetPacketCount(); ++index) {
    std::vector<RunPart>& parts = current_->run_parts;
    if (index == 0 || parts.empty()) {
      parts.push_back({run, index, GetBuffer().first(0)});
    }
    parts.back().output = {parts.back().output.data(), parts.back().output.size() + size};
    SendDatagram(address, size);
  }
}

void DatagramSender::FlushIfHalfFull() {
  if (current_->datagrams.IsHalfFull()) {
    Flush();
  }
}

void DatagramSender::Flush() {
  if (!queue_.empty()) {
    ReclaimBatches(std::max(kMinQueueCapacity, kMaxQueuedBatchesPerThread * threads_.size()) - 1);
  }
  const size_t message_count = current_->datagrams.GetMessageCount();
  if (message_count == 0) {
    return;
  }
  const bool is_large = message_count >= kMinQueuedMessageCount || !current_->run_parts.empty();
  // Reordering delays the peer's loss detection, so the loop overtakes no queued batch.
  if (!queue_.empty() || (is_large && loop_.IsBusy() && StartThreads())) {
    QueueCurrentBatch();
  } else {
    current_->WriteRuns();
    current_->Send();
    RecordDeparture(*current_);
  }
}

bool DatagramSender::StartThreads() {
  while (threads_.size() < max_thread_count_) {
    std::jthread thread =
        TryStartThread([this](const std::stop_token& token) { SendQueuedBatches(token); });
    if (!thread.joinable()) {
      break;
    }
    threads_.push_back(std::move(thread));
  }
  return !threads_.empty();
}

// A wake-up takes as long as building several packets, so the threads wake each other.
void DatagramSender::QueueCurrentBatch() {
  if (free_batches_.empty()) {
    free_batches_.push_back(std::make_unique<Batch>(socket_, family_));
  }
  std::unique_lock lock(mutex_);
  const bool needs_wakeup = active_count_ == 0 && taken_count_ == queue_.size();
  queue_.push_back(std::exchange(current_, std::move(free_batches_.back())));
  lock.unlock();
  free_batches_.pop_back();
  if (needs_wakeup) {
    batch_queued_.notify_one();
  }
}

void DatagramSender::ReclaimBatches(size_t max_count) {
  const size_t old_free_count = free_batches_.size();
  std::unique_lock lock(mutex_);
  while (!queue_.empty() && (queue_.size() > max_count || queue_.front()->stage == Stage::kSent)) {
    batch_left_.wait(lock, [this] { return queue_.front()->stage == Stage::kSent; });
    free_batches_.push_back(std::move(queue_.front()));
    queue_.pop_front();
    --taken_count_;
  }
  lock.unlock();
  for (const std::unique_ptr<Batch>& batch : std::span(free_batches_).subspan(old_free_count)) {
    RecordDeparture(*batch);
  }
}

void DatagramSender::RecordDeparture(Batch& batch) {
  last_departure_time_ = std::max(last_departure_time_, batch.departure_time);
  send_delays_.AddBatch(batch.first_send_time, last_departure_time_);
  drop_count_ += batch.drop_count;
  batch.run_parts.clear();
  batch.destinations.reset();
  batch.stage = Stage::kUnwritten;
}

// No thread waits for another. One that finds its batch behind an unsent one leaves it to the
// thread that sends that one.
void DatagramSender::SendQueuedBatches(const std::stop_token& stop_token) {
  RequestShortTimeSlices();
  std::unique_lock lock(mutex_);
  while (batch_queued_.wait(lock, stop_token, [this] { return taken_count_ < queue_.size(); })) {
    Batch& batch = *queue_[taken_count_++];
    ++active_count_;
    const bool has_backlog = taken_count_ < queue_.size();
    lock.unlock();
    if (has_backlog) {
      batch_queued_.notify_one();
    }
    loop_.RunOffloadedWork([&] {
      batch.WriteRuns();
      lock.lock();
      batch.stage = Stage::kWritten;
      while (Batch* sendable = FindSendableBatch()) {
        sendable->stage = Stage::kSending;
        lock.unlock();
        sendable->Send();
        lock.lock();
        sendable->stage = Stage::kSent;
        batch_left_.notify_one();
      }
      lock.unlock();
    });
    lock.lock();
    --active_count_;
  }
}

DatagramSender::Batch* DatagramSender::FindSendableBatch() const {
  decltype(Batch::destinations) blocked_destinations;
  for (const std::unique_ptr<Batch>& batch : queue_) {
    if (batch->stage == Stage::kWritten && (batch->destinations & blocked_destinations).none()) {
      return batch.get();
    }
    if (batch->stage != Stage::kSent) {
      blocked_destinations |= batch->destinations;
    }
  }
  return nullptr;
}

}  // namespace vantage
