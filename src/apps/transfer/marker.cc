#include "transfer/marker.h"

#include <algorithm>

#include "base/text.h"
#include "transfer/file_operations.h"
#include "transfer/result_macros.h"
#include "transfer/stored_format.h"

namespace vantage::transfer {
namespace {

constexpr uint16_t kStickyBit = 01000;
// By ContainerKind, after kReservedPrefix.
constexpr std::array<std::string_view, 3> kKindLabels = {"stage-", "commit", "revoked-"};

bool IsNamesFile(const std::string& name) { return name.starts_with(kNamesFile); }

// Until its transaction has collected it, a stage holds the only copy of the displaced entries. As
// an idle container it marks nothing, and is still collected.
tl::unexpected<Error> MakeIncompleteError(const Directory& directory, const Marker& marker) {
  const auto entries = directory.OpenDirectory(JoinPath(marker.name, marker.stage_name))
                           .and_then(&Directory::ListChildren);
  const bool is_deletable =
      marker.kind == ContainerKind::kIdle || marker.kind == ContainerKind::kOld ||
      (entries && std::ranges::all_of(*entries, IsNamesFile, &DirectoryEntry::name));
  const std::string idle_name = fmt::format("{}{}{}", kReservedPrefix, kKindLabels.front(),
                                            marker.name.substr(kReservedPrefix.size()));
  return MakeError(ErrorCode::kIo,
                   "{} is incomplete, because a transfer to it failed or was interrupted; repeat "
                   "that transfer, or {} to accept the directory as it is",
                   QuoteText(directory.GetDisplayPath()),
                   is_deletable ? fmt::format("delete {} in it", QuoteText(marker.name))
                                : fmt::format("rename {} in it to {}", QuoteText(marker.name),
                                              QuoteText(idle_name)));
}

}  // namespace

std::optional<ContainerKind> GetContainerKind(std::string_view name) {
  if (!name.starts_with(kReservedPrefix)) {
    return std::nullopt;
  }
  for (size_t index = 0; index < kKindLabels.size(); ++index) {
    if (name.substr(kReservedPrefix.size()).starts_with(kKindLabels[index])) {
      return static_cast<ContainerKind>(index);
    }
  }
  static const std::string kOldTreeName = GetOldStagingName("");
  return name == kOldTreeName ? std::optional(ContainerKind::kOld) : std::nullopt;
}

std::string GetStagedName(std::string_view path) {
  const Sha256Digest digest = ComputeSha256(AsBytes(path));
  return EncodeHex(ByteView(digest).first(kStagedNameSize / 2));
}

std::string GetOldStagingName(std::string_view name) {
  return std::string(kReservedPrefix) + GetStagedName(name);
}

std::string GenerateContainerName(FileSystem& file_system, ContainerKind kind) {
  return fmt::format("{}{}{:016x}", kReservedPrefix, kKindLabels[static_cast<size_t>(kind)],
                     file_system.DrawRandom());
}

Result<std::string> GetLockName(FileSystem& file_system, const Directory& directory) {
  ASSIGN_OR_RETURN(const FileStatus status, directory.GetStatus());
  return fmt::format(
      "{}{}{}", kReservedPrefix, kKindLabels[static_cast<size_t>(ContainerKind::kLock)],
      (status.mode & kStickyBit) != 0 ? fmt::format("-{}", file_system.GetUserId()) : "");
}

tl::unexpected<Error> MakeBusyError(std::string_view display_path) {
  return MakeError(ErrorCode::kOverloaded, "another transfer is writing {}",
                   QuoteText(display_path));
}

// A time in the future, as after a step of the clock, must not block others either.
bool IsStalled(FileSystem& file_system, const FileStatus& status, Duration timeout) {
  const FileSystem::Time now = file_system.GetTime();
  return status.modification_time < ToFileTime(now - timeout) ||
         status.modification_time > ToFileTime(now + timeout);
}

Result<std::optional<Marker>> ReadMarker(const Directory& directory, const std::string& name) {
  const std::optional<ContainerKind> kind = GetContainerKind(name);
  if (!kind) {
    return std::nullopt;
  }
  const auto children = directory.OpenDirectory(name).and_then(&Directory::ListChildren);
  if (HasFileError(children, FileError::kNotFound)) {
    return std::nullopt;
  }
  Marker marker{name, *kind};
  // Release 0.2.0 hid its directory from other users, for whom it counts as incomplete.
  if (HasFileError(children, FileError::kNoPermission)) {
    marker.stage_name = kApplyingSuffix;
    return marker;
  }
  RETURN_IF_ERROR(children);
  if (kind == ContainerKind::kOld) {
    const bool is_intact = std::ranges::count(*children, "intact", &DirectoryEntry::name) != 0;
    marker.stage_name = is_intact ? "" : kApplyingSuffix;
  } else if (!children->empty()) {
    marker.stage_name = children->back().name;
  }
  return marker;
}

Result<std::optional<std::vector<std::string>>> ReadMarkedPaths(const Directory& directory,
                                                                const Marker& marker) {
  const auto paths =
      marker.kind == ContainerKind::kOld
          ? ReadFile(directory, JoinPath(marker.name, "changes")).map(DecodeOldChangeLog)
          : ReadFile(directory, JoinPath(JoinPath(marker.name, marker.stage_name), kNamesFile))
                .and_then(DecodeNames);
  if (!paths && paths.error().code == ErrorCode::kOverloaded) {
    return tl::unexpected(paths.error());
  }
  return paths ? std::optional(*paths) : std::nullopt;
}

bool IsEmptinessMarker(const Directory& directory, const Marker& marker) {
  return marker.kind == ContainerKind::kRevoked && marker.GetOwner() == kFailureOwner &&
         ReadMarkedPaths(directory, marker).map([](const auto& paths) {
           return paths && paths->empty();
         }) == true;
}

Result<bool> IsLockStalled(FileSystem& file_system, const Directory& directory,
                           const Marker& marker) {
  const auto status = directory.GetChildStatus(marker.name);
  return AllowMissing(status).map([&](const std::optional<FileStatus>& found) {
    return found && IsStalled(file_system, *found, kProgressTimeout);
  });
}

Result<> RevokeMarker(FileSystem& file_system, const Directory& directory,
                      const std::string& name) {
  const Result<> result = RenameEntry(directory, name, directory,
                                      GenerateContainerName(file_system, ContainerKind::kRevoked));
  return HasFileError(result, FileError::kNotFound) ? Result<>() : result;
}

Result<> ClearMarker(FileSystem& file_system, const Directory& directory, Marker marker) {
  const std::string old_name =
      std::exchange(marker.name, GenerateContainerName(file_system, ContainerKind::kIdle));
  const Result<> renamed = RenameEntry(directory, old_name, directory, marker.name);
  if (!renamed) {
    return HasFileError(renamed, FileError::kNotFound) ? Result<>() : renamed;
  }
  RETURN_IF_ERROR(directory.Sync());
  // Only the container's owner may be able to.
  static_cast<void>(marker.kind == ContainerKind::kOld ? RemoveTree(directory, marker.name)
                                                       : DeleteContainer(directory, marker, true));
  return {};
}

Result<> DeleteContainer(const Directory& directory, const Marker& marker, bool needs_sync) {
  ASSIGN_OR_RETURN(const auto container, AllowMissing(directory.OpenDirectory(marker.name)));
  if (container && !marker.stage_name.empty()) {
    ASSIGN_OR_RETURN(const DirectoryPointer stage, (*container)->OpenDirectory(marker.stage_name));
    ASSIGN_OR_RETURN(const auto entries, stage->ListChildren());
    if (!std::ranges::all_of(entries, IsNamesFile, &DirectoryEntry::name)) {
      return {};
    }
    RETURN_IF_ERROR(needs_sync ? stage->Sync().and_then([&] { return (*container)->Sync(); })
                               : Result<>());
    for (const DirectoryEntry& entry : entries) {
      RETURN_IF_ERROR(RemoveEntry(*stage, entry.name, /*is_directory=*/false));
    }
    RETURN_IF_ERROR(RemoveEntry(**container, marker.stage_name, /*is_directory=*/true));
  }
  return RemoveEntry(directory, marker.name, /*is_directory=*/true);
}

Result<> MarkFailures(FileSystem& file_system, const Directory& directory,
                      const std::vector<std::string>& names) {
  const std::string name = GenerateContainerName(file_system, ContainerKind::kIdle);
  ASSIGN_OR_RETURN(const auto container, CreateDirectory(directory, name, kPublicDirectoryMode));
  ASSIGN_OR_RETURN(const auto stage,
                   CreateDirectory(*container, fmt::format("{}{}", kFailureOwner, kApplyingSuffix),
                                   kPublicDirectoryMode));
  RETURN_IF_ERROR(WriteFile(*stage, kNamesFile, EncodeNames(names)));
  RETURN_IF_ERROR(container->Sync());
  return RevokeMarker(file_system, directory, name).and_then([&] { return directory.Sync(); });
}

bool IsPlaceholder(const std::vector<DirectoryEntry>& children) {
  return std::ranges::all_of(children, IsReservedName, &DirectoryEntry::name) &&
         std::ranges::count(children, kUncommittedName, &DirectoryEntry::name) != 0;
}

Result<> CreatePlaceholder(FileSystem& file_system, const Directory& parent,
                           const std::string& name, uint16_t mode) {
  const std::string temporary_name = GenerateContainerName(file_system, ContainerKind::kIdle);
  const auto create = [&]() -> Result<> {
    RETURN_IF_ERROR(parent.CreateDirectory(temporary_name, mode | kOwnerBits));
    ASSIGN_OR_RETURN(const DirectoryPointer directory, parent.OpenDirectory(temporary_name));
    RETURN_IF_ERROR(CreateDirectory(*directory, kUncommittedName, kPublicDirectoryMode));
    RETURN_IF_ERROR(directory->Sync());
    RETURN_IF_ERROR(parent.Rename(temporary_name, parent, name, RenameMode::kNoReplace));
    return parent.Sync();
  };
  const Result<> result = create();
  static_cast<void>(result ? result : RemoveTree(parent, temporary_name));
  return HasFileError(result, FileError::kExists) ? Result<>() : result;
}

// The lock of the parent stops each commit at or below `directory` that begins after the check.
Result<> RemovePlaceholder(FileSystem& file_system, const Directory& directory,
                           const std::string& id) {
  const auto is_unused = [](const Directory& parent, const std::string& path) {
    const auto children = parent.OpenDirectory(path).and_then(&Directory::ListChildren);
    return children && children->size() == 1 && IsPlaceholder(*children);
  };
  if (!is_unused(directory, "")) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::string name, directory.ResolvePath().map(GetFileName));
  ASSIGN_OR_RETURN(const DirectoryPointer parent, directory.OpenParent());
  ASSIGN_OR_RETURN(const std::string lock_name, GetLockName(file_system, *parent));
  std::string container_name = GenerateContainerName(file_system, ContainerKind::kIdle);
  const std::string moved_path = JoinPath(JoinPath(lock_name, id), name);
  const auto remove = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const auto container,
                     CreateDirectory(*parent, container_name, kPublicDirectoryMode));
    RETURN_IF_ERROR(CreateDirectory(*container, id, kPublicDirectoryMode));
    RETURN_IF_ERROR(RenameEntry(*parent, container_name, *parent, lock_name));
    container_name = lock_name;
    if (!is_unused(*parent, name)) {
      return {};
    }
    RETURN_IF_ERROR(RenameEntry(*parent, name, *parent, moved_path));
    if (!is_unused(*parent, moved_path) || !parent->Sync()) {
      return RenameEntry(*parent, moved_path, *parent, name);
    }
    RETURN_IF_ERROR(parent->Remove(JoinPath(moved_path, kUncommittedName), /*is_directory=*/true));
    return parent->Remove(moved_path, /*is_directory=*/true);
  };
  Result<> result = remove();
  // Neither call can remove another transaction's lock, which is never empty.
  static_cast<void>(parent->Remove(JoinPath(container_name, id), /*is_directory=*/true));
  static_cast<void>(RemoveEntry(*parent, container_name, /*is_directory=*/true));
  return result;
}

