#pragma once

#include <atomic>
#include <cstdint>

#include "transfer/messages.h"

namespace vantage::transfer {

// Counters of one transfer, which another thread may read while it runs.
struct Progress {
  void SetTotals(FileCounts totals) {
    total_file_count = totals.file_count;
    total_byte_count = totals.byte_count;
    has_totals = true;
  }

  std::atomic<bool> has_totals = false;
  std::atomic<uint64_t> total_file_count = 0;
  std::atomic<uint64_t> total_byte_count = 0;
  // Transferred, resumed or unchanged, in the current attempt.
  std::atomic<uint64_t> finished_byte_count = 0;
  // File bytes that crossed the stream, in all attempts.
  std::atomic<uint64_t> transferred_byte_count = 0;
  // Set when the transfer succeeds.
  std::atomic<uint64_t> unchanged_file_count = 0;
};

}  // namespace vantage::transfer
