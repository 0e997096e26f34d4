#include "transfer/share_root.h"

#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <vector>

#include "base/text.h"
#include "io/mount_table.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// The kernel's limit for one path.
constexpr int kMaxSymlinkCount = 40;

bool IsInodeAtPath(const struct stat& status, const std::filesystem::path& path) {
  struct stat path_status;
  return stat(path.c_str(), &path_status) == 0 && IsSameInode(status, path_status);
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
    for (const std::filesystem::path& alias : ListPathAliases(path)) {
      std::filesystem::path ancestor;
      for (const std::filesystem::path& component : alias) {
        ancestor /= component;
        if (IsInodeAtPath(status_, ancestor)) {
          return MakeDeniedError(fmt::format("contains {}", name));
        }
      }
    }
    return {};
  }

  Directory TakeDirectory() { return {std::move(descriptor_), share_.name, Confinement::kBeneath}; }

 private:
  Result<> EnterChild(const std::filesystem::path& name) {
    // O_PATH, because the directory need not be readable. O_DIRECTORY triggers an automount.
    constexpr int kFlags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
    Descriptor child(openat(descriptor_.Get(), name.c_str(), kFlags | O_DIRECTORY));
    if (!child.IsOpen() && errno == ENOTDIR) {
      child = Descriptor(openat(descriptor_.Get(), name.c_str(), kFlags));
    }
    if (!child.IsOpen()) {
      return MakeFileError("open", share_.name);
    }
    ASSIGN_OR_RETURN(const struct stat status, InspectFile(child.Get(), share_.name));
    if (S_ISLNK(status.st_mode)) {
      return FollowSymlink(child, status.st_uid);
    }
    if (!S_ISDIR(status.st_mode)) {
      return MakeSystemError("cannot open " + QuoteText(share_.name), ENOTDIR);
    }
    descriptor_ = std::move(child);
    status_ = status;
    return {};
  }

  Result<> FollowSymlink(const Descriptor& link, uid_t owner) {
    RETURN_IF_ERROR(CheckOutsideWritableShares());
    if (++symlink_count_ > kMaxSymlinkCount) {
      return MakeSystemError("cannot open " + QuoteText(share_.name), ELOOP);
    }
    std::string target(PATH_MAX, '\0');
    const ssize_t target_size = readlinkat(link.Get(), "", target.data(), target.size());
    if (target_size < 0) {
      return MakeFileError("open", share_.name);
    }
    RETURN_IF_ERROR(EnterPath(target.substr(0, target_size)));
    if (owner != 0 && owner != geteuid() && owner != status_.st_uid) {
      return MakeDeniedError(fmt::format(
          "passes through a symlink of uid={} to a directory of uid={}", owner, status_.st_uid));
    }
    return {};
  }

  Result<> CheckOutsideWritableShares() const {
    std::vector<std::pair<const ShareConfig*, struct stat>> writable_roots;
    for (const ShareConfig& other : config_.shares) {
      ASSIGN_OR_RETURN(
          const std::optional<struct stat> status,
          other.allow_write.empty() ? std::nullopt : inspector_.InspectPath(other.path));
      if (status) {
        writable_roots.emplace_back(&other, *status);
      }
    }
    const auto check_directory = [&](const Directory& directory) -> Result<> {
      ASSIGN_OR_RETURN(const struct stat status, InspectFile(directory.Get(), share_.name));
      for (const auto& [other, root_status] : writable_roots) {
        if (IsSameInode(status, root_status)) {
          return MakeDeniedError(fmt::format("passes through a symlink in the writable share {}",
                                             QuoteText(other->name)));
        }
      }
      return {};
    };
    Descriptor copy(fcntl(descriptor_.Get(), F_DUPFD_CLOEXEC, 0));
    if (!copy.IsOpen()) {
      return MakeFileError("open", share_.name);
    }
    const Directory directory(std::move(copy), share_.name, Confinement::kBeneath);
    RETURN_IF_ERROR(check_directory(directory));
    return VisitAncestors(directory, check_directory);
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

Result<Directory> OpenShareRoot(const ShareConfig& share, const Config& config,
                                PathInspector& inspector) {
  RootResolver resolver(share, config, inspector);
  RETURN_IF_ERROR(resolver.EnterPath(share.path));
  RETURN_IF_ERROR(resolver.CheckExcludesPath(config.state_directory, "state_dir"));
  if (!share.allow_write.empty()) {
    RETURN_IF_ERROR(resolver.CheckExcludesPath(config.file_path, "the configuration file"));
    RETURN_IF_ERROR(resolver.CheckExcludesPath(config.socket_path, "the daemon's socket"));
  }
  return resolver.TakeDirectory();
}

}  // namespace vantage::transfer
