#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "emulator/timing_histogram.h"

namespace vantage::testbed {

struct Delivery {
  int descriptor = -1;
  Bytes packet;
  Instant due;
};

// Writes packets to TUN devices, in order. A write runs the destination's network stack and wakes
// its application, which is most of the emulator's work. So the caller's thread writes while it
// keeps up, which costs no extra wake-up, and this object's thread takes over when it falls behind.
class PacketWriter {
 public:
  // Records in `timing_error`, which must outlive the writer, how late each packet is written.
  // The thread takes over at a packet that is later than `max_inline_lateness`.
  PacketWriter(TimingHistogram& timing_error, Duration max_inline_lateness);

  // Writes the packet or holds it for Flush(). Only one thread may call these two.
  void Deliver(Delivery delivery, Instant now);
  void Flush();

  // Counts failed writes and packets that exceeded the queue's bound.
  uint64_t GetDropCount() const { return drop_count_; }

 private:
  void WritePacket(const Delivery& delivery);
  void RunThread(const std::stop_token& stop_token);

  TimingHistogram& timing_error_;
  Duration max_inline_lateness_;
  std::vector<Delivery> held_;
  std::atomic<size_t> unwritten_count_ = 0;  // Held, queued or being written by the thread.
  std::atomic<uint64_t> drop_count_ = 0;
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::vector<Delivery> queue_;  // Guarded by `mutex_`.
  std::jthread thread_;
};

}  // namespace vantage::testbed
