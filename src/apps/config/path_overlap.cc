#include "config/path_overlap.h"

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/text.h"
#include "file_system/case_folding.h"
#include "io/mount_table.h"
#include "io/timed_call.h"

namespace vantage {
namespace {

namespace fs = std::filesystem;

// Returns the path of `path` in `directory`, which is "." if they are equal.
using PathLocator = std::optional<fs::path> (*)(const fs::path& path, const fs::path& directory);

std::optional<fs::path> LocateAsText(const fs::path& path, const fs::path& directory) {
  const fs::path relative_path =
      path.lexically_normal().lexically_relative(directory.lexically_normal());
  return !relative_path.empty() && *relative_path.begin() != ".." ? std::optional(relative_path)
                                                                  : std::nullopt;
}

// Compares inodes, so that a symbolic link or a bind mount of `directory` matches too.
std::optional<fs::path> LocateByIdentity(const fs::path& path, const fs::path& directory) {
  std::error_code error;
  const fs::path canonical_directory = fs::weakly_canonical(directory, error) / "";
  fs::path ancestor;
  for (const fs::path& name : path) {
    ancestor /= name;
    if (ancestor / "" == canonical_directory ||
        (ancestor.is_absolute() && fs::equivalent(ancestor, directory, error))) {
      return path.lexically_relative(ancestor);
    }
  }
  return std::nullopt;
}

bool IsInside(const fs::path& path, const fs::path& directory) {
  return std::ranges::any_of(ListPathAliases(path), [&](const fs::path& alias) {
    return LocateByIdentity(alias, directory).has_value();
  });
}

// A writer could also replace a symbolic link that leads out of `directory`.
bool IsWritableThrough(const fs::path& path, const fs::path& directory) {
  return IsInside(path, directory) || LocateByIdentity(path.lexically_normal(), directory);
}

// True if the daemon may use `relative_path` in its state directory.
bool IsReservedForState(const fs::path& relative_path) {
  // "mirror-" and 16 hexadecimal digits.
  constexpr size_t kMirrorRecordNameSize = 23;
  static const std::set<std::string> kNames = {
      "hosts",         "lock",          "served-versions", "share-mounts", "share-publications",
      "share-storage", "transfer-cache"};
  const std::string name = transfer::FoldCase(relative_path.begin()->string());
  // Its other files have an extension. A tilde can be part of a short name on Windows.
  return kNames.contains(name) ||
         (name.starts_with("mirror-") && name.size() == kMirrorRecordNameSize) ||
         name.find_first_of(".~") != std::string::npos;
}

struct Tree {
  static Tree FromText(const fs::path& path) { return {path, {{path}, {}}, LocateAsText}; }

  // Returns each path in `directory` that leads to this tree's root.
  std::set<fs::path> ListLocations(const fs::path& directory) const {
    std::set<fs::path> candidates(aliases.root_aliases.begin(), aliases.root_aliases.end());
    candidates.insert(path.lexically_normal());
    std::set<fs::path> locations;
    for (const fs::path& candidate : candidates) {
      if (const std::optional<fs::path> location = locate(candidate, directory)) {
        locations.insert(*location);
      }
    }
    return locations;
  }

  bool ContainsPath(const fs::path& canonical_path) const {
    return std::ranges::any_of(aliases.root_aliases, [&](const fs::path& alias) {
      return LocateAsText(canonical_path, alias).has_value();
    });
  }

  // True if a mount point below the root shows a directory that `other` has too, unless both paths
  // are in `mirror`, which is one of the two trees.
  bool SharesMount(const Tree& other, const Tree& mirror) const {
    return std::ranges::any_of(aliases.mount_aliases, [&](const auto& mount) {
      return std::ranges::any_of(mount.second, [&](const fs::path& alias) {
        return other.ContainsPath(alias) &&
               !(mirror.ContainsPath(alias) && mirror.ContainsPath(mount.first));
      });
    });
  }

  // False if a symlink in `directory` is on the way to the root.
  bool HasDirectPath(const fs::path& directory) const {
    std::error_code error;
    const fs::path canonical_path = fs::weakly_canonical(path, error);
    return locate(canonical_path, directory) == locate(path, directory);
  }

  fs::path path;
  TreeAliases aliases;
  PathLocator locate = LocateByIdentity;
};

// Where a mirror may be in a ProtectedPath.
enum class MirrorScope : uint8_t {
  kNone,
  kUnreservedState,
  // Below the root of a writable share, which then refuses each `put` that overlaps the mirror.
  kSubdirectory,
  kAnywhere,
};

// What a mirror must not change.
struct ProtectedPath {
  bool AllowsLocation(const Tree& mirror, const fs::path& location) const {
    return scope == MirrorScope::kAnywhere ||
           (scope == MirrorScope::kUnreservedState && !IsReservedForState(location)) ||
           (scope == MirrorScope::kSubdirectory && location != "." && mirror.HasDirectPath(path));
  }

