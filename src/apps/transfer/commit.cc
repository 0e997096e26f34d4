#include "transfer/commit.h"

#include <fcntl.h>

#include "base/text.h"
#include "transfer/attribute_changes.h"
#include "transfer/result_macros.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {
namespace {

// Syncs `root`, and then `file` at `path` after rewriting its time. Some FUSE file systems ignore
// the sync of a directory, but this one commits the underlying journal with every earlier change.
Result<> SyncDirectoryAndFile(const Directory& root, const Descriptor& file,
                              const std::string& path, const Entry& entry) {
  RETURN_IF_ERROR(root.Sync());
  if (!IsNativeFileSystem(file.Get())) {
    futimens(file.Get(), GetFileTimes(entry).data());
  }
  return SyncFile(file.Get(), root.GetDisplayPath(path));
}

// As SyncDirectoryAndFile(), for a tree without a manifest.
Result<> SyncDirectoryAndAnyFile(const Directory& root) {
  if (CanSyncFileSystem(root)) {
    return root.Sync();
  }
  const ExcludeList no_excludes;
  for (TreeWalker walker(root, no_excludes); !walker.IsFinished();) {
    ASSIGN_OR_RETURN(const TreeEntry item, walker.ReadEntry());
    if (item.entry.type != EntryType::kFile) {
      continue;
    }
    if (const Result<Descriptor> file = root.OpenFile(item.path, O_RDONLY)) {
      return SyncDirectoryAndFile(root, *file, item.path, item.entry);
    }
  }
  return root.Sync();
}

// The modification time of a root whose mode is being set.
FileTime GetIntermediateTime(const Entry& root_entry) {
  return {root_entry.modification_time.seconds, root_entry.modification_time.nanoseconds ^ 1};
}

// Until its last step, the root has a time by which FinishInterruptedCommit() recognizes it.
Result<> ApplyRootAttributes(const Directory& root, const Entry& root_entry) {
  if ((root_entry.mode & S_IRWXU) != S_IRWXU) {
    Entry entry = root_entry;
    entry.modification_time = GetIntermediateTime(root_entry);
    RETURN_IF_ERROR(ApplyAttributes(root.Get(), entry, root.GetDisplayPath()));
  }
  return ApplyAttributes(root.Get(), root_entry, root.GetDisplayPath());
}

// How many of the entries that a failed transfer has logged the source still has.
struct SourceMatch {
  uint64_t unchanged_count = 0;
  uint64_t missing_count = 0;

  bool IsEmpty() const { return unchanged_count == 0 && missing_count == 0; }
  bool IsSameSource() const { return unchanged_count != 0 && unchanged_count >= missing_count; }
};

class Committer {
 public:
  Committer(const Destination& destination, Manifest& manifest, Summary& summary)
      : destination_(destination),
        options_(destination.GetOptions()),
        root_(destination.GetDirectory()),
        manifest_(manifest),
        summary_(summary) {}

  Result<> FinishLoneFile(const Entry& entry) {
    const std::string& name = destination_.GetLoneFileName();
    ASSIGN_OR_RETURN(const struct stat status, root_.InspectChild(name));
    ASSIGN_OR_RETURN(const std::optional<ManifestRecord> record, manifest_.FindRecord(name));
    RETURN_IF_ERROR(VerifyEntry(TreeEntry::FromStatus(name, status), record.value()));
    ASSIGN_OR_RETURN(const Descriptor file, root_.OpenOwnFile(name));
    RETURN_IF_ERROR(destination_.CheckIdentity());
    RETURN_IF_ERROR(destination_.GetStaging().Remove());
    RETURN_IF_ERROR(SyncAncestorNames(root_));
    return SyncDirectoryAndFile(root_, file, name, entry);
  }

