#include "file_system/linux/write_probe_process.h"

#include <fcntl.h>
#include <linux/close_range.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <string>
#include <vector>

namespace vantage::transfer {
namespace {

constexpr size_t kStackSize = size_t{64} << 10;
// A smaller file can fit into its inode.
constexpr std::array<char, 4096> kBlock{};

struct ProbeArguments {
  int directory_descriptor = -1;
  bool writes_block = false;
  // The kernel takes write access to the mount before it finds that this name is too long.
  std::string impossible_name = std::string(2048, 'x');
};

// It shares the memory of its parent, so it makes only raw system calls.
int RunChild(void* pointer) {
  const auto& arguments = *static_cast<const ProbeArguments*>(pointer);
  if (syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL) != 0 ||
      syscall(SYS_fchdir, arguments.directory_descriptor) != 0 ||
      syscall(SYS_close_range, 0, ~0U, CLOSE_RANGE_UNSHARE) != 0) {
    return 0;
  }
  syscall(SYS_unlinkat, AT_FDCWD, arguments.impossible_name.c_str(), 0);
  if (!arguments.writes_block) {
    return 0;
  }
  const auto file = syscall(SYS_openat, AT_FDCWD, ".", O_TMPFILE | O_WRONLY, 0600);
  const bool is_written = file >= 0 &&
                          syscall(SYS_write, file, kBlock.data(), kBlock.size()) >= 0 &&
                          syscall(SYS_fdatasync, file) == 0;
  return is_written ? 0 : errno;
}

}  // namespace

// No signal ends a call that waits for a frozen file system, so a thread would keep the daemon and
// its sockets until the thaw. A child without descriptors makes the calls instead.
int RunWriteProbe(int directory_descriptor, bool writes_block) {
  ProbeArguments arguments{directory_descriptor, writes_block};
  std::vector<char> stack(kStackSize);
  sigset_t all_signals;
  sigset_t old_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals);
  const pid_t child = clone(RunChild, stack.data() + stack.size(),
                            CLONE_VM | CLONE_VFORK | CLONE_FILES, &arguments);
  int status = 0;
  const bool has_exited =
      child > 0 && waitpid(child, &status, __WALL) == child && WIFEXITED(status);
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  return has_exited ? WEXITSTATUS(status) : 0;
}

}  // namespace vantage::transfer