  // `tree` is that of `path`.
  Result<> CheckMirror(const Tree& mirror, const Tree& tree) const {
    // The configuration of a policy's rule has no paths of a node.
    if (path.empty()) {
      return {};
    }
    const std::set<fs::path> locations = mirror.ListLocations(path);
    const bool are_roots_allowed =
        locations.empty() ? tree.ListLocations(mirror.path).empty()
                          : std::ranges::all_of(locations, [&](const fs::path& location) {
                              return AllowsLocation(mirror, location);
                            });
    if (are_roots_allowed && !mirror.SharesMount(tree, mirror) &&
        (scope == MirrorScope::kAnywhere || !tree.SharesMount(mirror, mirror))) {
      return {};
    }
    return MakeOverlapError(mirror.path);
  }

  tl::unexpected<Error> MakeOverlapError(const fs::path& mirror_path) const {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} overlaps {} at {}, so the mirror's source could replace it",
                     QuoteText(mirror_path.string()), description, QuoteText(path.string()));
  }

  fs::path path;
  std::string description;
  MirrorScope scope = MirrorScope::kNone;
};

std::vector<ProtectedPath> ListNodeFiles(const Config& config) {
  return {{config.state_directory, "state_dir", MirrorScope::kUnreservedState},
          {config.socket_path, "the socket"},
          {config.file_path, "the configuration file"}};
}

std::vector<ProtectedPath> ListOtherDirectories(const MirrorConfig& mirror, const Config& config) {
  const bool is_owners = mirror.confinement_directory.empty();
  std::vector<ProtectedPath> paths;
  for (const ShareConfig& share : config.shares) {
    if (!share.allow_write.empty()) {
      paths.push_back({share.path, "the writable share " + QuoteText(share.name),
                       is_owners ? MirrorScope::kSubdirectory : MirrorScope::kNone});
    } else if (!is_owners) {
      paths.push_back({share.path, "the share " + QuoteText(share.name), MirrorScope::kAnywhere});
    }
  }
  for (const MirrorConfig& other : config.mirrors) {
    // A policy's mirror at or above the owner's does not run, and so cannot stop that.
    if (other != mirror) {
      paths.push_back({other.path, "the mirror",
                       is_owners && !other.confinement_directory.empty() ? MirrorScope::kAnywhere
                                                                         : MirrorScope::kNone});
    }
  }
  return paths;
}

// A path on a stalled file system passes, since the mirror's own has answered. Each pair of paths
// blocks at most one thread.
Result<> CheckUnlessStalled(const TreeAliasFinder& find_aliases, const Tree& mirror,
                            const ProtectedPath& other) {
  const fs::path& mirror_path = mirror.path;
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
      [call, find_aliases, mirror, other] {
        return other.CheckMirror(mirror, {other.path, find_aliases(other.path)});
      },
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
  for (const fs::path& path : {config_path, socket_path}) {
    if (is_writable && IsWritableThrough(path, share.path)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "share {} has allow_write and contains {}, so members could replace it",
                       QuoteText(share.name), path.string());
    }
  }
  return {};
}

Result<> CheckShareAvoidsState(const ShareConfig& share, const fs::path& state_directory) {
  if (!share.allow_write.empty() &&
      std::ranges::any_of(
          Tree{share.path, {ListPathAliases(share.path), {}}}.ListLocations(state_directory),
          IsReservedForState)) {
    return MakeError(ErrorCode::kDenied,
                     "share {} has allow_write and is inside state_dir under a name that the "
                     "daemon reserves, so members could replace this node's state",
                     QuoteText(share.name));
  }
  return {};
}

Result<> CheckMirrorContent(const MirrorConfig& mirror, const Config& config) {
  return CheckEachPath(ListNodeFiles(config), [&](const ProtectedPath& other) {
    return IsWritableThrough(other.path, mirror.path) ? other.MakeOverlapError(mirror.path)
                                                      : Result<>();
  });
}

Result<> CheckMirrorsAreNotNested(const MirrorConfig& mirror, const Config& config) {
  for (const MirrorConfig& other : config.mirrors) {
    if (LocateAsText(mirror.path, other.path) || LocateAsText(other.path, mirror.path)) {
      return ProtectedPath{other.path, "the mirror"}.MakeOverlapError(mirror.path);
    }
  }
  return {};
}

Result<> CheckMirrorPath(const MirrorConfig& mirror, const Config& config) {
  const TreeAliasFinder find_aliases = CreateTreeAliasFinder();
  const Tree tree{mirror.path, find_aliases(mirror.path)};
  return CheckEachPath(ListNodeFiles(config),
                       [&](const ProtectedPath& other) {
                         return other.CheckMirror(tree, {other.path, find_aliases(other.path)});
                       })
      .and_then([&] {
        return CheckEachPath(ListOtherDirectories(mirror, config),
                             std::bind_front(CheckUnlessStalled, find_aliases, tree));
      });
}

Result<> CheckMirrorPathText(const MirrorConfig& mirror, const Config& config) {
  const auto check = [&](const ProtectedPath& other) {
    return other.CheckMirror(Tree::FromText(mirror.path), Tree::FromText(other.path));
  };
  return CheckEachPath(ListNodeFiles(config), check).and_then([&] {
    return CheckEachPath(ListOtherDirectories(mirror, config), check);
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
