#include "transfer/destination.h"

#include <fcntl.h>

#include <cstdio>
#include <functional>
#include <set>

#include "base/text.h"
#include "transfer/case_folding.h"
#include "transfer/path_set.h"
#include "transfer/result_macros.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {
namespace {

using TreeVisitor = std::function<Result<>(const Directory& tree)>;
using StagingVisitor =
    std::function<Result<>(const Directory& base, const std::string& staging_path)>;

std::string GetStagingPath(const std::string& target_path, bool is_tree) {
  return is_tree ? JoinPath(target_path, StagingDirectory::GetDirectoryName(""))
                 : JoinPath(GetParentPath(target_path),
                            StagingDirectory::GetDirectoryName(GetFileName(target_path)));
}

// Where the file system ignores case, a lone file's staging directory has the folded name's digest.
std::string GetFoldedStagingPath(const std::string& file_path) {
  return GetStagingPath(JoinPath(GetParentPath(file_path), FoldCase(GetFileName(file_path))),
                        /*is_tree=*/false);
}

Result<bool> HasTargetData(const DestinationOptions& options, bool is_tree) {
  ASSIGN_OR_RETURN(const std::string path, ResolveTargetPath(options, is_tree));
  ASSIGN_OR_RETURN(const Directory directory,
                   options.base.OpenDirectory(is_tree ? path : GetParentPath(path)));
  return is_tree ? HasChild(directory, [](const TreeEntry&) { return true; })
                 : directory.InspectChild(GetFileName(path)) ||
                       options.base.OpenDirectory(GetStagingPath(path, is_tree)) ||
                       options.base.OpenDirectory(GetFoldedStagingPath(path));
}

// A new root gets its name only once it contains a staging directory, so that no reader takes it
// for a complete, empty tree.
Result<Directory> OpenTreeRoot(const Directory& base, const std::string& path, mode_t mode) {
  ASSIGN_OR_RETURN(std::optional<Directory> old_root, base.FindDirectory(path));
  if (old_root) {
    return std::move(*old_root);
  }
  ASSIGN_OR_RETURN(const Directory parent, base.CreateDirectories(GetParentPath(path)));
  const std::string name = GetFileName(path);
  const std::string temporary_name = GenerateTemporaryName();
  const auto publish = [&](const Directory& root) -> Result<> {
    RETURN_IF_ERROR(StagingDirectory::MarkNewTree(root));
    if (renameat(parent.Get(), temporary_name.c_str(), parent.Get(), name.c_str()) != 0) {
      return MakeFileError("create", base.GetDisplayPath(path));
    }
    return CanSyncFileSystem(parent) ? Result<>() : parent.Sync();
  };
  if (const Result<> status = PrepareDirectory(parent, temporary_name, mode).and_then(publish);
      !status) {
    const bool is_published = !parent.InspectChild(temporary_name);
    static_cast<void>(DeleteRecursively(parent, temporary_name, {}));
    // Another transfer may have created the root meanwhile.
    if (is_published || !parent.InspectChild(name)) {
      return tl::unexpected(status.error());
    }
  }
  return base.OpenDirectory(path);
}

tl::unexpected<Error> MakeSupersededError(std::string_view display_path) {
  return MakeError(ErrorCode::kIo,
                   "the upload to {} cannot continue: another transfer has written there since it "
                   "started, it has already taken effect, or a restart has left that unknown; "
                   "check the destination before repeating it",
                   QuoteText(display_path));
}

Result<bool> IsOwner(std::string_view id, const Directory& base, const std::string& path,
                     bool is_tree) {
  ASSIGN_OR_RETURN(const bool is_owner, IsStagingOwner(base, GetStagingPath(path, is_tree), id));
  if (is_owner || is_tree) {
    return is_owner;
  }
  return IsStagingOwner(base, GetFoldedStagingPath(path), id);
}

// True if the file at `path` has the size and the attributes of the lone file `entry`.
bool HasEqualAttributes(const Directory& base, const std::string& path, const Entry& entry) {
  const Result<struct stat> status =
      base.OpenDirectory(GetParentPath(path)).and_then([&](const Directory& parent) {
        return parent.InspectChild(GetFileName(path));
      });
  return status && S_ISREG(status->st_mode) && TreeEntry::FromStatus("", *status).entry == entry;
}

// Fails with kOverloaded while a transfer is receiving a tree at or above `path`, which need not
// exist.
Result<> CheckPathIsUnlocked(const Directory& base, const std::string& path) {
  ASSIGN_OR_RETURN(const std::optional<Directory> directory, base.FindDirectory(path));
  if (!directory) {
    return GetParentPath(path) == path ? Result<>()
                                       : CheckPathIsUnlocked(base, GetParentPath(path));
  }
  RETURN_IF_ERROR(MountLocks().CheckOtherLocks(*directory));
  return VisitEnclosingTrees(*directory, [](const Directory& tree) {
    return CheckStagingIsUnlocked(tree, StagingDirectory::GetDirectoryName(""));
  });
}

// Visits the staged trees that contain a part of `root` through a bind mount.
Result<> VisitTreesWithMounts(const Directory& root, const ExcludeList& excludes,
                              const TreeVisitor& visit) {
  std::set<std::pair<dev_t, ino_t>> visited_inodes;
  for (const std::filesystem::path& path :
       ListSubdirectoryAliases(fmt::format("/proc/self/fd/{}", root.Get()), excludes)) {
    const Result<Directory> alias =
        Directory::OpenRoot(path, root.GetDisplayPath(), Confinement::kNone);
    const Result<struct stat> status =
        alias.and_then([](const Directory& directory) { return directory.InspectChild("."); });
    // The path may be inaccessible. VisitEnclosingTrees() covers all aliases of one directory.
    if (status && visited_inodes.emplace(status->st_dev, status->st_ino).second) {
      RETURN_IF_ERROR(VisitEnclosingTrees(*alias, visit));
    }
  }
  return {};
}

// Visits the staged trees that contain a symlink in `path`, and so may replace it.
Result<> VisitTreesWithSymlinks(const Directory& base, const std::string& path,
                                const TreeVisitor& visit) {
  for (std::string prefix = path; GetParentPath(prefix) != prefix; prefix = GetParentPath(prefix)) {
    if (const Result<struct stat> status = base.InspectChild(prefix);
        status && S_ISLNK(status->st_mode)) {
      const Result<Directory> parent = base.OpenDirectory(GetParentPath(prefix));
      RETURN_IF_ERROR(parent ? VisitEnclosingTrees(*parent, visit) : Result<>());
    }
  }
  return {};
}

// Visits the staging directory of every other file or tree that shares a path with `destination`.
// It omits only excluded and unreadable directories, in which a transfer changes nothing.
Result<> VisitOverlappingStaging(const Destination& destination, const std::string& target_path,
                                 const StagingVisitor& visit) {
  const Directory& root = destination.GetDirectory();
  const std::string tree_staging_name = StagingDirectory::GetDirectoryName("");
  RETURN_IF_ERROR(VisitEnclosingTrees(root, [&](const Directory& tree) {
    return destination.IsTree() && &tree == &root ? Result<>() : visit(tree, tree_staging_name);
  }));
  ASSIGN_OR_RETURN(const struct stat root_status, root.InspectChild("."));
  const auto visit_other_tree = [&](const Directory& tree) -> Result<> {
    ASSIGN_OR_RETURN(const struct stat status, tree.InspectChild("."));
    return IsSameInode(status, root_status) ? Result<>() : visit(tree, tree_staging_name);
  };
  RETURN_IF_ERROR(
      VisitTreesWithSymlinks(destination.GetOptions().base, target_path, visit_other_tree));
  if (!destination.IsTree()) {
    return {};
  }
  for (TreeWalker walker(root, destination.GetExcludes()); !walker.IsFinished();) {
    ASSIGN_OR_RETURN(const TreeEntry item, walker.ReadEntry());
    if (item.IsStaging()) {
      walker.SkipChildren(item);
    }
    if (IsStagingDirectoryName(item.entry.name) && item.path != tree_staging_name) {
      RETURN_IF_ERROR(visit(root, item.path));
    }
  }
  return VisitTreesWithMounts(root, destination.GetExcludes(), visit_other_tree);
}

}  // namespace

