#include "transfer/share_root.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <vector>

#include "base/text.h"
#include "config/path_overlap.h"
#include "crypto/hash.h"
#include "file_system/native_file_system.h"
#include "io/copy_detection.h"
#include "transfer/field_codec.h"
#include "transfer/file_operations.h"
#include "transfer/fill_record.h"
#include "transfer/mount_record.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// The kernel's limit for one path.
constexpr int kMaxSymlinkCount = 40;

std::filesystem::path GetStorageRecordPath(const ShareConfig& share, const Config& config) {
  return config.state_directory / "share-storage" / share.name;
}

// Fails with kConflict if the file is damaged.
Result<TracedFile> ReadStorageRecord(const std::filesystem::path& path) {
  if (IsMissingPath(path)) {
    return TracedFile();
  }
  ASSIGN_OR_RETURN(TracedFile file, ReadTracedFile(path, kMaxPathSize));
  if (!file.has_trailer || file.content.size() != sizeof(uint64_t)) {
    return MakeError(ErrorCode::kConflict,
                     "{} is damaged, so mirrors see new storage after each start; move it away",
                     QuoteText(path.generic_string(), kMaxPathSize));
  }
  return file;
}

// `root_path` is that of the share without symlinks.
Result<std::vector<OfferedMirror>> ListOfferedMirrors(const Config& config, const Directory& root,
                                                      const std::string& root_path,
                                                      PathInspector& inspector) {
  std::vector<std::filesystem::path> mirror_paths(config.mirrors.size());
  std::ranges::transform(config.mirrors, mirror_paths.begin(), &MirrorConfig::path);
  ASSIGN_OR_RETURN(const auto aliases, inspector.ListAliases(mirror_paths));
  std::vector<OfferedMirror> mirrors;
  for (size_t index = 0; index < aliases.size(); ++index) {
    const MirrorConfig& mirror = config.mirrors[index];
    std::set<std::string> paths;
    for (const std::filesystem::path& alias : aliases[index]) {
      if (OverlapsTree(alias.generic_string(), root_path, {})) {
        paths.insert(GetRelativePath(alias.generic_string(), root_path).value_or(""));
      }
    }
    for (const std::string& path : paths) {
      mirrors.push_back({path,
                         std::bind_front(CheckCopyIsFilled, mirror, config.state_directory,
                                         root.GetDisplayPath(path)),
                         mirror});
    }
  }
  return mirrors;
}

// Omits the records of removed shares and mirrors, which may name a retired disk.
std::vector<std::filesystem::path> ListOtherMountRecords(const ShareConfig& share,
                                                         const Config& config) {
  std::vector<std::filesystem::path> paths;
  for (const ShareConfig& other : config.shares) {
    if (other.name != share.name) {
      paths.push_back(config.state_directory / kShareMountsDirectoryName / other.name);
    }
  }
  for (const MirrorConfig& mirror : config.mirrors) {
    paths.push_back(GetMirrorRecordPath(mirror, config.state_directory, kMirrorMountsSuffix));
  }
  return paths;
}

