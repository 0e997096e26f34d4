#pragma once

#include <atomic>
#include <cstdint>

namespace vantage::transfer {

// Counters of one transfer, which another thread may read while it runs.
struct Progress {
  void SetTotals(uint64_t file_count, uint64_t byte_count) {
    total_file_count = file_count;
    total_byte_count = byte_count;
    has_totals = true;
  }

  std::atomic<bool> has_totals = false;
  std::atomic<uint64_t> total_file_count = 0;
  std::atomic<uint64_t> total_byte_count = 0;
  // Bytes of the manifest, and of the destination's hashed files, in the current attempt.
  std::atomic<uint64_t> compared_byte_count = 0;
  // Transferred, resumed or unchanged, in the current attempt.
  std::atomic<uint64_t> finished_byte_count = 0;
  // File bytes that crossed the stream, in all attempts.
  std::atomic<uint64_t> transferred_byte_count = 0;
  // The part of those that came from members other than the source.
  std::atomic<uint64_t> peer_byte_count = 0;
  // How many more would have crossed it without deltas. Only a receiver counts them.
  std::atomic<uint64_t> delta_saved_byte_count = 0;
};

}  // namespace vantage::transfer
