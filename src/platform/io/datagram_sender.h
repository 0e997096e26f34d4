#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/send_delay_log.h"
#include "io/datagram_batch.h"
#include "io/event_loop.h"

namespace vantage {

// Sends the datagrams of one UDP socket in batches, in order. While the event loop is busy, a
// thread makes the system calls for batches that go to many peers.
class DatagramSender {
 public:
  // `socket` is of `family`, and must outlive the sender.
  DatagramSender(EventLoop& loop, int socket, int family);

  // As in DatagramSink.
  MutableByteView GetBuffer() { return current_->datagrams.GetBuffer(); }
  void SendDatagram(const AddressPair& address, size_t size);
  void EndGsoBatch() { current_->datagrams.EndMessage(); }
  Duration GetSendDelay(Instant send_time) const { return send_delays_.GetDelay(send_time); }

  // Sends the batched datagrams, or passes them to the thread.
  void Flush();
  // Datagrams that the kernel refused.
  uint64_t GetDropCount() const { return drop_count_; }

 private:
  struct Batch {
    Batch(int socket, int family) : datagrams(socket, family) {}
    void Send();

    DatagramBatch datagrams;
    // The Runtime's time at the first datagram.
    Instant first_send_time;
    Instant departure_time;
    size_t drop_count = 0;
  };

  // Returns true if the thread runs.
  bool StartThread();
  void QueueCurrentBatch();
  // Takes back the batches that the thread has sent, and waits until fewer than the maximum remain.
  void ReclaimBatches();
  void RecordDeparture(const Batch& batch);
  void SendQueuedBatches(const std::stop_token& stop_token);

  EventLoop& loop_;
  int socket_;
  int family_;
  std::unique_ptr<Batch> current_;
  std::vector<std::unique_ptr<Batch>> free_batches_;
  SendDelayLog send_delays_;
  uint64_t drop_count_ = 0;

  std::mutex mutex_;
  std::condition_variable_any condition_;
  // Only the event loop changes it. The thread has sent the first `sent_count_`.
  std::deque<std::unique_ptr<Batch>> queue_;
  size_t sent_count_ = 0;
  // Starts when it is first needed, and sends what is queued before it ends.
  std::jthread thread_;
};

}  // namespace vantage
