#include "transfer/destination.h"

#include <fcntl.h>

#include <cerrno>
#include <cstdio>
#include <random>

#include "base/text.h"
#include "transfer/result_macros.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {
namespace {

// Returns the path in `options.base` that the source becomes.
std::string ResolveTargetPath(const DestinationOptions& options, bool is_tree) {
  const std::string last_name = GetFileName(options.path);
  const bool goes_inside = last_name.empty() || last_name == "." || last_name == ".." ||
                           (!is_tree && options.base.OpenDirectory(options.path));
  return goes_inside ? JoinPath(options.path, options.source_name) : options.path;
}

std::string GetStagingPath(const std::string& target_path, bool is_tree) {
  return is_tree ? JoinPath(target_path, StagingDirectory::GetDirectoryName(""))
                 : JoinPath(GetParentPath(target_path),
                            StagingDirectory::GetDirectoryName(GetFileName(target_path)));
}

bool IsTargetEmpty(const DestinationOptions& options, bool is_tree) {
  const std::string path = ResolveTargetPath(options, is_tree);
  const Result<Directory> directory =
      options.base.OpenDirectory(is_tree ? path : GetParentPath(path));
  if (!directory) {
    return true;
  }
  return is_tree ? IsDirectoryEmpty(*directory)
                 : !directory->InspectChild(GetFileName(path)) &&
                       !options.base.OpenDirectory(GetStagingPath(path, is_tree));
}

// A new root gets its name only once it contains a staging directory, so that no reader takes it
// for a complete, empty tree.
Result<Directory> OpenTreeRoot(const Directory& base, const std::string& path, mode_t mode) {
  if (Result<Directory> root = base.OpenDirectory(path);
      root || root.error().code == ErrorCode::kDenied) {
    return root;
  }
  ASSIGN_OR_RETURN(const Directory parent, base.CreateDirectories(GetParentPath(path)));
  const std::string name = GetFileName(path);
  const std::string temporary_name =
      fmt::format("{}{:08x}.new", kStagingPrefix, std::random_device()());
  ASSIGN_OR_RETURN(const Directory root, PrepareDirectory(parent, temporary_name, mode));
  if (mkdirat(root.Get(), StagingDirectory::GetDirectoryName("").c_str(), 0700) != 0 ||
      renameat(parent.Get(), temporary_name.c_str(), parent.Get(), name.c_str()) != 0) {
    const tl::unexpected<Error> error = MakeFileError("create", base.GetDisplayPath(path));
    RETURN_IF_ERROR(DeleteRecursively(parent, temporary_name, {}));
    // Another transfer may have created the root meanwhile.
    if (!parent.InspectChild(name)) {
      return error;
    }
  }
  if (!CanSyncFileSystem(parent)) {
    RETURN_IF_ERROR(root.Sync().and_then([&] { return parent.Sync(); }));
  }
  return base.OpenDirectory(path);
}

Result<> CheckOwnership(const DestinationOptions& options, const Directory& base,
                        const std::string& target_path, bool is_tree) {
  if (IsStagingOwner(base, GetStagingPath(target_path, is_tree), options.upload_id)) {
    return {};
  }
  return MakeError(
      ErrorCode::kIo,
      "the upload to {} cannot continue: another transfer has written there since it "
      "started, or it has already taken effect; check the destination before repeating it",
      QuoteText(base.GetDisplayPath(target_path)));
}

// Fails with kOverloaded while a transfer is receiving a tree above or below `root`. The caller
// holds the lock of `root`, so at least one of two such transfers sees the other.
Result<> CheckOverlappingTreesAreUnlocked(const Directory& root, const ExcludeList& excludes) {
  RETURN_IF_ERROR(VisitAncestors(root, CheckTreeIsUnlocked));
  for (TreeWalker walker(root, excludes); !walker.IsFinished();) {
    ASSIGN_OR_RETURN(const TreeEntry item, walker.ReadEntry());
    if (!item.IsStaging()) {
      continue;
    }
    walker.SkipChildren(item);
    if (const std::string parent_path = GetParentPath(item.path); !parent_path.empty()) {
      RETURN_IF_ERROR(root.OpenDirectory(parent_path).and_then(CheckTreeIsUnlocked));
    }
  }
  return {};
}

}  // namespace

