#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"

namespace vantage::transfer {

// Returns FileSystem::GetTime() minus GetUptime(), which changes only when the wall clock is set.
Duration ReadClockOffset(FileSystem& file_system);

// The clock offsets under which this process has set change times. Thread-safe.
class ClockOffsetLog {
 public:
  void RecordOffset(FileSystem& file_system);
  // Returns by how much each other offset that was recorded after `min_uptime` exceeds `offset`.
  std::vector<Duration> ListClockLeads(Duration offset, Duration min_uptime) const;

 private:
  struct Sample {
    Duration offset{};
    // When it was last recorded.
    Duration uptime{};
  };

  mutable std::mutex mutex_;
  // Oldest first.
  std::deque<Sample> samples_;
};

}  // namespace vantage::transfer
