#pragma once

#include <bitset>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/send_delay_log.h"
#include "io/datagram_batch.h"
#include "io/event_loop.h"

namespace vantage {

// Sends the datagrams of one UDP socket in batches. While the event loop is busy, its OffloadPool
// encrypts and sends them. Its threads work in parallel, but a batch leaves only after every
// earlier one that shares a destination with it, so each peer gets its datagrams in order. Only a
// batching loop gives up that order, for a batch whose thread has stalled.
class DatagramSender {
 public:
  // `socket` is of `family`, and must outlive the sender.
  DatagramSender(EventLoop& loop, int socket, int family);
  DatagramSender(const DatagramSender&) = delete;
  DatagramSender& operator=(const DatagramSender&) = delete;
  // Waits until the queued batches have left.
  ~DatagramSender();

  // As in DatagramSink.
  MutableByteView GetBuffer() { return current_->datagrams.GetBuffer(); }
  void SendDatagram(const AddressPair& address, size_t size);
  void SendRun(const AddressPair& address, const std::shared_ptr<const PacketRun>& run);
  void EndGsoBatch() { current_->datagrams.EndMessage(); }
  Duration GetSendDelay(Instant send_time) const { return send_delays_.GetDelay(send_time); }

  // Sends the batched datagrams, or passes them to the threads.
  void Flush();
  // The same if the batch might otherwise end in the middle of the next link's turn.
  void FlushIfHalfFull();
  // Datagrams that the kernel refused.
  uint64_t GetDropCount() const { return drop_count_; }

 private:
  enum class Stage : uint8_t { kUnwritten, kWriting, kWritten, kSending, kSent };

  // Consecutive packets of a run, for which a batch has only reserved `output`.
  struct RunPart {
    std::shared_ptr<const PacketRun> run;
    size_t first_index = 0;
    MutableByteView output;
  };

  struct Batch {
    Batch(int socket, int family) : datagrams(socket, family) {}
    void WriteRuns() const;
    void Send();
    void SetStage(Stage new_stage);

    DatagramBatch datagrams;
    // Only the event loop may destroy them.
    std::vector<RunPart> run_parts;
    // By hash. A collision only orders batches that need no order. Empty once later batches may
    // overtake this one.
    std::bitset<512> destinations;
    // The Runtime's time at the first datagram.
    Instant first_send_time;
    Instant departure_time;
    size_t drop_count = 0;
    // Guarded by `mutex_` while the batch is queued, as is `destinations`.
    Stage stage = Stage::kUnwritten;
    // While the stage is kWriting or kSending: when its thread counts as stalled.
    Instant stall_time = kDistantFuture;
    OffloadPool::Handle task;
  };

  void QueueCurrentBatch();
  // Takes back the batches that have left, and waits until at most `max_count` remain.
  void ReclaimBatches(size_t max_count);
  void RecordDeparture(Batch& batch);
  // Any thread may call it.
  void WriteAndSend(Batch& batch);
  // The same holds here. `lock` holds `mutex_`.
  void SendWrittenBatches(std::unique_lock<std::mutex>& lock);
  // Returns the first written batch whose predecessors to the same peers have left, or null.
  Batch* FindSendableBatch() const;

  EventLoop& loop_;
  int socket_;
  int family_;
  std::unique_ptr<Batch> current_;
  std::vector<std::unique_ptr<Batch>> free_batches_;
  SendDelayLog send_delays_;
  Instant last_departure_time_ = kDistantPast;
  uint64_t drop_count_ = 0;

  std::mutex mutex_;
  std::condition_variable batch_left_;
  // The calls of WriteAndSend(), which may outlast their own batch.
  size_t active_count_ = 0;
  // Only the event loop changes it.
  std::deque<std::unique_ptr<Batch>> queue_;
};

}  // namespace vantage
