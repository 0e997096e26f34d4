#include "daemon/share_probe.h"

#include <algorithm>

#include "base/text.h"
#include "io/mount_table.h"
#include "io/system.h"
#include "transfer/path_text.h"
#include "transfer/result_macros.h"
#include "transfer/share_root.h"

namespace vantage {
namespace {

constexpr Duration kStallDuration = 15s;
// A file system that has less refuses the records of almost every transaction.
constexpr uint64_t kMinAvailableSize = 64 << 10;
// Bounds the work of one search for a writable directory.
constexpr size_t kMaxSearchedDirectoryCount = 256;

// A file system that reports no size may have space.
Result<> CheckDiskAcceptsWrites(const transfer::Directory& directory) {
  if (directory.IsReadOnly()) {
    return MakeError(ErrorCode::kIo, "Read-only file system");
  }
  return directory.GetAvailableSize().value_or(kMinAvailableSize) >= kMinAvailableSize
             ? Result<>()
             : MakeError(ErrorCode::kIo, "its disk is full");
}

// True if the daemon may write to no directory at or below `path`. False if that is unknown,
// because a directory cannot be listed or the tree has over kMaxSearchedDirectoryCount of them.
bool IsTreeUnwritable(const transfer::Directory& root, const std::string& path) {
  std::vector<std::string> paths = {path};
  for (size_t index = 0; index < paths.size(); ++index) {
    const Result<transfer::DirectoryPointer> directory = root.OpenDirectory(paths[index]);
    // Nothing is reachable below a directory that cannot be searched, such as lost+found.
    if (!directory && !root.GetChildStatus(paths[index] + "/.")) {
      continue;
    }
    if (!directory || (*directory)->CheckAccess(/*includes_writing=*/true)) {
      return false;
    }
    const auto children = (*directory)->ListChildren();
    if (!children) {
      return false;
    }
    for (const transfer::DirectoryEntry& child : *children) {
      if (child.is_directory) {
        paths.push_back(paths[index] + "/" + child.name);
      }
      if (paths.size() > kMaxSearchedDirectoryCount) {
        return false;
      }
    }
  }
  return true;
}

// An administrator may own the root, and give the daemon only directories or disks at any depth.
// So this fails only if every write must fail.
Result<> CheckShareAcceptsWrites(const transfer::Directory& root) {
  Result<> disk_status = CheckDiskAcceptsWrites(root);
  if (disk_status) {
    return IsTreeUnwritable(root, ".") ? root.CheckAccess(/*includes_writing=*/true) : Result<>();
  }
  ASSIGN_OR_RETURN(const std::string root_path, root.ResolvePath());
  ASSIGN_OR_RETURN(const MountPoints mount_points, ListMountPoints(root_path));
  for (const auto& [mount_point, storage] : mount_points) {
    const std::string path =
        transfer::GetRelativePath(mount_point.generic_string(), root_path).value_or("");
    if (!path.empty() && root.OpenDirectory(path).and_then([](const auto& directory) {
          return CheckDiskAcceptsWrites(*directory);
        }) &&
        !IsTreeUnwritable(root, path)) {
      return {};
    }
  }
  return disk_status;
}

Result<> ProbeShare(const ShareConfig& share, const Config& config,
                    transfer::PathInspector& inspector) {
  ASSIGN_OR_RETURN(const transfer::ShareRoot root,
                   transfer::OpenShareRoot(share, config, inspector, transfer::RootUse::kProbe));
  RETURN_IF_ERROR(root.directory->CheckAccess(/*includes_writing=*/false));
  return share.allow_write.empty() ? Result<>() : CheckShareAcceptsWrites(*root.directory);
}

}  // namespace

void ShareProbe::StartProbes(const Config& config) {
  auto previous_states = std::exchange(states_, {});
  const auto shared_config =
      config.shares.empty() ? nullptr : std::make_shared<const Config>(config);
  for (const ShareConfig& share : config.shares) {
    std::shared_ptr<State>& previous = previous_states[{share.name, share.path}];
    const std::shared_ptr<State> state = previous ? previous : std::make_shared<State>();
    states_[{share.name, share.path}] = state;
    const std::lock_guard lock(state->mutex);
    state->next_config = shared_config;
    if (state->start_time) {
      continue;
    }
    if (threads_.StartThread([state, name = share.name, inspector = inspector_] {
          RunProbes(*state, name, *inspector);
        })) {
      state->start_time = ReadMonotonicClock();
    } else {
      state->status = MakeError(ErrorCode::kOverloaded, "the process is at its thread limit");
    }
  }
}

void ShareProbe::RunProbes(State& state, const std::string& name,
                           transfer::PathInspector& inspector) {
  std::unique_lock lock(state.mutex);
  while (const std::shared_ptr<const Config> config = std::exchange(state.next_config, nullptr)) {
    state.start_time = ReadMonotonicClock();
    lock.unlock();
    Result<> status = ProbeShare(*std::ranges::find(config->shares, name, &ShareConfig::name),
                                 *config, inspector);
    lock.lock();
    state.status = std::move(status);
  }
  state.start_time.reset();
}

std::vector<std::string> ShareProbe::ListProblems() const {
  std::vector<std::string> problems;
  for (const auto& [key, state] : states_) {
    const std::lock_guard lock(state->mutex);
    const Result<> status =
        state->start_time && ReadMonotonicClock() >= *state->start_time + kStallDuration
            ? MakeError(ErrorCode::kTimeout, "its file system has not answered within {} s",
                        kStallDuration / 1s)
            : state->status;
    if (!status) {
      problems.push_back(fmt::format("share {} at {}: {}", QuoteText(key.first),
                                     MaskUnprintable(key.second.string()), status.error().message));
    }
  }
  return problems;
}

}  // namespace vantage
