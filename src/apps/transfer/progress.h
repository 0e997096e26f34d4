#pragma once

#include <atomic>
#include <cstdint>

#include "transfer/messages.h"

namespace vantage::transfer {

// Counters of one transfer, which another thread may read while it runs.
struct Progress {
  void SetTotals(const Header& header) {
    total_file_count = header.file_count;
    total_byte_count = header.byte_count;
    has_totals = true;
  }

  std::atomic<bool> has_totals = false;
  std::atomic<uint64_t> total_file_count = 0;
  std::atomic<uint64_t> total_byte_count = 0;
  // File bytes whose hashes this side has sent, in the current attempt.
  std::atomic<uint64_t> listed_byte_count = 0;
  // Transferred, resumed or unchanged, in the current attempt.
  std::atomic<uint64_t> finished_byte_count = 0;
  // File bytes that crossed the stream, in all attempts.
  std::atomic<uint64_t> transferred_byte_count = 0;
  // True while the server of a queued upload performs no I/O in its share.
  std::atomic<bool> is_waiting_for_turn = false;
};

}  // namespace vantage::transfer