tl::unexpected<Error> MakePlaceholderError(FileSystem& file_system, const Directory& directory) {
  const Result<FileStatus> status = directory.GetChildStatus(kUncommittedName);
  return status && IsStalled(file_system, *status, kProgressTimeout)
             ? MakeIncompleteError(directory, Marker{kUncommittedName})
             : MakeBusyError(directory.GetDisplayPath());
}

Result<std::optional<std::vector<DirectoryEntry>>> ListSourceDirectory(FileSystem& file_system,
                                                                       const Directory& directory,
                                                                       EmptinessMarkers markers) {
  // The lock comes first, because a listing can miss it under both names while it is revoked.
  ASSIGN_OR_RETURN(const std::string lock_name, GetLockName(file_system, directory));
  ASSIGN_OR_RETURN(const std::optional<Marker> lock, ReadMarker(directory, lock_name));
  ASSIGN_OR_RETURN(std::vector<DirectoryEntry> children, directory.ListChildren());
  for (size_t index = 0; index <= children.size(); ++index) {
    ASSIGN_OR_RETURN(const auto marker,
                     index == 0 ? lock : ReadMarker(directory, children[index - 1].name));
    // The owner of a lock has its position in the serial order before its first change.
    if (marker && marker->kind == ContainerKind::kLock) {
      ASSIGN_OR_RETURN(const bool is_stalled, IsLockStalled(file_system, directory, *marker));
      if (!is_stalled) {
        return MakeBusyError(directory.GetDisplayPath());
      }
      // Its owner may have continued before the revocation.
      if (!marker->IsIncomplete() && RevokeMarker(file_system, directory, marker->name)) {
        return ListSourceDirectory(file_system, directory, markers);
      }
    }
    // A retained directory keeps the markers that it had when it was displaced.
    if (marker && marker->IsIncomplete() &&
        (markers == EmptinessMarkers::kRefuse || !IsEmptinessMarker(directory, *marker)) &&
        directory.ResolvePath().value_or("").find(kReservedPrefix) == std::string::npos) {
      return MakeIncompleteError(directory, *marker);
    }
  }
  if (IsPlaceholder(children)) {
    return std::nullopt;
  }
  std::erase_if(children, [](const DirectoryEntry& child) { return IsReservedName(child.name); });
  return children;
}

