#include "transfer/staging.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <random>
#include <thread>

#include "base/text.h"
#include "crypto/hash.h"
#include "transfer/result_macros.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {
namespace {

constexpr const char* kIntactName = "intact";
constexpr const char* kCommittedName = "committed";
constexpr const char* kOwnerName = "owner";
// While it exists, the owner of a lone file counts only as long as the staged file exists.
constexpr const char* kCommittingName = "committing";
constexpr const char* kDownloadName = "download";
constexpr std::string_view kMountMarkerPrefix = "mount-";
// In the order in which they can be deleted.
constexpr std::array kStateNames = {kOwnerName, kCommittingName, kDownloadName, kChangeLogName,
                                    kIntactName};
constexpr std::string_view kLockedMessage = "another transfer is writing";
constexpr std::string_view kTemporarySuffix = ".new";
// Exceeds the one sync for which a transfer that has yet to see a lock keeps a temporary name.
constexpr std::chrono::seconds kMinAbandonedAge{60};
constexpr mode_t kStagingMode = 0744;
constexpr uint64_t kTrimSize = uint64_t{8} << 20;
constexpr size_t kNameDigestSize = 16;

bool IsStagedFile(const TreeEntry& child) { return child.path.size() == 2 * kNameDigestSize; }

bool IsAccessible(const Directory& directory, int permissions) {
  return faccessat(directory.Get(), ".", permissions, AT_EACCESS) == 0;
}

Result<bool> HasMarker(const Directory& staging, const std::string& name) {
  if (const Result<std::optional<struct stat>> status = staging.FindChild(name)) {
    return status->has_value();
  }
  // Another user's staging directory can be listed, but not searched.
  Descriptor descriptor(fcntl(staging.Get(), F_DUPFD_CLOEXEC, 0));
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(
      descriptor.IsOpen() ? fdopendir(descriptor.Get()) : nullptr, closedir);
  if (stream) {
    descriptor.Release();
    rewinddir(stream.get());
    errno = 0;
    while (const dirent* child = readdir(stream.get())) {
      if (child->d_name == name) {
        return true;
      }
    }
  }
  return errno == 0 ? Result<bool>(false) : MakeFileError("list", staging.GetDisplayPath());
}

Result<bool> HasName(const Directory& directory, const Directory& parent, const std::string& name) {
  ASSIGN_OR_RETURN(const std::optional<struct stat> named_status, parent.FindChild(name));
  const Result<struct stat> status = InspectFile(directory.Get(), name);
  return named_status && status && IsSameInode(*named_status, *status);
}

Result<> LockStaging(const Directory& staging, int operation, std::string_view display_path) {
  if (flock(staging.Get(), operation | LOCK_NB) == 0) {
    return {};
  }
  return errno == EWOULDBLOCK ? MakeLockedError(display_path)
                              : MakeFileError("lock", staging.GetDisplayPath());
}

Result<Directory> CreateStaging(const Directory& parent, const std::string& name) {
  RETURN_IF_ERROR(parent.CreateDirectory(name, kStagingMode));
  ASSIGN_OR_RETURN(Directory staging, parent.OpenDirectory(name));
  RETURN_IF_ERROR(SetInitialMode(staging, kStagingMode));
  RETURN_IF_ERROR(staging.OpenFile(kChangeLogName, O_WRONLY | O_CREAT));
  return staging;
}

// Deletes a staging directory that has no staged files.
Result<> DeleteStagingState(const Directory& parent, const std::string& name) {
  ASSIGN_OR_RETURN(const Directory staging, parent.OpenDirectory(name));
  for (const char* state_name : kStateNames) {
    unlinkat(staging.Get(), state_name, 0);
  }
  return unlinkat(parent.Get(), name.c_str(), AT_REMOVEDIR) == 0
             ? Result<>()
             : MakeFileError("delete", parent.GetDisplayPath(name));
}

// The rename cannot replace another staging directory, because its change log makes it non-empty.
Result<Directory> CreateLockedStaging(const Directory& parent, std::string_view destination_name) {
  const std::string name = StagingDirectory::GetDirectoryName(destination_name);
  const std::string display_path = parent.GetDisplayPath(destination_name);
  const std::string temporary_name = GenerateTemporaryName();
  const auto publish = [&](Directory staging) -> Result<Directory> {
    if (destination_name.empty()) {
      RETURN_IF_ERROR(staging.OpenFile(kIntactName, O_WRONLY | O_CREAT));
      // Otherwise a power loss could keep the rename without the marker.
      RETURN_IF_ERROR(staging.Sync());
    }
    RETURN_IF_ERROR(LockStaging(staging, LOCK_EX, display_path));
    if (renameat(parent.Get(), temporary_name.c_str(), parent.Get(), name.c_str()) == 0) {
      return staging;
    }
    const bool is_taken = errno == ENOTEMPTY || errno == EEXIST;
    const tl::unexpected<Error> error = MakeFileError("create", parent.GetDisplayPath(name));
    return is_taken || parent.OpenDirectory(name) ? MakeLockedError(display_path) : error;
  };
  return CreateStaging(parent, temporary_name).and_then(publish).or_else([&](const Error&) {
    static_cast<void>(DeleteStagingState(parent, temporary_name));
  });
}

Result<> EnsureChangeLog(const Directory& tree, const Directory& staging) {
  ASSIGN_OR_RETURN(const bool has_log, HasMarker(staging, kChangeLogName));
  return has_log ? Result<>() : LogAllEntries(tree, staging);
}

// The owner goes first, so that a crash cannot leave it without kCommittingName.
Result<> DeleteStagedContent(const Directory& staging) {
  if (unlinkat(staging.Get(), kOwnerName, 0) != 0 && errno != ENOENT) {
    return MakeFileError("delete", staging.GetDisplayPath(kOwnerName));
  }
  return DeleteChildren(staging, "",
                        ExcludeList({kIntactName, kChangeLogName, kCommittedName, kDownloadName}));
}

// Equal for the processes that see each other's locks of `staging`.
Result<std::string> GetMountMarkerName(const Directory& staging) {
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(staging.Get(), staging.GetDisplayPath()));
  return fmt::format("{}{}-{}", kMountMarkerPrefix, GetBootId(), status.st_dev);
}