  Result<> FinishTree(const Entry& root_entry, uint64_t omitted_count) {
    RETURN_IF_ERROR(destination_.CheckWriteAccess());
    RETURN_IF_ERROR(BeginAttributeChanges(root_entry));
    RETURN_IF_ERROR(VerifyTree());
    if (options_.deletes_extra_entries) {
      RETURN_IF_ERROR(DeleteExtraEntries());
      // Through a bind mount inside the tree, a deleted entry can have been a verified one too.
      RETURN_IF_ERROR(summary_.extra_paths.total_count != 0
                          ? VerifyTree(/*only_counts_entries=*/true)
                          : Result<>());
    }
    RETURN_IF_ERROR(manifest_.VisitDirectories([this](const ManifestRecord& record) -> Result<> {
      ASSIGN_OR_RETURN(const Directory directory, root_.OpenDirectory(record.path));
      RETURN_IF_ERROR(ApplyAttributes(directory.Get(), record.entry, directory.GetDisplayPath()));
      return destination_.RequiresFileSyncs() ? directory.Sync() : Result<>();
    }));
    RETURN_IF_ERROR(destination_.RequiresFileSyncs() ? root_.Sync() : SyncFileSystem(root_));
    // Once the staging directory is gone, the next transfer may delete this file.
    ASSIGN_OR_RETURN(const Descriptor file,
                     last_synced_file_ ? root_.OpenOwnFile(last_synced_file_->path) : Descriptor());
    RETURN_IF_ERROR(destination_.CheckIdentity());
    RETURN_IF_ERROR(ReleaseStaging(omitted_count));
    // Removing the staging directory has set the root's modification time.
    RETURN_IF_ERROR(ApplyRootAttributes(root_, root_entry));
    RETURN_IF_ERROR(SyncAncestorNames(root_));
    return last_synced_file_ ? SyncDirectoryAndFile(root_, file, last_synced_file_->path,
                                                    last_synced_file_->entry)
                             : root_.Sync();
  }

 private:
  // Ends the ownership, and removes the markers of the trees that are whole.
  Result<> ReleaseStaging(uint64_t omitted_count) {
    StagingDirectory& staging = destination_.GetStaging();
    bool is_whole = staging.IsDestinationIntact();
    if (summary_.failures.total_count == omitted_count) {
      RETURN_IF_ERROR(has_nested_staging_ ? RemoveNestedStaging() : Result<>());
      ASSIGN_OR_RETURN(is_whole, has_deleted_log_ && staging.WasDestinationIntact()
                                     ? true
                                     : IsTreeWhole(root_, ""));
      if (is_whole) {
        ReleaseEnclosingMarkers();
      }
    }
    if (is_whole) {
      if (options_.commit_callback) {
        options_.commit_callback(summary_);
      }
      return staging.Remove();
    }
    // On a full disk, the failures in the summary are the ones to report.
    static_cast<void>(staging.MarkCommitted());
    return RevokeStagingOwner(staging.GetDirectory(), "");
  }

  bool EqualsSource() const {
    return summary_.extra_paths.total_count == 0 && options_.excludes.IsEmpty();
  }

  // True if this transfer has undone another origin's `change` of the entry at `path`.
  Result<bool> HasReplaced(const std::string& path, const Change& change) {
    ASSIGN_OR_RETURN(const auto record, manifest_.FindRecord(path));
    return record ||
           (options_.deletes_extra_entries &&
            !destination_.GetExcludes().IsBelowExcludedPath(path)) ||
           (change.is_completed_deletion && EqualsSource());
  }

  // An unfinished transfer to a tree around this one may have written here. An error leaves that
  // marker as it is.
  void ReleaseEnclosingMarkers() {
    static_cast<void>(VisitEnclosingTrees(root_, [this](const Directory& tree) -> Result<> {
      if (&tree == &root_ || CheckTreeIsComplete(tree, root_)) {
        return {};
      }
      std::string remaining_path = ".";
      static_cast<void>(PruneEnclosingLog(tree, root_, [&](const Change& change) -> Result<bool> {
        ASSIGN_OR_RETURN(const bool is_replaced, HasReplaced(change.path, change));
        remaining_path = is_replaced ? remaining_path : change.path;
        return is_replaced;
      }));
      if (const Result<> status = CheckTreeIsComplete(tree, root_);
          !status && !IsOverloaded(status)) {
        summary_.unfinished_paths.AddItem(remaining_path);
      }
      return {};
    }));
  }