Result<std::string> ResolveTargetPath(const DestinationOptions& options, bool is_tree) {
  const std::string last_name = GetFileName(options.path);
  bool goes_inside = last_name.empty() || last_name == "." || last_name == "..";
  if (!goes_inside && !is_tree) {
    ASSIGN_OR_RETURN(const auto directory, options.base.FindDirectory(options.path));
    goes_inside = directory.has_value();
  }
  return goes_inside ? JoinPath(options.path, options.source_name) : options.path;
}

bool IsDestinationEmpty(const DestinationOptions& options) {
  return !HasTargetData(options, /*is_tree=*/true).value_or(false) &&
         !HasTargetData(options, /*is_tree=*/false).value_or(false);
}

Result<std::unique_ptr<Destination>> Destination::Open(const DestinationOptions& options,
                                                       const Entry& root_entry) {
  const Directory& base = options.base;
  const bool is_tree = root_entry.type == EntryType::kDirectory;
  ASSIGN_OR_RETURN(const std::string path, ResolveTargetPath(options, is_tree));
  // These two checks keep a refused transfer from creating directories. AcquireLock() repeats them.
  ASSIGN_OR_RETURN(const bool may_own, options.is_resumed_upload
                                           ? IsOwner(options.upload_id, base, path, is_tree)
                                           : true);
  // A lone file may have been renamed just before a crash. It is compared, but cannot be written.
  if (!may_own && !HasEqualAttributes(base, path, root_entry)) {
    return MakeSupersededError(base.GetDisplayPath(path));
  }
  RETURN_IF_ERROR(CheckPathIsUnlocked(base, path));
  ASSIGN_OR_RETURN(Directory directory, is_tree ? OpenTreeRoot(base, path, root_entry.mode)
                                                : base.CreateDirectories(GetParentPath(path)));
  auto destination = std::make_unique<Destination>(options, std::move(directory), path, is_tree);
  if (Result<> status = destination->AcquireLock(/*takes_ownership=*/may_own); !status) {
    // A transfer that started after the first check may have deleted or replaced the directory.
    // A deleted `base` does not return.
    const auto is_deleted = [&](const Directory& candidate) {
      const Result<struct stat> candidate_status = InspectFile(candidate.Get(), path);
      return candidate_status && candidate_status->st_nlink == 0;
    };
    return is_deleted(destination->directory_) && !is_deleted(base)
               ? MakeLockedError(base.GetDisplayPath(path))
               : tl::unexpected(status.error());
  }
  return destination;
}

