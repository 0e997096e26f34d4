#include "io/volatile_record.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "io/descriptor.h"

namespace vantage {
namespace {

// Any user can create files in /dev/shm, and in a chroot it may be on a disk.
Descriptor OpenPrivateMemoryFile(const std::filesystem::path& path, int flags) {
  Descriptor file(open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status{};
  struct statfs file_system{};
  const bool is_valid = fstat(file.Get(), &status) == 0 && status.st_uid == geteuid() &&
                        status.st_nlink == 1 && fstatfs(file.Get(), &file_system) == 0 &&
                        file_system.f_type == TMPFS_MAGIC;
  return is_valid ? std::move(file) : Descriptor();
}

}  // namespace

VolatileRecord::VolatileRecord(std::string_view name)
    : path_(fmt::format("/dev/shm/vantage-{}-{}", geteuid(), name)) {}

bool VolatileRecord::HasContent(ByteView content) const {
  Bytes buffer(content.size());
  return read(OpenPrivateMemoryFile(path_, O_RDONLY).Get(), buffer.data(), buffer.size()) ==
             std::ssize(content) &&
         std::ranges::equal(buffer, content);
}

void VolatileRecord::Write(ByteView content) const {
  if (write(OpenPrivateMemoryFile(path_, O_WRONLY | O_CREAT).Get(), content.data(),
            content.size()) != std::ssize(content)) {
    unlink(path_.c_str());
  }
}

}  // namespace vantage