  // True if this transfer has replaced or deleted everything that unfinished transfers wrote in the
  // directory `tree` at `tree_path`, and has restored or does not need what they deleted. Otherwise
  // the summary names one such entry.
  //
  // What an earlier run from the same origin wrote may also remain if it is now excluded, or if the
  // source still has at least half of those files. Otherwise its path holds another tree.
  // If the written files do not tell, those that it found unchanged do.
  Result<bool> IsTreeWhole(const Directory& tree, const std::string& tree_path) {
    const auto is_own = [&](const Change& change) -> Result<bool> {
      return tree_path.empty() && change.origin == options_.origin;
    };
    SourceMatch written_match;
    SourceMatch unchanged_match;
    bool has_missing_entry = false;
    const auto is_replaced = [&](const Change& change) -> Result<bool> {
      if (*is_own(change) && change.type == ChangeType::kAttributes) {
        return true;
      }
      const std::string path = JoinPath(tree_path, change.path);
      ASSIGN_OR_RETURN(const auto record, manifest_.FindRecord(path));
      const bool is_missing = !record && !destination_.GetExcludes().IsBelowExcludedPath(path);
      if (*is_own(change) && change.type != ChangeType::kDeletion) {
        SourceMatch& match = change.type == ChangeType::kWrite ? written_match : unchanged_match;
        match.unchanged_count += record && record->state == RecordState::kUnchanged ? 1 : 0;
        match.missing_count += is_missing ? 1 : 0;
      }
      if (change.type == ChangeType::kUnchanged) {
        return false;
      }
      // At most a directory of excluded entries remains of what this transfer has deleted.
      const bool is_deleted = is_missing && options_.deletes_extra_entries;
      if (!*is_own(change)) {
        return HasReplaced(path, change);
      }
      has_missing_entry = has_missing_entry || is_missing;
      return !is_missing || is_deleted ||
             (change.is_completed_deletion && summary_.extra_paths.total_count == 0);
    };
    ASSIGN_OR_RETURN(std::optional<std::string> path, FindUnfinishedEntry(tree, is_replaced));
    if (path && has_missing_entry &&
        (written_match.IsEmpty() ? unchanged_match : written_match).IsSameSource()) {
      ASSIGN_OR_RETURN(path, FindUnfinishedEntry(tree, is_own));
    }
    if (path) {
      summary_.unfinished_paths.AddItem(JoinPath(tree_path, *path));
    }
    return !path;
  }

  // Listing the tree, unlike looking up each path, also detects two names that the file system
  // treats as one.
  Result<> VerifyTree(bool only_counts_entries = false) {
    uint64_t entry_count = 0;
    for (TreeWalker walker(root_, destination_.GetExcludes()); !walker.IsFinished();) {
      ASSIGN_OR_RETURN(const TreeEntry item, walker.ReadEntry());
      if (item.entry.name.empty()) {
        continue;
      }
      ASSIGN_OR_RETURN(const std::optional<ManifestRecord> record, manifest_.FindRecord(item.path));
      if (record && record->state != RecordState::kFailed) {
        ++entry_count;
        RETURN_IF_ERROR(only_counts_entries ? Result<>() : VerifyEntry(item, *record));
        continue;
      }
      walker.SkipChildren(item);
      if (!record && !only_counts_entries) {
        RETURN_IF_ERROR(HandleUnlistedEntry(item));
      }
    }
    ASSIGN_OR_RETURN(const uint64_t expected_count, manifest_.CountTransferredRecords());
    if (entry_count != expected_count) {
      return MakeError(ErrorCode::kIo,
                       "{} changed during the transfer, or its file system alters names: "
                       "entry_count={}, expected_count={}",
                       QuoteText(root_.GetDisplayPath()), entry_count, expected_count);
    }
    return {};
  }