Destination::Destination(const DestinationOptions& options, Directory directory,
                         std::string target_path, bool is_tree)
    : options_(options),
      directory_(std::move(directory)),
      target_path_(std::move(target_path)),
      file_name_(is_tree ? "" : GetFileName(target_path_)),
      requires_file_syncs_(!is_tree || !CanSyncFileSystem(directory_)),
      owner_id_(options.upload_id.empty() && IsRemoteFileSystem(directory_.Get())
                    ? options.command_id
                    : options.upload_id) {}

Destination::~Destination() {
  if (staging_ && owner_id_ != options_.upload_id && CheckOwnership()) {
    static_cast<void>(RevokeStagingOwner(staging_->GetDirectory(), ""));
  }
}

// Each transfer locks its own staging directory before it tests the others, so of two that overlap,
// at least one sees the other.
Result<> Destination::AcquireLock(bool takes_ownership) {
  ASSIGN_OR_RETURN(const struct stat old_status, InspectFile(directory_.Get(), target_path_));
  RETURN_IF_ERROR(IsTree() ? MakeWritable(directory_) : Result<>());
  ASSIGN_OR_RETURN(staging_, StagingDirectory::Open(directory_, file_name_));
  // Readers copy the mode of an intact tree.
  if (IsTree() && staging_->IsDestinationIntact() &&
      (old_status.st_mode & S_IRWXU) == (S_IRUSR | S_IXUSR)) {
    RETURN_IF_ERROR(staging_->RestoreRootMode(old_status.st_mode));
  }
  // All spellings of a lone file share one lock, unless an earlier release has left partial data.
  if (!IsTree() && staging_->IsCaseInsensitive() && !staging_->HasContent().value_or(false)) {
    staging_.reset();
    ASSIGN_OR_RETURN(staging_, StagingDirectory::Open(directory_, FoldCase(file_name_)));
  }
  excludes_ = staging_->IsCaseInsensitive() ? options_.excludes.IgnoreCase() : options_.excludes;
  if (IsTree()) {
    ASSIGN_OR_RETURN(mount_locks_, MountLocks::LockSubdirectories(directory_, excludes_));
  }
  RETURN_IF_ERROR(mount_locks_.CheckOtherLocks(directory_));
  bool has_overlap = false;
  RETURN_IF_ERROR(
      VisitOverlappingStaging(*this, target_path_, [&](const Directory& base, const auto& path) {
        has_overlap = true;
        return CheckStagingIsUnlocked(base, path);
      }));
  if (!CheckIdentity()) {
    return MakeLockedError(directory_.GetDisplayPath(file_name_));
  }
  if (!takes_ownership) {
    return {};
  }
  if (options_.is_resumed_upload) {
    RETURN_IF_ERROR(CheckOwnership());
  }
  ASSIGN_OR_RETURN(const bool has_partial_data, staging_->HasContent());
  ASSIGN_OR_RETURN(const bool has_old_data,
                   IsTree() ? HasChild(directory_, std::not_fn(&TreeEntry::IsStaging))
                            : directory_.FindChild(file_name_).map([](const auto& status) {
                                return status.has_value();
                              }));
  was_empty_ = !has_partial_data && !has_old_data;
  RETURN_IF_ERROR(has_overlap ? VisitOverlappingStaging(*this, target_path_, RevokeStagingOwner)
                              : Result<>());
  RETURN_IF_ERROR(TakeOwnership());
  return IsTree() && was_empty_ ? staging_->MarkIncomplete() : Result<>();
}

