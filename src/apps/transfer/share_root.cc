#include "transfer/share_root.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>
#include <vector>

#include "base/text.h"
#include "file_system/posix_file_system.h"
#include "io/mount_table.h"
#include "transfer/file_operations.h"
#include "transfer/mount_record.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// The kernel's limit for one path.
constexpr int kMaxSymlinkCount = 40;

bool IsInodeAtPath(const struct stat& status, const std::filesystem::path& path) {
  struct stat other;
  return stat(path.c_str(), &other) == 0 && other.st_dev == status.st_dev &&
         other.st_ino == status.st_ino;
}

// True if the directory with `status` is at or above `path` in any mount.
bool ContainsPath(const struct stat& status, const std::filesystem::path& path) {
  for (const std::filesystem::path& alias : ListPathAliases(path)) {
    std::filesystem::path ancestor;
    for (const std::filesystem::path& component : alias) {
      ancestor /= component;
      if (IsInodeAtPath(status, ancestor)) {
        return true;
      }
    }
  }
  return false;
}

// `root_path` is that of the share without symlinks. Returns ShareRoot::unmounted_paths.
Result<std::vector<std::string>> CheckAndRecordMounts(const ShareConfig& share,
                                                      const Config& config,
                                                      const std::string& root_path) {
  const std::filesystem::path record_path = config.state_directory / "share-mounts" / share.name;
  ASSIGN_OR_RETURN(std::vector<std::string> unmounted_paths,
                   FindUnmountedPaths(record_path, root_path, root_path));
  for (std::string& path : unmounted_paths) {
    spdlog::warn("share {}: {} is not mounted; if that is permanent, delete {}",
                 QuoteText(share.name), QuoteText(path), record_path.string());
    path = GetRelativePath(path, root_path).value_or("");
    if (path.empty()) {
      return MakeError(ErrorCode::kIo, "the file system of share {} is not mounted",
                       QuoteText(share.name));
    }
  }
  return unmounted_paths;
}

// Resolves a share's path one component at a time, so that it can inspect each symlink.
class RootResolver {
 public:
  RootResolver(const ShareConfig& share, const Config& config, PathInspector& inspector)
      : share_(share), config_(config), inspector_(inspector) {}

  // Moves to `path`, which is absolute or relative to the current directory.
  Result<> EnterPath(const std::filesystem::path& path) {
    for (const std::filesystem::path& name : path) {
      RETURN_IF_ERROR(name.empty() ? Result<>() : EnterChild(name));
    }
    return {};
  }

  // Fails if the current directory contains `path`.
  Result<> CheckExcludesPath(const std::filesystem::path& path, std::string_view name) const {
    return ContainsPath(status_, path) ? MakeDeniedError(fmt::format("contains {}", name))
                                       : Result<>();
  }

  Result<ShareRoot> TakeMountedDirectory() {
    DirectoryPointer root =
        AdoptDirectory(std::move(descriptor_), share_.name, Confinement::kBeneath);
    ASSIGN_OR_RETURN(const std::string root_path, root->ResolvePath());
    ASSIGN_OR_RETURN(std::vector<std::string> unmounted_paths,
                     CheckAndRecordMounts(share_, config_, root_path));
    // The check applies to the opened directory only if no mount has come or gone meanwhile.
    if (!IsInodeAtPath(status_, root_path)) {
      return MakeError(ErrorCode::kOverloaded, "the path of share {} is changing",
                       QuoteText(share_.name));
    }
    return ShareRoot{std::move(root), std::move(unmounted_paths)};
  }

 private:
  Result<> EnterChild(const std::filesystem::path& name) {
    // O_PATH, because the directory need not be readable. O_DIRECTORY triggers an automount.
    constexpr int kFlags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
    Descriptor child(openat(descriptor_.Get(), name.c_str(), kFlags | O_DIRECTORY));
    if (!child.IsOpen() && errno == ENOTDIR) {
      child = Descriptor(openat(descriptor_.Get(), name.c_str(), kFlags));
    }
    struct stat status;
    if (!child.IsOpen() || fstat(child.Get(), &status) != 0) {
      return MakeOpenError(errno);
    }
    if (S_ISLNK(status.st_mode)) {
      return FollowSymlink(child, status.st_uid);
    }
    if (!S_ISDIR(status.st_mode)) {
      return MakeOpenError(ENOTDIR);
    }
    descriptor_ = std::move(child);
    status_ = status;
    return {};
  }

  Result<> FollowSymlink(const Descriptor& link, uid_t owner) {
    RETURN_IF_ERROR(CheckOutsideWritableShares());
    if (++symlink_count_ > kMaxSymlinkCount) {
      return MakeOpenError(ELOOP);
    }
    std::string target(PATH_MAX, '\0');
    const ssize_t target_size = readlinkat(link.Get(), "", target.data(), target.size());
    if (target_size < 0) {
      return MakeOpenError(errno);
    }
    RETURN_IF_ERROR(EnterPath(target.substr(0, target_size)));
    if (owner != 0 && owner != geteuid() && owner != status_.st_uid) {
      return MakeDeniedError(fmt::format(
          "passes through a symlink of uid={} to a directory of uid={}", owner, status_.st_uid));
    }
    return {};
  }

  Result<> CheckOutsideWritableShares() const {
    for (const ShareConfig& other : config_.shares) {
      ASSIGN_OR_RETURN(
          const std::optional<struct stat> status,
          other.allow_write.empty() ? std::nullopt : inspector_.InspectPath(other.path));
      if (status && ContainsPath(*status, fmt::format("/proc/self/fd/{}", descriptor_.Get()))) {
        return MakeDeniedError(fmt::format("passes through a symlink in the writable share {}",
                                           QuoteText(other.name)));
      }
    }
    return {};
  }

  tl::unexpected<Error> MakeOpenError(int error_number) const {
    return MakeSystemError("cannot open " + QuoteText(share_.name), error_number);
  }

  tl::unexpected<Error> MakeDeniedError(std::string_view problem) const {
    return MakeError(ErrorCode::kDenied, "the path of share {} {}", QuoteText(share_.name),
                     problem);
  }

  const ShareConfig& share_;
  const Config& config_;
  PathInspector& inspector_;
  // The current directory.
  Descriptor descriptor_;
  struct stat status_{};
  int symlink_count_ = 0;
};

}  // namespace

Result<ShareRoot> OpenShareRoot(const ShareConfig& share, const Config& config,
                                PathInspector& inspector) {
  RootResolver resolver(share, config, inspector);
  RETURN_IF_ERROR(resolver.EnterPath(share.path));
  RETURN_IF_ERROR(resolver.CheckExcludesPath(config.state_directory, "state_dir"));
  if (!share.allow_write.empty()) {
    RETURN_IF_ERROR(resolver.CheckExcludesPath(config.file_path, "the configuration file"));
    RETURN_IF_ERROR(resolver.CheckExcludesPath(config.socket_path, "the daemon's socket"));
  }
  return resolver.TakeMountedDirectory();
}

}  // namespace vantage::transfer