  Result<> VerifyEntry(const TreeEntry& item, const ManifestRecord& record) {
    if (item.entry.type != record.entry.type || item.entry.content != record.entry.content) {
      return MakeChangedFileError(root_.GetDisplayPath(item.path));
    }
    if (item.entry.type != EntryType::kFile) {
      return {};
    }
    RETURN_IF_ERROR(VerifyFile(root_, item.path, item.stamp, record));
    const bool is_unchanged = record.state == RecordState::kUnchanged;
    summary_.unchanged_file_count += is_unchanged ? 1 : 0;
    const bool needs_attributes =
        is_unchanged && (item.entry.mode != record.entry.mode ||
                         item.entry.modification_time != record.entry.modification_time);
    if (!needs_attributes && !destination_.RequiresFileSyncs()) {
      return {};
    }
    const std::string display_path = root_.GetDisplayPath(item.path);
    ASSIGN_OR_RETURN(const Descriptor file, root_.OpenOwnFile(item.path));
    if (needs_attributes) {
      RETURN_IF_ERROR(ApplyAttributes(file.Get(), record.entry, display_path));
    }
    if (!destination_.RequiresFileSyncs()) {
      return {};
    }
    // This covers the rename of a new file, and an unchanged one that was never synced.
    last_synced_file_ = record;
    return SyncFile(file.Get(), display_path);
  }

  // Marks the tree if any entry that it keeps is about to get a new mode or time.
  Result<> BeginAttributeChanges(const Entry& root_entry) {
    ChangeLogWriter log(destination_.GetStaging().GetDirectory());
    bool has_changes = false;
    const auto log_change = [&](const std::string& path, ChangeType type) {
      has_changes = true;
      // Every transfer to the tree sets the root's attributes.
      return path.empty() ? Result<>() : log.AddPath(options_.origin, path, type);
    };
    RETURN_IF_ERROR(DeleteLogIfDiskIsFull(
        VisitAttributeChanges(destination_, root_entry, manifest_, log_change).and_then([&] {
          return log.Sync();
        })));
    return has_changes ? destination_.GetStaging().MarkIncomplete() : Result<>();
  }

  // Deleting must work on a full disk, for which it is the remedy.
  Result<> DeleteLogIfDiskIsFull(const Result<>& log_status) {
    has_deleted_log_ = !log_status && IsDiskFull(log_status.error());
    return has_deleted_log_ ? destination_.GetStaging().DeleteChangeLog() : log_status;
  }

  Result<> HandleUnlistedEntry(const TreeEntry& item) {
    if (item.IsStaging()) {
      has_nested_staging_ |= item.path != StagingDirectory::GetDirectoryName("");
      DeleteIfAbandoned(root_, item.path, item.entry.modification_time);
      if (options_.deletes_extra_entries) {
        static_cast<void>(RemoveLoneFileStaging(root_, item.path));
      }
      return {};
    }
    // The source may have this entry in the directory that failed.
    ASSIGN_OR_RETURN(const bool has_collision, manifest_.HasCollision(item.path));
    // The source lists a name that is too long by its substitute.
    ASSIGN_OR_RETURN(
        const auto substitute,
        manifest_.FindRecord(JoinPath(GetParentPath(item.path), ShortenName(item.entry.name))));
    if (has_collision || substitute) {
      return {};
    }
    summary_.extra_paths.AddItem(item.path + (item.entry.type == EntryType::kDirectory ? "/" : ""));
    if (options_.deletes_extra_entries) {
      extra_entries_.RunStatement("INSERT INTO entries VALUES(?)", item.path);
    }
    return {};
  }