// As far as the two statuses tell.
bool MayOwnerWrite(const struct stat& staging, const struct stat& directory) {
  return staging.st_uid == directory.st_uid || (directory.st_mode & S_IWOTH) != 0 ||
         (staging.st_gid == directory.st_gid && (directory.st_mode & S_IWGRP) != 0);
}

// Any user can create entries in a directory such as /tmp. What a third user has left there must
// not block the transfers below it, so it counts only while it is locked, or for a `source` that
// this user can have written.
Result<bool> HasTreeStaging(const Directory& directory, const Directory* source) {
  const std::string name = StagingDirectory::GetDirectoryName("");
  ASSIGN_OR_RETURN(const std::optional<struct stat> staging, directory.FindChild(name));
  if (!staging) {
    return false;
  }
  ASSIGN_OR_RETURN(const struct stat status, directory.InspectChild("."));
  if (!IsPublicDirectory(status) || staging->st_uid == status.st_uid ||
      staging->st_uid == geteuid() || staging->st_uid == 0) {
    return true;
  }
  if (source != nullptr) {
    ASSIGN_OR_RETURN(const struct stat source_status, source->InspectChild("."));
    if (MayOwnerWrite(*staging, source_status)) {
      return true;
    }
  }
  return IsOverloaded(CheckStagingIsUnlocked(directory, name));
}

}  // namespace

Result<std::unique_ptr<StagingDirectory>> StagingDirectory::Open(
    const Directory& parent, std::string_view destination_name) {
  const std::string name = GetDirectoryName(destination_name);
  ASSIGN_OR_RETURN(std::optional<Directory> directory, parent.FindDirectory(name));
  if (!directory) {
    return CreateLockedStaging(parent, destination_name).map([&](Directory created) {
      return std::make_unique<StagingDirectory>(parent, name, std::move(created), true);
    });
  }
  RETURN_IF_ERROR(LockStaging(*directory, LOCK_EX, parent.GetDisplayPath(destination_name)));
  // The previous holder of the lock may have removed the directory.
  ASSIGN_OR_RETURN(const bool is_linked, HasName(*directory, parent, name));
  if (!is_linked) {
    return MakeLockedError(parent.GetDisplayPath(destination_name));
  }
  if (!IsAccessible(*directory, W_OK | X_OK)) {
    return MakeFileError("continue the interrupted transfer in", directory->GetDisplayPath());
  }
  // Version 0.2.0 hid the directory from other users.
  RETURN_IF_ERROR(SetInitialMode(*directory, kStagingMode));
  ASSIGN_OR_RETURN(const bool is_intact,
                   destination_name.empty() ? HasMarker(*directory, kIntactName) : true);
  // After `cp -al`, the log is also another tree's.
  if (const Result<struct stat> log = directory->InspectChild(kChangeLogName);
      is_intact && destination_name.empty() && log && log->st_nlink > 1) {
    unlinkat(directory->Get(), kChangeLogName, 0);
  }
  // Nothing that is logged in an intact tree has happened.
  RETURN_IF_ERROR(is_intact ? directory->OpenFile(kChangeLogName, O_WRONLY | O_CREAT | O_TRUNC)
                                  .map([](const Descriptor&) {})
                            : EnsureChangeLog(parent, *directory));
  return std::make_unique<StagingDirectory>(parent, name, std::move(*directory), is_intact);
}