bool IsDestinationEmpty(const DestinationOptions& options) {
  return IsTargetEmpty(options, /*is_tree=*/true) && IsTargetEmpty(options, /*is_tree=*/false);
}

Result<std::unique_ptr<Destination>> Destination::Open(const DestinationOptions& options,
                                                       const Entry& root_entry) {
  const bool is_tree = root_entry.type == EntryType::kDirectory;
  const std::string path = ResolveTargetPath(options, is_tree);
  const auto check_resumption = [&] {
    return options.is_resumed_upload ? CheckOwnership(options, options.base, path, is_tree)
                                     : Result<>();
  };
  // The first check keeps a refused upload from creating directories; the second holds the lock.
  RETURN_IF_ERROR(check_resumption());
  const bool was_empty = IsTargetEmpty(options, is_tree);
  ASSIGN_OR_RETURN(Directory directory, is_tree
                                            ? OpenTreeRoot(options.base, path, root_entry.mode)
                                            : options.base.CreateDirectories(GetParentPath(path)));
  RETURN_IF_ERROR(VisitAncestors(directory, CheckTreeIsUnlocked));
  RETURN_IF_ERROR(is_tree ? MakeWritable(directory) : CheckTreeIsUnlocked(directory));
  auto destination = std::make_unique<Destination>(options, std::move(directory),
                                                   is_tree ? "" : GetFileName(path));
  destination->was_empty_ = was_empty;
  ASSIGN_OR_RETURN(destination->staging_,
                   StagingDirectory::Open(destination->directory_, destination->file_name_));
  RETURN_IF_ERROR(check_resumption());
  if (is_tree) {
    RETURN_IF_ERROR(CheckOverlappingTreesAreUnlocked(destination->directory_, options.excludes));
  }
  StagingDirectory& staging = *destination->staging_;
  RETURN_IF_ERROR(options.upload_id.empty() ? RevokeStagingOwner(staging.GetDirectory(), "")
                                            : staging.SetOwner(options.upload_id));
  if (is_tree && was_empty) {
    RETURN_IF_ERROR(staging.MarkIncomplete());
  }
  return destination;
}

Destination::Destination(const DestinationOptions& options, Directory directory,
                         std::string file_name)
    : options_(options),
      directory_(std::move(directory)),
      file_name_(std::move(file_name)),
      requires_file_syncs_(!IsTree() || !CanSyncFileSystem(directory_)) {}

Result<> Destination::BeginCommit() const {
  if (!options_.upload_id.empty()) {
    RETURN_IF_ERROR(CheckOwnership(options_, directory_, file_name_, IsTree()));
  }
  const auto revoke_tree_owner = [](const Directory& directory) {
    return RevokeStagingOwner(directory, StagingDirectory::GetDirectoryName(""));
  };
  if (!IsTree()) {
    // A lone file takes effect at its rename, so its upload must not resume after that. A tree
    // takes effect when its staging directory is removed, which also ends the ownership.
    RETURN_IF_ERROR(RevokeStagingOwner(staging_->GetDirectory(), ""));
    RETURN_IF_ERROR(revoke_tree_owner(directory_));
  }
  return VisitAncestors(directory_, revoke_tree_owner);
}

Result<Directory> PrepareDirectory(const Directory& parent, const std::string& name, mode_t mode) {
  const bool is_new = mkdirat(parent.Get(), name.c_str(), mode | S_IRWXU) == 0;
  if (!is_new && errno != EEXIST) {
    return MakeFileError("create", parent.GetDisplayPath(name));
  }
  ASSIGN_OR_RETURN(Directory directory, parent.OpenDirectory(name));
  RETURN_IF_ERROR(ChangeMode(directory.Get(), is_new ? ACCESSPERMS : S_IRWXU, mode | S_IRWXU,
                             directory.GetDisplayPath()));
  return directory;
}

}  // namespace vantage::transfer
