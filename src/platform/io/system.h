#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <optional>
#include <thread>

#include "base/error.h"
#include "base/random.h"
#include "base/units.h"
#include "io/descriptor.h"

// Process-wide facilities of the operating system.

namespace vantage {

// Reads CLOCK_BOOTTIME, which counts suspend.
Instant ReadMonotonicClock();
WallTime ReadWallClock();
// Of the calling thread, in user and kernel mode.
Duration ReadThreadCpuTime();

// Converts CLOCK_REALTIME timestamps, which the kernel puts on datagrams, to the monotonic clock.
// The clocks slew together, so their offset changes only when the wall clock is stepped.
class TimestampConverter {
 public:
  // Call after reading timestamps and before converting them.
  void UpdateOffset();
  // Call once no timestamp from before the last UpdateOffset() is left to convert.
  void ForgetEarlierOffsets() { lowest_offset_ = min_offset_; }
  // Errs towards late times, which cannot lower a link's base delay. A timestamp may be from either
  // side of a step, so the error is then up to the step's size.
  Instant Convert(Duration time_since_epoch) const {
    return Instant(time_since_epoch - lowest_offset_);
  }

 private:
  // Bounds on the current offset, which each reading narrows.
  Duration min_offset_{};
  Duration max_offset_{};
  Duration lowest_offset_{};
};

// Cryptographic, and buffered because the core draws a few bytes at a time. Not thread-safe.
class SystemRandom final : public RandomSource {
 public:
  void Fill(MutableByteView output) override;

 private:
  std::array<uint8_t, 256> buffer_{};  // The most that getentropy() returns.
  size_t available_size_ = 0;
};

// Raises the soft RLIMIT_NOFILE to the hard limit and returns it.
size_t RaiseDescriptorLimit();
// Grows the kernel's descriptor table to `count` entries. Call it before a second thread exists:
// afterwards each doubling blocks its caller for an RCU grace period, which takes tens of ms.
void ReserveDescriptors(size_t count);

// Asks the scheduler for short time slices for the calling thread. It then runs soon after a
// wake-up on a machine whose cores are busy, but gets no more CPU time. Linux before 6.12 ignores
// this.
void RequestShortTimeSlices();

// Gives the calling thread a third of its creator's weight on a contended core.
void LowerThreadPriority();

// The core that runs the calling thread, or -1 if that is unknown.
int GetCurrentCore();
// Lets the calling thread run on the main thread's cores, except for `core` unless that is -1.
void AvoidCore(int core);

// Returns how many threads one stage of the data plane may have beside the event loop: half of the
// process's cores, and at most four. A single core gets none.
size_t GetStageThreadCount();

// The result is not joinable if the process is at its limit of threads.
std::jthread TryStartThread(std::function<void(const std::stop_token&)> function);
// Runs `function`, and fails with kOverloaded if it throws because it cannot start a thread.
Result<> CatchThreadFailure(const std::function<Result<>()>& function);

// Locks `path`, creating it if necessary, until the result is closed or the process ends. Returns
// std::nullopt if another process holds the lock.
Result<std::optional<Descriptor>> TryLockFile(const std::filesystem::path& path);

// Returns the heap's free pages to the system.
void TrimHeap();

}  // namespace vantage