Result<> StagingDirectory::MarkNewTree(const Directory& root) {
  return CreateStaging(root, GetDirectoryName("")).and_then([&](const Directory&) {
    return root.Sync();
  });
}

StagingDirectory::~StagingDirectory() {
  if (!is_removed_ && is_destination_intact_ && IsLinked().value_or(false) &&
      !HasContent().value_or(true)) {
    const std::optional<mode_t> root_mode = root_mode_;
    // The transfer's own error is the one to report.
    static_cast<void>(Remove());
    static_cast<void>(root_mode ? RestoreRootMode(*root_mode) : Result<>());
  }
}

std::string StagingDirectory::GetDirectoryName(std::string_view destination_name) {
  return std::string(kStagingPrefix) + GetStagedName(destination_name);
}

std::string StagingDirectory::GetStagedName(std::string_view path) {
  const Sha256Digest digest = ComputeSha256(AsBytes(path));
  return EncodeHex(ByteView(digest).first(kNameDigestSize));
}

bool StagingDirectory::IsCaseInsensitive() const {
  static_assert(kStagingPrefix.starts_with(".v"));
  return parent_.InspectChild(".V" + name_.substr(2)).has_value();
}

bool StagingDirectory::SupportsModes() const {
  const auto get_mode = [this] {
    return directory_.InspectChild(kChangeLogName).map([](const struct stat& status) {
      return status.st_mode;
    });
  };
  const Result<mode_t> old_mode = get_mode();
  const Result<Descriptor> file = directory_.OpenFile(kChangeLogName, O_RDONLY);
  return !old_mode || !file ||
         (fchmod(file->Get(), (*old_mode ^ S_IXUSR) & ACCESSPERMS) == 0 &&
          get_mode().value_or(0) != *old_mode);
}

bool StagingDirectory::DistinguishesTimes(FileTime left, FileTime right) const {
  if (left == right) {
    return false;
  }
  const auto store_time = [this](FileTime time) {
    utimensat(directory_.Get(), kChangeLogName, GetFileTimes({.modification_time = time}).data(),
              AT_SYMLINK_NOFOLLOW);
    return directory_.InspectChild(kChangeLogName).map([](const struct stat& status) {
      return ToFileTime(status.st_mtim);
    });
  };
  const Result<FileTime> stored_left = store_time(left);
  const Result<FileTime> stored_right = store_time(right);
  return !stored_left || !stored_right || *stored_left != *stored_right;
}

Result<bool> StagingDirectory::IsLinked() const { return HasName(directory_, parent_, name_); }

Result<bool> StagingDirectory::HasContent() const {
  return HasChild(directory_, [](const TreeEntry& child) {
    return child.path != kIntactName && child.path != kChangeLogName && child.path != kDownloadName;
  });
}

Result<> StagingDirectory::MarkIncomplete() {
  if (!is_destination_intact_) {
    return {};
  }
  is_destination_intact_ = false;
  if (unlinkat(directory_.Get(), kIntactName, 0) != 0) {
    return MakeFileError("delete", directory_.GetDisplayPath(kIntactName));
  }
  RETURN_IF_ERROR(MakeRootWritable());
  return directory_.Sync().and_then([this] { return parent_.Sync(); });
}

Result<> StagingDirectory::DeleteChangeLog() const {
  // CreateLockedStaging() relies on a directory that is not empty.
  static_cast<void>(MarkCommitted());
  return unlinkat(directory_.Get(), kChangeLogName, 0) == 0
             ? directory_.Sync()
             : MakeFileError("delete", directory_.GetDisplayPath(kChangeLogName));
}

