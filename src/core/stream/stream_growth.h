#pragma once

#include <cstdint>

namespace vantage {

// What received frames have added to their streams, which is the peers' demand: duplicates do not
// count, and lost data does once a later frame has skipped it.
struct StreamGrowth {
  // A longer message is bulk, so further interactive data is the traffic of an open stream.
  static constexpr uint64_t kMaxInitialSize = 48 * 1024;
  // Beyond the largest lookup, the data is probably a further message.
  static constexpr uint64_t kMaxLookupSize = 20'000;

  // A stream's highest received offset has moved from `old_offset` to `new_offset`. See
  // Stream::is_reused.
  void AddRange(uint64_t old_offset, uint64_t new_offset, bool is_reused) {
    started_count += old_offset == 0 && new_offset > 0 ? 1 : 0;
    (old_offset < kMaxInitialSize ? initial_bytes : later_bytes) += new_offset - old_offset;
    repeated_bytes += old_offset < kMaxLookupSize && !is_reused ? 0 : new_offset - old_offset;
  }

  // The streams that have received their first data.
  uint64_t started_count = 0;
  uint64_t initial_bytes = 0;
  uint64_t later_bytes = 0;
  // The part of both that is beyond kMaxLookupSize, or in a later exchange of its stream.
  uint64_t repeated_bytes = 0;
};

}  // namespace vantage
