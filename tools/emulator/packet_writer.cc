#include "emulator/packet_writer.h"

#include <unistd.h>

#include <algorithm>
#include <iterator>

#include "emulator/system.h"

namespace vantage::testbed {
namespace {

constexpr size_t kMaxUnwrittenCount = 65'536;

}  // namespace

PacketWriter::PacketWriter(TimingHistogram& timing_error, Duration max_inline_lateness)
    : timing_error_(timing_error),
      max_inline_lateness_(max_inline_lateness),
      thread_([this](const std::stop_token& stop_token) { RunThread(stop_token); }) {}

void PacketWriter::Deliver(Delivery delivery, Instant now) {
  if (unwritten_count_ == 0 && now - delivery.due <= max_inline_lateness_) {
    WritePacket(delivery);
  } else if (unwritten_count_ < kMaxUnwrittenCount) {
    ++unwritten_count_;
    held_.push_back(std::move(delivery));
  } else {
    ++drop_count_;
  }
}

void PacketWriter::Flush() {
  if (held_.empty()) {
    return;
  }
  {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(held_, std::back_inserter(queue_));
  }
  held_.clear();
  queue_changed_.notify_one();
}

void PacketWriter::WritePacket(const Delivery& delivery) {
  timing_error_.AddSample(ReadMachineClock() - delivery.due);
  if (write(delivery.descriptor, delivery.packet.data(), delivery.packet.size()) < 0) {
    ++drop_count_;
  }
}

void PacketWriter::RunThread(const std::stop_token& stop_token) {
  std::vector<Delivery> batch;
  while (!stop_token.stop_requested()) {
    {
      std::unique_lock lock(mutex_);
      queue_changed_.wait(lock, stop_token, [this] { return !queue_.empty(); });
      batch.swap(queue_);
    }
    for (const Delivery& delivery : batch) {
      WritePacket(delivery);
    }
    unwritten_count_ -= batch.size();
    batch.clear();
  }
}

}  // namespace vantage::testbed
