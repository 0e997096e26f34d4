#include "io/system.h"

#include <malloc.h>

#include <bit>
#include <chrono>

#include "io/system_primitives.h"
#include "io/windows/security.h"

namespace vantage {

// The performance counter, which counts suspend.
Instant ReadMonotonicClock() {
  return Instant(std::chrono::steady_clock::now().time_since_epoch());
}

Duration ReadPreciseWallClock() { return std::chrono::system_clock::now().time_since_epoch(); }

Duration ReadThreadCpuTime() {
  FILETIME unused;
  FILETIME kernel_time{};
  FILETIME user_time{};
  GetThreadTimes(GetCurrentThread(), &unused, &unused, &kernel_time, &user_time);
  return (std::bit_cast<int64_t>(kernel_time) + std::bit_cast<int64_t>(user_time)) * 100ns;
}

void FillWithEntropy(MutableByteView output) {
  CheckInvariant(NT_SUCCESS(BCryptGenRandom(nullptr, output.data(), output.size(),
                                            BCRYPT_USE_SYSTEM_PREFERRED_RNG)),
                 "BCryptGenRandom() succeeds");
}

// Windows has no such limit, but each turn of the event loop polls every socket.
size_t RaiseDescriptorLimit() { return 16'384; }

void ReserveDescriptors(size_t /*count*/) {}

void LowerThreadPriority() { SetThreadPriority(GetCurrentThread(), THREAD_PRIORITY_BELOW_NORMAL); }

// Windows favours a thread that has just woken by itself.
void RequestShortTimeSlices() {}

// Only an office needs them.
size_t GetStageThreadCount() { return 0; }
int GetCurrentCore() { return -1; }
void AvoidCore(int /*core*/) {}

Result<std::optional<Descriptor>> TryLockFile(const std::filesystem::path& path) {
  Descriptor file = AdoptHandle(CreateFileW(
      path.c_str(), GENERIC_READ | GENERIC_WRITE, FILE_SHARE_READ | FILE_SHARE_WRITE,
      SecurityAttributes::ForPrivateFile(path).Get(), OPEN_ALWAYS, FILE_ATTRIBUTE_NORMAL, nullptr));
  OVERLAPPED range{};
  if (file.IsOpen() &&
      CheckWin32Call(LockFileEx(ToHandle(file), LOCKFILE_EXCLUSIVE_LOCK | LOCKFILE_FAIL_IMMEDIATELY,
                                0, 1, 0, &range))) {
    return file;
  }
  const int error_number = errno;
  if (error_number == -ERROR_LOCK_VIOLATION) {
    return std::nullopt;
  }
  return MakeSystemError("cannot lock " + path.string(), error_number);
}

void TrimHeap() { _heapmin(); }

}  // namespace vantage