Result<> CheckEnclosingTrees(FileSystem& file_system, const Directory& root) {
  ASSIGN_OR_RETURN(const auto ancestors, ListAncestors(root, nullptr));
  for (const DirectoryPointer& tree : ancestors) {
    ASSIGN_OR_RETURN(const auto marker, ReadMarker(*tree, GetOldStagingName("")));
    if (!marker || !marker->IsIncomplete()) {
      continue;
    }
    // Any user can create a marker in a directory such as /tmp.
    ASSIGN_OR_RETURN(const FileStatus tree_status, tree->GetStatus());
    ASSIGN_OR_RETURN(const FileStatus status, tree->GetChildStatus(marker->name));
    ASSIGN_OR_RETURN(const FileStatus root_status, root.GetStatus());
    if ((tree_status.mode & kStickyBit) != 0 && status.owner_id != 0 &&
        status.owner_id != file_system.GetUserId() && status.owner_id != root_status.owner_id) {
      continue;
    }
    ASSIGN_OR_RETURN(const std::string root_path, root.ResolvePath());
    ASSIGN_OR_RETURN(const std::string tree_path, tree->ResolvePath());
    ASSIGN_OR_RETURN(const auto paths, ReadMarkedPaths(*tree, *marker));
    if (!paths || std::ranges::any_of(*paths, [&](const std::string& path) {
          return GetRelativePath(JoinPath(tree_path, path), root_path).has_value();
        })) {
      return MakeIncompleteError(*tree, *marker);
    }
  }
  return {};
}

}  // namespace vantage::transfer
