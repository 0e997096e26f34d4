#include <fmt/format.h>

#include <ctime>
#include <memory>
#include <utility>

#include "cli/commands.h"
#include "gateway/hosts_file.h"
#include "io/durable_file.h"
#include "io/signal_watcher.h"

namespace vantage {
namespace {

constexpr size_t kMaxSourceSize = size_t{4} << 20;
// Lists that block advertisements make a hosts file large.
constexpr size_t kMaxOutputSize = size_t{256} << 20;
constexpr timespec kPollInterval{.tv_sec = 1};

struct HostsOptions {
  std::string source = fmt::format("/var/lib/vantage/{}", kHostsFileName);
  std::string output = "/etc/hosts";
};

Result<HostEntries> LoadEntries(const std::string& path) {
  if (IsMissingPath(path)) {
    return HostEntries();
  }
  return ReadBoundedFile(path, kMaxSourceSize).and_then([&](const Bytes& content) {
    return ParseHostEntries(AsText(content)).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("{}: {}", path, error.message)};
    });
  });
}

Result<> UpdateOutput(const std::string& path, const HostEntries& entries) {
  return ReadBoundedFile(path, kMaxOutputSize).and_then([&](const Bytes& content) {
    const std::string merged = MergeHostEntries(AsText(content), entries);
    std::error_code error;
    return merged == AsText(content)
               ? Result<>()
               : ReplacePublicFile(std::filesystem::canonical(path, error), AsBytes(merged));
  });
}

// Also restores the lines after another program has rewritten the output.
Result<> SynchronizeHosts(const HostsOptions& options) {
  const sigset_t signals = BlockSignals({SIGTERM, SIGINT, SIGHUP});
  std::optional<std::pair<HostEntries, std::filesystem::file_time_type>> previous;
  Result<> status;
  do {
    status = LoadEntries(options.source).and_then([&](const HostEntries& entries) {
      std::error_code error;
      const std::pair current(entries, std::filesystem::last_write_time(options.output, error));
      return std::exchange(previous, current) == current ? Result<>()
                                                         : UpdateOutput(options.output, entries);
    });
  } while (status && sigtimedwait(&signals, nullptr, &kPollInterval) < 0);
  const Result<> removal = UpdateOutput(options.output, {});
  return status ? removal : status;
}

}  // namespace

void AddHostsCommand(Command root) {
  const auto options = std::make_shared<HostsOptions>();
  root.AddSubcommand("sync-hosts", "Keep the resolver's names in /etc/hosts until this is stopped")
      .AddOption("--source", options->source, "The file `hosts` in the node's state_dir")
      .AddOption("--output", options->output, "The system's hosts file")
      .SetAction([options] { return SynchronizeHosts(*options); });
}

}  // namespace vantage
