#include "io/system.h"

#include <fcntl.h>
#include <linux/sched.h>
#include <malloc.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <system_error>
#include <utility>

namespace vantage {
namespace {

Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Instant ReadMonotonicClock() { return Instant(ReadClock(CLOCK_BOOTTIME)); }

WallTime ReadWallClock() {
  return WallTime(std::chrono::floor<std::chrono::seconds>(ReadClock(CLOCK_REALTIME)));
}

Duration ReadThreadCpuTime() { return ReadClock(CLOCK_THREAD_CPUTIME_ID); }

void TimestampConverter::UpdateOffset() {
  constexpr Duration kTolerance = 20us;
  // The two wall clock readings bracket the true offset even if the thread is preempted.
  const Duration before = ReadClock(CLOCK_REALTIME);
  const Duration monotonic = ReadClock(CLOCK_BOOTTIME);
  const Duration after = ReadClock(CLOCK_REALTIME);
  const Duration min_offset = before - monotonic;
  const Duration max_offset = after - monotonic;
  const bool was_stepped =
      min_offset > max_offset_ + kTolerance || max_offset < min_offset_ - kTolerance;
  min_offset_ = was_stepped ? min_offset : std::max(min_offset_, min_offset);
  max_offset_ = was_stepped ? max_offset : std::min(max_offset_, max_offset);
  lowest_offset_ = std::min(lowest_offset_, min_offset_);
}

void SystemRandom::Fill(MutableByteView output) {
  for (uint8_t& byte : output) {
    if (available_size_ == 0) {
      CheckInvariant(getentropy(buffer_.data(), buffer_.size()) == 0, "getentropy() succeeds");
      available_size_ = buffer_.size();
    }
    byte = std::exchange(buffer_[--available_size_], 0);
  }
}

size_t RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

void ReserveDescriptors(size_t count) {
  const Descriptor last(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(count) - 1));
}

void LowerThreadPriority() {
  // On Linux the nice value belongs to the thread.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + 5);
}

void RequestShortTimeSlices() {
  // Long enough for a normal turn of the event loop.
  constexpr Duration kTimeSlice = 500us;
  // The kernel's struct sched_attr, whose header conflicts with the C library's.
  struct {
    uint32_t size;
    uint32_t policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns;
    uint64_t deadline_ns;
    uint64_t period_ns;
  } attributes{.size = sizeof(attributes),
               .flags = SCHED_FLAG_KEEP_POLICY | SCHED_FLAG_RESET_ON_FORK,
               .nice = getpriority(PRIO_PROCESS, 0),
               .runtime_ns = kTimeSlice / 1ns};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

size_t GetStageThreadCount() {
  // The event loop cannot keep more of them busy.
  constexpr int kMaxThreadCount = 4;
  cpu_set_t cores;
  // The call fails only if the machine has more cores than the set holds.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0
             ? std::min(CPU_COUNT(&cores) / 2, kMaxThreadCount)
             : kMaxThreadCount;
}

std::jthread TryStartThread(std::function<void(const std::stop_token&)> function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error&) {
    return {};
  }
}

Result<> CatchThreadFailure(const std::function<Result<>()>& function) {
  try {
    return function();
  } catch (const std::system_error& error) {
    return MakeError(ErrorCode::kOverloaded, "cannot start a thread: {}", error.what());
  }
}

Result<std::optional<Descriptor>> TryLockFile(const std::filesystem::path& path) {
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (struct stat directory{};
      file.IsOpen() && stat((path.parent_path() / ".").c_str(), &directory) == 0) {
    // A file that root creates must not lock out the directory's owner. Fails for other users.
    std::ignore = fchown(file.Get(), directory.st_uid, directory.st_gid);
  } else if (errno == EEXIST) {
    file = Descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
  }
  if (file.IsOpen() && flock(file.Get(), LOCK_EX | LOCK_NB) == 0) {
    return file;
  }
  const int error_number = errno;
  if (error_number == EWOULDBLOCK) {
    return std::nullopt;
  }
  return MakeSystemError("cannot lock " + path.string(), error_number);
}

void TrimHeap() { malloc_trim(0); }

}  // namespace vantage