// Returns the unmounted paths as in ShareLayout, of which it needs the mirrors.
Result<MountComparison> CheckAndRecordMounts(const ShareConfig& share, const Config& config,
                                             const std::string& root_path, const ShareRoot& root,
                                             RootUse use) {
  const std::filesystem::path record_path =
      config.state_directory / kShareMountsDirectoryName / share.name;
  Result<MountComparison> comparison = CompareMounts(
      record_path, root_path, root_path,
      [&](const std::string& mount_point) {
        // A mirror fills a new disk before that is offered.
        return root.layout.IsMirrored(GetRelativePath(mount_point, root_path).value_or(""));
      },
      use == RootUse::kProbe ? RecordAccess::kRead : RecordAccess::kUpdate, root.directory.get());
  if (!comparison && use == RootUse::kRequest) {
    // A member must not learn this node's paths.
    spdlog::warn("share {}: {}", QuoteText(share.name), comparison.error().message);
    return MakeError(comparison.error().code,
                     "cannot verify that the disks of share {} are mounted; the server's log names "
                     "the cause",
                     QuoteText(share.name));
  }
  RETURN_IF_ERROR(comparison);
  const auto report_unmounted_path = [&](const std::string& path,
                                         const Error& problem) -> Result<> {
    if (use == RootUse::kProbe) {
      return MakeError(ErrorCode::kIo, "{}", problem.message);
    }
    spdlog::warn("share {}: {}", QuoteText(share.name), problem.message);
    return path.empty() ? MakeError(ErrorCode::kIo, "the file system of share {} is not mounted",
                                    QuoteText(share.name))
                        : Result<>();
  };
  for (std::string& path : comparison->unmounted_paths) {
    const Error problem = MakeUnmountedError(path, record_path).value();
    path = GetRelativePath(path, root_path).value_or("");
    RETURN_IF_ERROR(report_unmounted_path(path, problem));
  }
  // A new share can be on a disk that only another share or a mirror has seen.
  if (const Result<> status =
          CheckAncestorsAreMounted(ListOtherMountRecords(share, config), root_path);
      !status) {
    RETURN_IF_ERROR(report_unmounted_path("", status.error()));
  }
  return comparison;
}

// Resolves a share's path one component at a time, so that it can inspect each symlink.
struct RootResolver {
  // Moves to `path`, which is absolute or relative to the current directory.
  Result<> EnterPath(const std::filesystem::path& path) {
    for (const std::filesystem::path& name : path) {
      ASSIGN_OR_RETURN(
          PathComponent child,
          name.empty() ? current
                       : OpenPathComponent(*current.directory, name.generic_string(), share.name));
      if (child.directory) {
        current = std::move(child);
      } else {
        RETURN_IF_ERROR(FollowSymlink(child));
      }
    }
    return {};
  }

  Result<> FollowSymlink(const PathComponent& link) {
    ASSIGN_OR_RETURN(const std::string parent_path, current.directory->ResolvePath());
    for (const ShareConfig& other : config.shares) {
      ASSIGN_OR_RETURN(
          const std::optional<FileStatus> status,
          other.allow_write.empty() ? std::nullopt : inspector.InspectPath(other.path));
      if (status && ContainsPath(file_system, *status, parent_path)) {
        return MakeDeniedError(fmt::format("passes through a symlink in the writable share {}",
                                           QuoteText(other.name)));
      }
    }
    if (++symlink_count > kMaxSymlinkCount) {
      return MakeError(ErrorCode::kIo, "the path of share {} exceeds max_symlink_count={}",
                       QuoteText(share.name), kMaxSymlinkCount);
    }
    RETURN_IF_ERROR(EnterPath(link.symlink_target));
    if (const uint32_t owner = link.status.owner_id;
        owner != 0 && owner != file_system.GetUserId() && owner != current.status.owner_id) {
      return MakeDeniedError(
          fmt::format("passes through a symlink of uid={} to a directory of uid={}", owner,
                      current.status.owner_id));
    }
    return {};
  }

  // Fails if the current directory contains `path`.
  Result<> CheckExcludesPath(const std::filesystem::path& path, std::string_view name) const {
    return ContainsPath(file_system, current.status, path)
               ? MakeDeniedError(fmt::format("contains {}", name))
               : Result<>();
  }

  tl::unexpected<Error> MakeDeniedError(std::string_view problem) const {
    return MakeError(ErrorCode::kDenied, "the path of share {} {}", QuoteText(share.name), problem);
  }

  FileSystem& file_system;
  const ShareConfig& share;
  const Config& config;
  PathInspector& inspector;
  PathComponent current;
  int symlink_count = 0;
};

}  // namespace

bool ShareLayout::IsMirrored(std::string_view path) const {
  return std::ranges::any_of(mirrors, [&](const OfferedMirror& mirror) {
    return GetRelativePath(path, mirror.path).has_value();
  });
}

