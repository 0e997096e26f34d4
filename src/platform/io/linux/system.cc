#include "io/system.h"

#include <fcntl.h>
#include <linux/sched.h>
#include <malloc.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <ctime>

#include "io/system_primitives.h"

namespace vantage {
namespace {

Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Instant ReadMonotonicClock() { return Instant(ReadClock(CLOCK_BOOTTIME)); }

Duration ReadPreciseWallClock() { return ReadClock(CLOCK_REALTIME); }

Duration ReadThreadCpuTime() { return ReadClock(CLOCK_THREAD_CPUTIME_ID); }

void FillWithEntropy(MutableByteView output) {
  CheckInvariant(getentropy(output.data(), output.size()) == 0, "getentropy() succeeds");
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

int GetCurrentCore() { return sched_getcpu(); }

void AvoidCore(int core) {
  cpu_set_t cores;
  if (sched_getaffinity(getpid(), sizeof(cores), &cores) == 0) {
    if (core >= 0) {
      CPU_CLR(core, &cores);
    }
    sched_setaffinity(0, sizeof(cores), &cores);
  }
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