Result<> Destination::TakeOwnership() {
  Result<> status = staging_->SetOwner(owner_id_);
  const bool is_download = options_.upload_id.empty();
  if (!status && IsDiskFull(status.error())) {
    // A download must be able to free the disk, and its marker needs no data block.
    if (is_download) {
      owner_id_.clear();
    }
    RETURN_IF_ERROR(is_download ? Result<>() : staging_->TrimStagedFiles());
    status = staging_->SetOwner(owner_id_);
  }
  if (status && is_download) {
    static_cast<void>(owner_id_.empty() ? Result<>() : staging_->BindOwnerToLock());
    has_download_marker_ = owner_id_.empty() && staging_->CreateDownloadMarker();
  }
  return status;
}

bool Destination::MayMissRevocation() const {
  return !mount_locks_.IsEmpty() ||
         (IsTree() && directory_.InspectChild(".").map(IsPublicDirectory).value_or(true));
}

Result<> Destination::CheckIdentity() const {
  const Directory& base = options_.base;
  ASSIGN_OR_RETURN(const std::optional<Directory> named_directory,
                   base.FindDirectory(IsTree() ? target_path_ : GetParentPath(target_path_)));
  ASSIGN_OR_RETURN(const bool has_lock, staging_->IsLinked());
  const auto is_same = [](const Directory& directory, int other_base, const std::string& path) {
    struct stat status;
    struct stat other_status;
    return fstat(directory.Get(), &status) == 0 &&
           fstatat(other_base, path.c_str(), &other_status, AT_EMPTY_PATH) == 0 &&
           IsSameInode(status, other_status);
  };
  if (has_lock && named_directory && is_same(directory_, named_directory->Get(), "") &&
      is_same(base, base.Get(), options_.base_path)) {
    return {};
  }
  return MakeError(ErrorCode::kIo,
                   "{} or its partial data was moved or deleted during the transfer",
                   QuoteText(directory_.GetDisplayPath(file_name_)));
}

Result<> Destination::CheckWriteAccess() const {
  RETURN_IF_ERROR(CheckIdentity());
  return owner_id_.empty() && !has_download_marker_ ? Result<>() : CheckOwnership();
}

Result<> Destination::CheckOwnership() const {
  ASSIGN_OR_RETURN(const bool is_owner, has_download_marker_
                                            ? staging_->HasDownloadMarker()
                                            : IsOwner(owner_id_, directory_, file_name_, IsTree()));
  if (is_owner) {
    return {};
  }
  const std::string display_path = directory_.GetDisplayPath(file_name_);
  if (!options_.upload_id.empty()) {
    return MakeSupersededError(display_path);
  }
  return MakeError(ErrorCode::kIo,
                   "the download to {} cannot continue: another transfer has written there through "
                   "another mount; check the destination before repeating it",
                   QuoteText(display_path));
}

Result<> Destination::BeginCommit() const {
  return options_.upload_id.empty() ? Result<>() : staging_->BindOwnerToStagedFile();
}

Result<Directory> PrepareDirectory(const Directory& parent, const std::string& name, mode_t mode) {
  ASSIGN_OR_RETURN(const bool is_new, parent.CreateDirectory(name, mode | S_IRWXU));
  ASSIGN_OR_RETURN(Directory directory, parent.OpenDirectory(name));
  RETURN_IF_ERROR(is_new ? SetInitialMode(directory, mode | S_IRWXU) : MakeWritable(directory));
  return directory;
}

}  // namespace vantage::transfer