Result<uint64_t> LoadStorageId(const ShareConfig& share, const Config& config) {
  // It is constant, so that a new ID is stable while its file cannot be written.
  static const uint64_t kNonce = GetNativeFileSystem().DrawRandom();
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const std::filesystem::path path = GetStorageRecordPath(share, config);
  Result<TracedFile> file = ReadStorageRecord(path);
  // The health names the file, which stays as it is.
  if (!file && file.error().code == ErrorCode::kConflict) {
    return ComputeFingerprint(EncodeFields(kNonce)) | 1;
  }
  if (!file) {
    // A member must not learn this node's paths.
    spdlog::warn("share {}: {}", QuoteText(share.name), file.error().message);
    return MakeError(file.error().code,
                     "cannot identify the storage of share {}; the server's log names the cause",
                     QuoteText(share.name));
  }
  if (file->origin != FileOrigin::kOriginal) {
    file->content = EncodeFields(kNonce);
    static_cast<void>(WriteTracedFile(path, file->content));
  }
  return ComputeFingerprint(file->content) | 1;
}

Result<> CheckStorageRecord(const ShareConfig& share, const Config& config) {
  return ReadStorageRecord(GetStorageRecordPath(share, config)).map([](const TracedFile&) {});
}

Result<ShareRoot> OpenShareRoot(const ShareConfig& share, const Config& config,
                                PathInspector& inspector, RootUse use) {
  FileSystem& file_system = GetNativeFileSystem();
  ASSIGN_OR_RETURN(DirectoryPointer start,
                   file_system.OpenRoot("/", share.name, Confinement::kNone));
  RootResolver resolver{file_system, share, config, inspector, {std::move(start)}};
  RETURN_IF_ERROR(resolver.EnterPath(share.path));
  RETURN_IF_ERROR(resolver.CheckExcludesPath(config.state_directory, "state_dir"));
  if (!share.allow_write.empty()) {
    RETURN_IF_ERROR(CheckShareAvoidsState(share, config.state_directory));
    RETURN_IF_ERROR(resolver.CheckExcludesPath(config.file_path, "the configuration file"));
    RETURN_IF_ERROR(resolver.CheckExcludesPath(config.socket_path, "the daemon's socket"));
  }
  ShareRoot root{resolver.current.directory};
  ASSIGN_OR_RETURN(const std::string root_path, root.directory->ResolvePath());
  const auto change_error =
      MakeError(ErrorCode::kOverloaded, "the path of share {} is changing", QuoteText(share.name));
  const auto check_root_path = [&]() -> Result<> {
    const auto status = InspectDirectory(file_system, root_path);
    return status && status->IsSameInode(resolver.current.status) ? Result<>() : change_error;
  };
  // The path of a directory on a detached disk starts at that disk, and must not enter the record.
  RETURN_IF_ERROR(check_root_path());
  ASSIGN_OR_RETURN(root.layout.mirrors,
                   ListOfferedMirrors(config, *root.directory, root_path, inspector));
  ASSIGN_OR_RETURN(MountComparison comparison,
                   CheckAndRecordMounts(share, config, root_path, root, use));
  // The check applies to the opened directory only if that is on the mount that it has judged.
  RETURN_IF_ERROR(check_root_path());
  MountPoints& mount_points = comparison.listing.mount_points;
  const size_t outer_mount_count = std::erase_if(mount_points, [&](const auto& item) {
    return GetRelativePath(root_path, item.first.generic_string()).has_value();
  });
  if (outer_mount_count > 0 && root.directory->GetMountTableId() != comparison.listing.mount_id) {
    return change_error;
  }
  root.layout.unmounted_paths = std::move(comparison.unmounted_paths);
  root.layout.inner_mounts = MountGuard(root_path, std::move(mount_points));
  return root;
}

}  // namespace vantage::transfer