Result<> StagingDirectory::MarkCommitted() const {
  return directory_.OpenFile(kCommittedName, O_WRONLY | O_CREAT).map([](const Descriptor&) {});
}

bool StagingDirectory::IsCommitted() const {
  return directory_.InspectChild(kCommittedName).has_value();
}

Result<> StagingDirectory::RestoreRootMode(mode_t mode) {
  root_mode_ = mode;
  return ChangeMode(parent_.Get(), S_IRWXU, mode & S_IRWXU, parent_.GetDisplayPath());
}

Result<> StagingDirectory::MakeRootWritable() {
  return std::exchange(root_mode_, std::nullopt) ? MakeWritable(parent_) : Result<>();
}

// The new owner is not synced: an upload that lost its ownership fails, which is safe.
Result<> StagingDirectory::SetOwner(std::string_view transfer_id) const {
  ASSIGN_OR_RETURN(const bool is_owner,
                   transfer_id.empty() ? false : IsStagingOwner(parent_, name_, transfer_id));
  RETURN_IF_ERROR(is_owner ? Result<>() : RevokeStagingOwner(parent_, name_));
  unlinkat(directory_.Get(), kCommittingName, 0);
  if (is_owner || transfer_id.empty()) {
    return {};
  }
  // O_EXCL makes a network file system drop a cached name.
  ASSIGN_OR_RETURN(const Descriptor file,
                   directory_.OpenFile(kOwnerName, O_WRONLY | O_CREAT | O_EXCL));
  return WriteFileRange(file, 0, AsBytes(transfer_id), directory_.GetDisplayPath(kOwnerName));
}

Result<> StagingDirectory::BindOwnerToLock() const {
  ASSIGN_OR_RETURN(const std::string name, GetMountMarkerName(directory_));
  return directory_.OpenFile(name, O_WRONLY | O_CREAT).map([](const Descriptor&) {});
}

Result<> StagingDirectory::CreateDownloadMarker() const {
  return directory_.OpenFile(kDownloadName, O_WRONLY | O_CREAT).map([](const Descriptor&) {});
}

Result<bool> StagingDirectory::HasDownloadMarker() const {
  return HasMarker(directory_, kDownloadName);
}

Result<> StagingDirectory::BindOwnerToStagedFile() const {
  RETURN_IF_ERROR(directory_.OpenFile(kCommittingName, O_WRONLY | O_CREAT));
  return directory_.Sync();
}

Result<bool> StagingDirectory::DeleteStagedFiles(
    const std::function<bool(const std::string& name)>& is_unneeded) const {
  bool has_deleted = false;
  RETURN_IF_ERROR(VisitChildren(directory_, [&](const TreeEntry& child) {
    has_deleted |= IsStagedFile(child) && is_unneeded(child.path) &&
                   unlinkat(directory_.Get(), child.path.c_str(), 0) == 0;
    return Result<>();
  }));
  return has_deleted;
}

Result<> StagingDirectory::TrimStagedFiles() const {
  uint64_t remaining_size = kTrimSize;
  return VisitChildren(directory_, [&](const TreeEntry& child) -> Result<> {
    const uint64_t size = IsStagedFile(child) ? std::min(child.entry.size, remaining_size) : 0;
    remaining_size -= size;
    if (size == 0) {
      return {};
    }
    // A finished file can be read-only.
    const Result<Descriptor> file = directory_.OpenFile(child.path, O_WRONLY);
    if (!file || ftruncate(file->Get(), child.entry.size - size) != 0) {
      unlinkat(directory_.Get(), child.path.c_str(), 0);
    }
    return {};
  });
}

Result<> StagingDirectory::DiscardContent() const { return DeleteStagedContent(directory_); }

Result<> StagingDirectory::Remove() {
  is_removed_ = true;
  return MakeRootWritable().and_then([this] { return RemoveStaging(parent_, name_); });
}

std::string GenerateTemporaryName() {
  std::random_device random;
  return fmt::format("{}{:08x}{:08x}{}", kStagingPrefix, random(), random(), kTemporarySuffix);
}

void DeleteIfAbandoned(const Directory& root, const std::string& path, FileTime modification_time) {
  const auto max_time = std::chrono::system_clock::now() - kMinAbandonedAge;
  if (path.ends_with(kTemporarySuffix) &&
      modification_time.seconds < std::chrono::system_clock::to_time_t(max_time)) {
    static_cast<void>(DeleteRecursively(root, path, {}));
  }
}

