#include "config/path_overlap.h"

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/text.h"
#include "io/mount_table.h"
#include "io/timed_call.h"

namespace vantage {
namespace {

namespace fs = std::filesystem;

// True if `path` is at or below `directory`.
using ContainmentTest = bool (*)(const fs::path& path, const fs::path& directory);

bool IsInsideAsText(const fs::path& path, const fs::path& directory) {
  const fs::path relative_path =
      path.lexically_normal().lexically_relative(directory.lexically_normal());
  return !relative_path.empty() && *relative_path.begin() != "..";
}

// Compares inodes, so that a symbolic link or a bind mount of `directory` matches too.
bool HasAncestor(fs::path path, const fs::path& directory) {
  std::error_code error;
  const fs::path canonical_directory = fs::weakly_canonical(directory, error) / "";
  for (; !path.empty(); path = path.has_relative_path() ? path.parent_path() : "") {
    if (path / "" == canonical_directory || fs::equivalent(path, directory, error)) {
      return true;
    }
  }
  return false;
}

bool IsInside(const fs::path& path, const fs::path& directory) {
  return std::ranges::any_of(ListPathAliases(path),
                             [&](const fs::path& alias) { return HasAncestor(alias, directory); });
}

// A writer could also replace a symbolic link that leads out of `directory`.
bool IsWritableThrough(const fs::path& path, const fs::path& directory) {
  return IsInside(path, directory) || HasAncestor(path.lexically_normal(), directory);
}

// What a mirror must not overlap.
struct ProtectedPath {
  Result<> CheckMirror(const fs::path& mirror_path, ContainmentTest is_inside) const {
    // The configuration of a policy's rule has no paths of a node.
    if (path.empty()) {
      return {};
    }
    if (is_inside(mirror_path, path) ? may_have_mirror : !is_inside(path, mirror_path)) {
      return {};
    }
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} overlaps {} at {}, so the mirror's source could replace it",
                     QuoteText(mirror_path.string()), description, QuoteText(path.string()));
  }

  fs::path path;
  std::string description;
  // The mirror may be at or below it.
  bool may_have_mirror = false;
};

std::vector<ProtectedPath> ListNodeFiles(const Config& config) {
  return {{config.state_directory, "state_dir"},
          {config.socket_path, "the socket"},
          {config.file_path, "the configuration file"}};
}

// `mirror_count` is the number of the mirrors of `config` that precede `mirror`.
std::vector<ProtectedPath> ListOtherDirectories(const MirrorConfig& mirror, const Config& config,
                                                size_t mirror_count) {
  std::vector<ProtectedPath> paths;
  for (const ShareConfig& share : config.shares) {
    const bool is_writable = !share.allow_write.empty();
    if (is_writable || !mirror.confinement_directory.empty()) {
      paths.push_back(
          {share.path,
           fmt::format("the {}share {}", is_writable ? "writable " : "", QuoteText(share.name)),
           !is_writable});
    }
  }
  for (size_t index = 0; index < mirror_count; ++index) {
    paths.push_back({config.mirrors[index].path, "the mirror"});
  }
  return paths;
}

// A path on a stalled file system passes, since the mirror's own has answered. Each pair of paths
// blocks at most one thread.
Result<> CheckUnlessStalled(const fs::path& mirror_path, const ProtectedPath& other) {
  static std::mutex mutex;
  static std::map<std::pair<fs::path, fs::path>, std::weak_ptr<bool>> blocked_calls;
  const std::pair key(mirror_path, other.path);
  std::unique_lock lock(mutex);
  std::erase_if(blocked_calls, [](const auto& call) { return call.second.expired(); });
  if (blocked_calls.contains(key)) {
    return {};
  }
  lock.unlock();
  const auto call = std::make_shared<bool>();
  const std::optional<Result<>> result = CallWithTimeout(
      [call, mirror_path, other] { return other.CheckMirror(mirror_path, IsWritableThrough); },
      kShareTimeout);
  if (result || call.use_count() == 1) {
    return result.value_or(MakeError(ErrorCode::kOverloaded, "cannot compare {} with {}",
                                     QuoteText(mirror_path.string()),
                                     QuoteText(other.path.string())));
  }
  lock.lock();
  blocked_calls[key] = call;
  return {};
}

template <typename Check>
Result<> CheckEachPath(const std::vector<ProtectedPath>& paths, const Check& check) {
  Result<> result;
  for (auto path = paths.begin(); result && path != paths.end(); ++path) {
    result = check(*path);
  }
  return result;
}

}  // namespace

Result<> CheckSharePath(const ShareConfig& share, const fs::path& state_directory,
                        const fs::path& socket_path, const fs::path& config_path) {
  const bool is_writable = !share.allow_write.empty();
  if ((is_writable ? IsWritableThrough : IsInside)(state_directory, share.path)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "share {} contains state_dir {}, so members could read this node's keys",
                     QuoteText(share.name), state_directory.string());
  }
  if (is_writable && IsInside(share.path, state_directory)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "share {} has allow_write and is inside state_dir {}, so members could "
                     "replace this node's state",
                     QuoteText(share.name), state_directory.string());
  }
  for (const fs::path& path : {config_path, socket_path}) {
    if (is_writable && IsWritableThrough(path, share.path)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "share {} has allow_write and contains {}, so members could replace it",
                       QuoteText(share.name), path.string());
    }
  }
  return {};
}

Result<> CheckMirrorPath(const MirrorConfig& mirror, const Config& config) {
  // The owner's mirrors precede the policy's.
  const size_t mirror_count = std::ranges::find(config.mirrors, mirror) - config.mirrors.begin();
  return CheckEachPath(ListNodeFiles(config),
                       [&](const ProtectedPath& other) {
                         return other.CheckMirror(mirror.path, IsWritableThrough);
                       })
      .and_then([&] {
        return CheckEachPath(ListOtherDirectories(mirror, config, mirror_count),
                             std::bind_front(CheckUnlessStalled, mirror.path));
      });
}

Result<> CheckMirrorPathText(const MirrorConfig& mirror, const Config& config) {
  const auto check = [&](const ProtectedPath& other) {
    return other.CheckMirror(mirror.path, IsInsideAsText);
  };
  return CheckEachPath(ListNodeFiles(config), check).and_then([&] {
    return CheckEachPath(ListOtherDirectories(mirror, config, config.mirrors.size()), check);
  });
}

Result<> CheckNormalForm(const fs::path& path) {
  std::error_code error;
  const fs::path resolved_path = fs::weakly_canonical(path, error);
  if (resolved_path / "" != fs::weakly_canonical(path.lexically_normal(), error) / "") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} is ambiguous, because \"..\" follows a symlink; write {} or {}",
                     QuoteText(path.string()), QuoteText(resolved_path.string()),
                     QuoteText(path.lexically_normal().string()));
  }
  return {};
}

}  // namespace vantage