  // An interrupted transfer to a subdirectory may have marked it as incomplete.
  Result<> RemoveNestedStaging() {
    const std::string name = StagingDirectory::GetDirectoryName("");
    return manifest_.VisitDirectories([&](const ManifestRecord& record) -> Result<> {
      ASSIGN_OR_RETURN(const Directory directory, root_.OpenDirectory(record.path));
      // Only its own user can read and remove a staging directory.
      if (!directory.InspectChild(JoinPath(name, "."))) {
        return {};
      }
      ASSIGN_OR_RETURN(const bool is_whole, IsTreeWhole(directory, record.path));
      if (!is_whole) {
        return {};
      }
      RETURN_IF_ERROR(MakeWritable(directory));
      RETURN_IF_ERROR(RemoveStaging(directory, name));
      RETURN_IF_ERROR(ApplyAttributes(directory.Get(), record.entry, directory.GetDisplayPath()));
      return directory.Sync();
    });
  }

  Result<> LogExtraEntries() {
    ChangeLogWriter log(destination_.GetStaging().GetDirectory());
    if (summary_.extra_paths.total_count != 0) {
      RETURN_IF_ERROR(log.AddUnchangedEntries(options_.origin, manifest_));
    }
    for (Database::Cursor row = extra_entries_.RunQuery("SELECT path FROM entries");
         row.ReadRow();) {
      RETURN_IF_ERROR(
          log.AddDeletedEntry(options_.origin, root_, row.GetText(0), destination_.GetExcludes()));
    }
    return extra_entries_.GetStatus().and_then([&] { return log.Sync(); });
  }

  Result<> DeleteExtraEntries() {
    RETURN_IF_ERROR(has_deleted_log_ ? Result<>() : DeleteLogIfDiskIsFull(LogExtraEntries()));
    for (Database::Cursor row = extra_entries_.RunQuery("SELECT path FROM entries");
         row.ReadRow();) {
      RETURN_IF_ERROR(destination_.CheckWriteAccess());
      RETURN_IF_ERROR(destination_.GetStaging().MarkIncomplete());
      const std::string path = row.GetText(0);
      Result<> status =
          root_.OpenDirectory(GetParentPath(path)).and_then(MakeWritable).and_then([&] {
            return DeleteRecursively(root_, path, destination_.GetExcludes());
          });
      if (IsOverloaded(status)) {
        return status;
      }
      if (!status) {
        summary_.failures.AddItem(status.error().message);
      }
    }
    return extra_entries_.GetStatus();
  }

  const Destination& destination_;
  const DestinationOptions& options_;
  const Directory& root_;
  Manifest& manifest_;
  Summary& summary_;
  bool has_nested_staging_ = false;
  bool has_deleted_log_ = false;
  std::optional<ManifestRecord> last_synced_file_;
  Database extra_entries_ = Database::CreateTemporary("CREATE TABLE entries(path)");
};

}  // namespace

Result<> CommitTransfer(const Destination& destination, const Entry& root_entry, Manifest& manifest,
                        Publisher& publisher, Summary& summary, uint64_t omitted_count) {
  RETURN_IF_ERROR(publisher.PublishRemainingEntries());
  Committer committer(destination, manifest, summary);
  return destination.IsTree() ? committer.FinishTree(root_entry, omitted_count)
                              : committer.FinishLoneFile(root_entry);
}

Result<bool> FinishInterruptedCommit(const Directory& root, const Entry& root_entry) {
  ASSIGN_OR_RETURN(const auto staging, root.FindChild(StagingDirectory::GetDirectoryName("")));
  if (staging) {
    return false;
  }
  // Removing the staging directory makes the two times equal, and setting attributes separates
  // them. Those that a later transfer has set must stay.
  ASSIGN_OR_RETURN(const struct stat status, root.InspectChild("."));
  if (ToFileTime(status.st_mtim) == ToFileTime(status.st_ctim) ||
      ToFileTime(status.st_mtim) == GetIntermediateTime(root_entry)) {
    RETURN_IF_ERROR(ApplyRootAttributes(root, root_entry));
  } else if (ToFileTime(status.st_mtim) != root_entry.modification_time ||
             ((status.st_mode ^ root_entry.mode) & GetAppliedModeBits(status)) != 0) {
    return false;
  }
  RETURN_IF_ERROR(SyncAncestorNames(root));
  return SyncDirectoryAndAnyFile(root).map([] { return true; });
}

}  // namespace vantage::transfer
