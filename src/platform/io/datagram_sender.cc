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
// Ten times what a batch takes. Its few peers then see a loss, which is better than that all of the
// node's peers wait for a core that the hypervisor has stopped.
constexpr Duration kMinStallDuration = 4ms;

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

void DatagramSender::Batch::SetStage(Stage new_stage) {
  stage = new_stage;
  stall_time = stage == Stage::kWriting || stage == Stage::kSending
                   ? ReadMonotonicClock() + kMinStallDuration
                   : kDistantFuture;
}

DatagramSender::DatagramSender(EventLoop& loop, int socket, int family)
    : loop_(loop),
      socket_(socket),
      family_(family),
      current_(std::make_unique<Batch>(socket, family)) {}

DatagramSender::~DatagramSender() {
  for (const std::unique_ptr<Batch>& batch : queue_) {
    batch->task.Finish();
  }
  std::unique_lock lock(mutex_);
  batch_left_.wait(lock, [this] { return active_count_ == 0; });
}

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
    ReclaimBatches(std::max(kMinQueueCapacity,
                            kMaxQueuedBatchesPerThread * loop_.GetOffloadPool().GetThreadCount()) -
                   1);
  }
  const size_t message_count = current_->datagrams.GetMessageCount();
  if (message_count == 0) {
    return;
  }
  const bool is_large = message_count >= kMinQueuedMessageCount || !current_->run_parts.empty();
  // Reordering delays the peer's loss detection, so the loop overtakes no queued batch.
  if (!queue_.empty() || (is_large && loop_.ShouldOffload())) {
    QueueCurrentBatch();
  } else {
    current_->WriteRuns();
    current_->Send();
    RecordDeparture(*current_);
  }
}

void DatagramSender::QueueCurrentBatch() {
  if (free_batches_.empty()) {
    free_batches_.push_back(std::make_unique<Batch>(socket_, family_));
  }
  Batch& batch = *current_;
  std::unique_lock lock(mutex_);
  queue_.push_back(std::exchange(current_, std::move(free_batches_.back())));
  lock.unlock();
  free_batches_.pop_back();
  batch.task = loop_.GetOffloadPool().Submit(
      OffloadPool::TaskKind::kDatagrams, [this, &batch] { WriteAndSend(batch); }, nullptr);
}

void DatagramSender::ReclaimBatches(size_t max_count) {
  const size_t old_free_count = free_batches_.size();
  std::unique_lock lock(mutex_);
  for (auto entry = queue_.begin(); entry != queue_.end();) {
    Batch& batch = **entry;
    if (batch.stage == Stage::kSent) {
      batch.task.Detach();
      free_batches_.push_back(std::move(*entry));
      entry = queue_.erase(entry);
    } else if (batch.destinations.none()) {
      ++entry;
    } else if (loop_.IsBatching() && ReadMonotonicClock() >= batch.stall_time) {
      batch.destinations.reset();
      SendWrittenBatches(lock);
    } else if (queue_.size() <= max_count) {
      break;
    } else if (batch.stage == Stage::kUnwritten) {
      lock.unlock();
      batch.task.Finish();
      lock.lock();
    } else {
      batch_left_.wait_for(lock, kMinStallDuration);
    }
  }
  lock.unlock();
  for (const std::unique_ptr<Batch>& batch : std::span(free_batches_).subspan(old_free_count)) {
    RecordDeparture(*batch);
  }
}

void DatagramSender::RecordDeparture(Batch& batch) {
  // The log needs the batches in their order.
  if (batch.destinations.any()) {
    last_departure_time_ = std::max(last_departure_time_, batch.departure_time);
    send_delays_.AddBatch(batch.first_send_time, last_departure_time_);
  }
  drop_count_ += batch.drop_count;
  batch.run_parts.clear();
  batch.destinations.reset();
  batch.stage = Stage::kUnwritten;
}

// No thread waits for another. One that finds its batch behind an unsent one leaves it to the
// thread that sends that one.
void DatagramSender::WriteAndSend(Batch& batch) {
  std::unique_lock lock(mutex_);
  ++active_count_;
  if (!batch.run_parts.empty()) {
    batch.SetStage(Stage::kWriting);
    lock.unlock();
    batch.WriteRuns();
    lock.lock();
  }
  batch.SetStage(Stage::kWritten);
  SendWrittenBatches(lock);
  --active_count_;
  batch_left_.notify_one();
}

void DatagramSender::SendWrittenBatches(std::unique_lock<std::mutex>& lock) {
  while (Batch* sendable = FindSendableBatch()) {
    sendable->SetStage(Stage::kSending);
    lock.unlock();
    sendable->Send();
    lock.lock();
    sendable->SetStage(Stage::kSent);
    batch_left_.notify_one();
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