bool IsStagingDirectoryName(std::string_view name) {
  return name.starts_with(kStagingPrefix) &&
         name.size() == kStagingPrefix.size() + 2 * kNameDigestSize;
}

tl::unexpected<Error> MakeLockedError(std::string_view display_path) {
  return MakeError(ErrorCode::kOverloaded, "{} {}", kLockedMessage, QuoteText(display_path));
}

tl::unexpected<Error> MakeTicketError(std::string_view display_path) {
  tl::unexpected<Error> error = MakeLockedError(display_path);
  error.value().message += " first; that command started earlier, and is waiting or suspended";
  return error;
}

bool IsLockedError(const Error& error) {
  return error.code == ErrorCode::kOverloaded && error.message.starts_with(kLockedMessage);
}

Result<bool> IsStagingOwner(const Directory& base, const std::string& staging_path,
                            std::string_view transfer_id) {
  ASSIGN_OR_RETURN(const std::optional<Directory> staging, base.FindDirectory(staging_path));
  if (!staging || !IsAccessible(*staging, X_OK)) {
    return false;
  }
  ASSIGN_OR_RETURN(const std::optional<struct stat> status, staging->FindChild(kOwnerName));
  if (!status || static_cast<size_t>(status->st_size) != transfer_id.size()) {
    return false;
  }
  const Descriptor file(
      openat(staging->Get(), kOwnerName, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file.IsOpen()) {
    // On a network file system, `status` can come from a cache.
    return errno == ENOENT || errno == ESTALE
               ? Result<bool>(false)
               : MakeFileError("open", staging->GetDisplayPath(kOwnerName));
  }
  Bytes owner(transfer_id.size());
  RETURN_IF_ERROR(ReadFileRange(file, 0, owner, staging->GetDisplayPath(kOwnerName)));
  if (AsText(owner) != transfer_id) {
    return false;
  }
  ASSIGN_OR_RETURN(const bool is_committing, HasMarker(*staging, kCommittingName));
  return is_committing ? HasChild(*staging, IsStagedFile) : true;
}

Result<> RevokeStagingOwner(const Directory& base, const std::string& staging_path) {
  ASSIGN_OR_RETURN(const std::optional<Directory> staging, base.FindDirectory(staging_path));
  if (staging) {
    unlinkat(staging->Get(), kDownloadName, 0);
  }
  ASSIGN_OR_RETURN(const bool has_owner, staging ? HasMarker(*staging, kOwnerName) : false);
  if (!has_owner) {
    return {};
  }
  // These go first, so that none can apply to a later owner.
  static_cast<void>(VisitChildren(*staging, [&](const TreeEntry& child) {
    if (child.path.starts_with(kMountMarkerPrefix)) {
      unlinkat(staging->Get(), child.path.c_str(), 0);
    }
    return Result<>();
  }));
  if (unlinkat(staging->Get(), kOwnerName, 0) != 0 && errno != ENOENT) {
    const Result<> error =
        MakeFileError("cancel the interrupted upload in", staging->GetDisplayPath());
    ASSIGN_OR_RETURN(const std::string marker_name, GetMountMarkerName(*staging));
    return HasMarker(*staging, marker_name).value_or(false) ? Result<>() : error;
  }
  return staging->Sync();
}

Result<> CheckStagingIsUnlocked(const Directory& base, const std::string& staging_path) {
  ASSIGN_OR_RETURN(const std::optional<Directory> staging, base.FindDirectory(staging_path));
  return staging ? LockStaging(*staging, LOCK_SH, base.GetDisplayPath(GetParentPath(staging_path)))
                 : Result<>();
}

Result<> VisitEnclosingTrees(const Directory& directory,
                             const std::function<Result<>(const Directory& tree)>& visit,
                             bool is_source) {
  const auto visit_if_staged = [&](const Directory& tree) -> Result<> {
    ASSIGN_OR_RETURN(const bool has_staging,
                     HasTreeStaging(tree, is_source ? &directory : nullptr));
    return has_staging ? visit(tree) : Result<>();
  };
  RETURN_IF_ERROR(visit_if_staged(directory));
  return VisitAncestors(directory, visit_if_staged);
}

Result<> CheckTreeIsComplete(const Directory& tree, const Directory& source) {
  static const std::string kName = StagingDirectory::GetDirectoryName("");
  ASSIGN_OR_RETURN(const std::optional<Directory> staging, tree.FindDirectory(kName));
  ASSIGN_OR_RETURN(const bool is_intact, staging ? HasMarker(*staging, kIntactName) : true);
  if (is_intact) {
    return {};
  }
  RETURN_IF_ERROR(VisitEnclosingTrees(
      tree, [](const Directory& outer_tree) { return CheckStagingIsUnlocked(outer_tree, kName); }));
  // This covers a transfer that has just finished.
  ASSIGN_OR_RETURN(const bool is_linked, HasName(*staging, tree, kName));
  if (!is_linked) {
    return MakeLockedError(tree.GetDisplayPath());
  }
  // Only its own user can read the log, and versions 0.1.0 and 0.2.0 wrote none.
  if (&source != &tree) {
    const Result<bool> is_changed = MayHaveChanged(tree, *staging, source);
    if (IsOverloaded(is_changed) || !is_changed.value_or(true)) {
      return is_changed.map([](bool) {});
    }
  }
  return MakeError(ErrorCode::kIo,
                   "{} is incomplete, because a transfer to it failed or was interrupted; repeat "
                   "that transfer, or delete {} in it to accept the tree as it is",
                   QuoteText(tree.GetDisplayPath()), kName);
}

Result<std::optional<std::string>> FindUnfinishedEntry(const Directory& tree,
                                                       const ChangePredicate& is_replaced) {
  ASSIGN_OR_RETURN(const std::optional<Directory> staging,
                   tree.FindDirectory(StagingDirectory::GetDirectoryName("")));
  ASSIGN_OR_RETURN(const bool is_intact, staging ? HasMarker(*staging, kIntactName) : true);
  if (is_intact) {
    return std::nullopt;
  }
  RETURN_IF_ERROR(EnsureChangeLog(tree, *staging));
  return PruneChangeLog(tree, *staging, is_replaced);
}

Result<> PruneEnclosingLog(const Directory& tree, const Directory& subdirectory,
                           const ChangePredicate& is_replaced) {
  // Others hold the lock only to test it or to prune, but may be suspended.
  constexpr Duration kRetryDelay = 10ms;
  constexpr int kMaxAttemptCount = 5s / kRetryDelay;
  ASSIGN_OR_RETURN(const Directory staging,
                   tree.OpenDirectory(StagingDirectory::GetDirectoryName("")));
  // Its owner could not read a log that root has replaced.
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(staging.Get(), staging.GetDisplayPath()));
  if (status.st_uid != geteuid()) {
    return {};
  }
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (LockStaging(staging, LOCK_EX, tree.GetDisplayPath())) {
      return PruneSubdirectoryChanges(tree, staging, subdirectory, is_replaced);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  return MakeLockedError(tree.GetDisplayPath());
}

// The rename ends the ownership and the markers in one step.
Result<> RemoveStaging(const Directory& parent, const std::string& name) {
  RETURN_IF_ERROR(DeleteChildren(
      parent, name, ExcludeList(std::vector<std::string>(kStateNames.begin(), kStateNames.end()))));
  const std::string temporary_name = GenerateTemporaryName();
  if (renameat(parent.Get(), name.c_str(), parent.Get(), temporary_name.c_str()) == 0) {
    // The directory has no meaning any more, and the next transfer may be deleting it too.
    static_cast<void>(DeleteStagingState(parent, temporary_name));
    return {};
  }
  // A full disk may have no room for another name.
  return errno == ENOSPC || errno == EDQUOT ? DeleteStagingState(parent, name)
                                            : MakeFileError("delete", parent.GetDisplayPath(name));
}

Result<> RemoveLoneFileStaging(const Directory& root, const std::string& path) {
  const std::string name = GetFileName(path);
  if (!IsStagingDirectoryName(name) || name == StagingDirectory::GetDirectoryName("")) {
    return {};
  }
  ASSIGN_OR_RETURN(const Directory parent, root.OpenDirectory(GetParentPath(path)));
  ASSIGN_OR_RETURN(const Directory staging, parent.OpenDirectory(name));
  RETURN_IF_ERROR(LockStaging(staging, LOCK_EX, path));
  return RemoveStaging(parent, name);
}

}  // namespace vantage::transfer
