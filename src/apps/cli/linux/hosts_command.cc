#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <ctime>
#include <memory>
#include <thread>

#include "cli/commands.h"
#include "gateway/hosts_file.h"
#include "io/descriptor.h"
#include "io/durable_file.h"
#include "io/linux/signal_mask.h"

namespace vantage {
namespace {

constexpr size_t kMaxSourceSize = size_t{4} << 20;
// Lists that block advertisements make a hosts file large.
constexpr size_t kMaxOutputSize = size_t{256} << 20;
constexpr timespec kPollInterval{.tv_sec = 1};
// Of the final removal, while another program has the output open.
constexpr int kMaxRemovalAttemptCount = 50;
constexpr Duration kRemovalInterval = 100ms;

// Fails for anything but a regular file, whose read cannot block.
Result<std::string> ReadOpenFile(const Descriptor& file, const std::string& path, size_t max_size) {
  struct stat status = {};
  if (!file.IsOpen() || fstat(file.Get(), &status) != 0) {
    return MakeSystemError("cannot open " + path, errno);
  }
  if (!S_ISREG(status.st_mode) || static_cast<size_t>(status.st_size) > max_size) {
    return MakeError(ErrorCode::kIo, "{} is not a regular file of at most {} bytes", path,
                     max_size);
  }
  std::string text(status.st_size, '\0');
  if (pread(file.Get(), text.data(), text.size(), 0) != status.st_size) {
    return MakeError(ErrorCode::kIo, "cannot read all of {}", path);
  }
  return text;
}

// The daemon's user controls the file, so only the configuration says which names are allowed.
Result<HostEntries> LoadEntries(const Config& config) {
  const std::string path = config.state_directory / kHostsFileName;
  if (!config.resolver || IsMissingPath(path)) {
    return HostEntries();
  }
  const Descriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  return ReadOpenFile(file, path, kMaxSourceSize)
      .and_then(ParseHostEntries)
      .map([&](HostEntries entries) {
        std::erase_if(entries,
                      [&](const auto& entry) { return !config.resolver->AllowsName(entry.first); });
        return entries;
      });
}

// Changes the content of `file` from `previous` to `next`, durably. A failure sets errno.
bool WriteDifference(const Descriptor& file, const std::string& previous, const std::string& next) {
  const off_t offset = std::ranges::mismatch(previous, next).in1 - previous.begin();
  const ssize_t size = std::ssize(next) - offset;
  if (size > 0 && fallocate(file.Get(), FALLOC_FL_KEEP_SIZE, offset, size) != 0 &&
      errno == ENOSPC) {
    return false;
  }
  return pwrite(file.Get(), &next[offset], size, offset) == size &&
         ftruncate(file.Get(), std::ssize(next)) == 0 && fsync(file.Get()) == 0;
}

// Returns false if another program has the file open. The lease keeps others from opening it until
// this is done. The file is edited in place, so that it keeps its owner, mode, labels and mounts.
Result<bool> UpdateOutput(const std::string& path, const HostEntries& entries) {
  const Descriptor file(open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!file.IsOpen() || fcntl(file.Get(), F_SETLEASE, F_WRLCK) != 0) {
    return errno == EAGAIN ? Result<bool>(false) : MakeSystemError("cannot lock " + path, errno);
  }
  return ReadOpenFile(file, path, kMaxOutputSize).and_then([&](std::string text) -> Result<bool> {
    for (std::string& step : PlanHostsEdit(text, entries)) {
      if (!WriteDifference(file, text, step)) {
        return MakeSystemError("cannot write " + path, errno);
      }
      text = std::move(step);
    }
    return true;
  });
}

Result<> RemoveEntries(const std::string& output) {
  for (int attempt = 0; attempt < kMaxRemovalAttemptCount; ++attempt) {
    if (const Result<bool> is_done = UpdateOutput(output, {}); is_done.value_or(true)) {
      return is_done.map([](bool) {});
    }
    std::this_thread::sleep_for(kRemovalInterval);
  }
  return MakeError(ErrorCode::kIo, "the names stay in {}, which another program has open", output);
}

// Also restores the lines after another program has rewritten the output.
Result<> SynchronizeHosts(Config config, const std::string& output) {
  // SIGIO only announces a program that waits for the lease.
  BlockSignals({SIGIO});
  const sigset_t signals = BlockSignals({SIGTERM, SIGINT, SIGHUP});
  std::optional<HostEntries> written_entries;
  std::filesystem::file_time_type written_time;
  Result<> status;
  do {
    config = LoadConfig(config.file_path).value_or(config);
    status = LoadEntries(config).and_then([&](const HostEntries& entries) -> Result<> {
      std::error_code error;
      const auto time = std::filesystem::last_write_time(output, error);
      // An editor may be between the two steps of replacing the file.
      if (IsMissingPath(output) || (written_entries == entries && written_time == time)) {
        return {};
      }
      return UpdateOutput(output, entries).map([&](bool is_done) {
        written_entries = is_done ? std::optional(entries) : std::nullopt;
        written_time = time;
      });
    });
  } while (status && sigtimedwait(&signals, nullptr, &kPollInterval) < 0);
  const Result<> removal = RemoveEntries(output);
  return status ? removal : status;
}

}  // namespace

void AddPlatformCommands(Command root) {
  const auto output = std::make_shared<std::string>("/etc/hosts");
  root.AddSubcommand("sync-hosts", "Keep the resolver's names in /etc/hosts until this is stopped")
      .AddOption("--output", *output, "The system's hosts file")
      .SetConfigAction(
          [output](const Config& config) { return SynchronizeHosts(config, *output); });
}

}  // namespace vantage
