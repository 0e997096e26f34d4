#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

#include "base/error.h"
#include "base/random.h"
#include "base/units.h"
#include "io/descriptor.h"

// Process-wide facilities of the operating system.

namespace vantage {

// Reads CLOCK_BOOTTIME, which counts suspend.
Instant ReadMonotonicClock();
WallTime ReadWallClock();

// Converts CLOCK_REALTIME timestamps, which the kernel puts on datagrams, to the monotonic clock.
// The clocks slew together, so their offset changes only when the wall clock is stepped.
class TimestampConverter {
 public:
  // Returns true if the wall clock was stepped since the last call. Timestamps taken before the
  // step then convert wrongly.
  bool UpdateOffset();
  // Errs towards late times, which cannot lower a link's base delay.
  Instant Convert(Duration time_since_epoch) const {
    return Instant(time_since_epoch - min_offset_);
  }

 private:
  // Bounds on the offset, which each reading narrows.
  Duration min_offset_{};
  Duration max_offset_{};
};

// Cryptographic, and buffered because the core draws a few bytes at a time. Not thread-safe.
class SystemRandom final : public RandomSource {
 public:
  void Fill(MutableByteView output) override;

 private:
  std::array<uint8_t, 1024> buffer_{};
  size_t available_size_ = 0;
};

// Raises the soft RLIMIT_NOFILE to the hard limit and returns it.
size_t RaiseDescriptorLimit();

// Locks `path`, creating it if necessary, until the result is closed or the process ends. Returns
// std::nullopt if another process holds the lock.
Result<std::optional<Descriptor>> TryLockFile(const std::filesystem::path& path);

// Returns the heap's free pages to the system.
void TrimHeap();

}  // namespace vantage
