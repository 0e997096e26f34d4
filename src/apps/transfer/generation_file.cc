#include "transfer/generation_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "crypto/hash.h"
#include "io/descriptor.h"

namespace vantage::transfer {
namespace {

// Any user can create an entry at `path`, so only this user's own regular file counts.
Descriptor OpenOwnFile(const std::filesystem::path& path, int flags) {
  Descriptor file(open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status;
  if (!file.IsOpen() || fstat(file.Get(), &status) != 0 || !S_ISREG(status.st_mode) ||
      status.st_uid != geteuid() || status.st_nlink != 1) {
    return {};
  }
  return file;
}

}  // namespace

std::filesystem::path GetGenerationPath(ByteView ca_key, std::string_view node_name) {
  return fmt::format("/dev/shm/vantage-order-v1-{}-{:016x}", geteuid(),
                     ComputeFingerprint(ComputeSha256({ca_key, AsBytes(node_name)})));
}

std::optional<Instant> ReadGeneration(const std::filesystem::path& path) {
  const Descriptor file = OpenOwnFile(path, O_RDONLY);
  Duration::rep time_ns = 0;
  if (!file.IsOpen() || pread(file.Get(), &time_ns, sizeof(time_ns), 0) != sizeof(time_ns)) {
    return std::nullopt;
  }
  return Instant(Duration(time_ns));
}

bool WriteGeneration(const std::filesystem::path& path, Instant generation,
                     const std::filesystem::path& history_path) {
  const Descriptor file = OpenOwnFile(path, O_WRONLY | O_CREAT);
  const Duration::rep time_ns = generation.time_since_epoch().count();
  std::error_code error;
  const std::string content =
      std::string(reinterpret_cast<const char*>(&time_ns), sizeof(time_ns)) +
      std::filesystem::absolute(history_path, error).string();
  if (file.IsOpen() &&
      pwrite(file.Get(), content.data(), content.size(), 0) == std::ssize(content) &&
      ftruncate(file.Get(), std::ssize(content)) == 0) {
    return true;
  }
  unlink(path.c_str());
  return false;
}

}  // namespace vantage::transfer
