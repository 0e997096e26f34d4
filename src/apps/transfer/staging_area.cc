#include "transfer/staging_area.h"

#include <algorithm>

#include "base/text.h"
#include "io/system.h"
#include "transfer/file_operations.h"
#include "transfer/history.h"
#include "transfer/marker.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr uint16_t kStagedMode = 0600;
// A sync starts after this much data, so that the disk works while more arrives.
constexpr uint64_t kWritebackSize = uint64_t{64} << 20;
constexpr uint64_t kMinWritebackFileSize = 8192;

Overlap GetOverlap(const std::string& other_path, const std::string& path) {
  if (GetRelativePath(other_path, path)) {
    return other_path == path ? Overlap::kEqual : Overlap::kBelow;
  }
  return GetRelativePath(path, other_path) ? Overlap::kAbove : Overlap::kNone;
}

Result<bool> HasStagedFiles(const TransactionDirectory& transaction) {
  bool has_files = false;
  RETURN_IF_ERROR(
      transaction.DeleteStagedFiles([&](const std::string&) { return has_files = true; }));
  return has_files;
}

}  // namespace

Result<std::vector<DirectoryPointer>> ListEnclosingDirectories(const Destination& destination) {
  const TransactionOptions& options = destination.options;
  ASSIGN_OR_RETURN(const DirectoryPointer start,
                   destination.home ? destination.home
                                    : OpenNearestDirectory(*options.base, destination.target_path));
  return ListAncestors(*start, options.retention ? options.base.get() : nullptr);
}

Result<> VisitNearbyTransactions(
    const Destination& destination, const std::string& id,
    const std::function<Result<>(TransactionDirectory& other, Overlap overlap)>& visit) {
  ASSIGN_OR_RETURN(const auto ancestors, ListEnclosingDirectories(destination));
  ASSIGN_OR_RETURN(const std::string target_path,
                   destination.home
                       ? destination.home->ResolvePath().map([&](const std::string& path) {
                           return JoinPath(path, destination.name);
                         })
                       : ResolvePath(*destination.options.base, destination.target_path));
  const auto visit_home = [&](const DirectoryPointer& home) {
    // A running upload concerns only the transactions that it overlaps.
    const auto erase_unrelated = [&](std::vector<DirectoryEntry>& children) {
      const UploadRegistry* registry = destination.options.registry;
      if (registry == nullptr || children.empty()) {
        return;
      }
      home->ResolvePath().map([&](const std::string& path) {
        const std::optional<std::string> own_path = GetRelativePath(target_path, path);
        registry->EraseUnrelated(children, [&](const std::string& name) {
          return own_path && GetOverlap(name, *own_path) == Overlap::kNone;
        });
      });
    };
    return TransactionDirectory::VisitAll(
        destination.options.file_system, home,
        [&](TransactionDirectory& other) -> Result<> {
          ASSIGN_OR_RETURN(const std::string path, home->ResolvePath());
          return other.GetId() == id
                     ? Result<>()
                     : visit(other,
                             GetOverlap(JoinPath(path, other.GetRecord().name), target_path));
        },
        /*is_history=*/false, erase_unrelated);
  };
  for (const DirectoryPointer& ancestor : ancestors) {
    RETURN_IF_ERROR(visit_home(ancestor));
  }
  for (const std::string& path : destination.nested_homes) {
    ASSIGN_OR_RETURN(const auto home, destination.home
                                          ? AllowMissing(destination.home->OpenDirectory(path))
                                          : std::nullopt);
    RETURN_IF_ERROR(home && !path.empty() ? visit_home(*home) : Result<>());
  }
  return {};
}

// It can move from its home to a history meanwhile, so the homes come first.
Result<std::optional<TransactionDirectory>> FindUpload(const Destination& destination,
                                                       const std::string& id) {
  const TransactionOptions& options = destination.options;
  ASSIGN_OR_RETURN(const std::vector<DirectoryPointer> ancestors,
                   IsTransactionId(id) ? ListEnclosingDirectories(destination)
                                       : std::vector<DirectoryPointer>());
  std::optional<TransactionDirectory> found;
  for (size_t index = 0; !found && index < 2 * ancestors.size(); ++index) {
    const bool is_home = index < ancestors.size();
    const auto parent = is_home ? ancestors[index]
                                : ancestors[index - ancestors.size()]->OpenDirectory(kHistoryName);
    if (!HasFileError(parent, FileError::kNotFound) &&
        !HasFileError(parent, FileError::kNoPermission)) {
      RETURN_IF_ERROR(parent);
      ASSIGN_OR_RETURN(
          found, TransactionDirectory::Open(options.file_system, *parent,
                                            is_home ? std::string(kReservedPrefix) + id : id));
    }
  }
  if (!found || !found->GetRecord().is_upload || found->GetRecord().member != options.member) {
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(const bool is_locked, found->Lock());
  if (!is_locked) {
    return MakeBusyError(options.base->GetDisplayPath(destination.target_path));
  }
  // The path may now lead elsewhere, through a changed symlink.
  const TransactionRecord& record = found->GetRecord();
  ASSIGN_OR_RETURN(const std::string path,
                   ResolveSharePath(*options.base, destination.target_path));
  const bool is_valid = record.is_upload && (record.state == TransactionState::kCommitted ||
                                             path == JoinPath(record.home_path, record.name));
  return is_valid ? std::move(found) : std::nullopt;
}

bool TrimPartialData(const Destination& destination, const std::string& id) {
  constexpr uint64_t kTrimSize = uint64_t{8} << 20;
  bool has_trimmed = false;
  const auto trim = [&](TransactionDirectory& other, Overlap overlap) -> Result<> {
    const Directory& directory = other.GetDirectory();
    const auto keeps_file = [&](const std::string& name) {
      const FileStatus status = directory.GetChildStatus(name).value_or(FileStatus{});
      return std::exchange(has_trimmed, true) ||
             (status.size > kTrimSize && status.link_count == 1 &&
              directory.OpenFile(name, OpenMode::kReadWrite).and_then([&](const FilePointer& file) {
                return file->Truncate(status.size - kTrimSize);
              }));
    };
    ASSIGN_OR_RETURN(const bool has_ended, overlap != Overlap::kNone ? other.Lock() : false);
    return has_ended ? other.DeleteStagedFiles(keeps_file).map([](bool) {}) : Result<>();
  };
  return VisitNearbyTransactions(destination, id, trim) && has_trimmed;
}

Result<> StagingArea::RecoverTransactions() {
  const Directory& home = *destination_.home;
  RETURN_IF_ERROR(transaction_.CollectStages(home, transaction_.NeedsMarkers()));
  donors_.clear();
  RETURN_IF_ERROR(VisitNearbyTransactions(
      destination_, transaction_.GetId(), [&](TransactionDirectory& other, Overlap overlap) {
        // Its locks are revoked after kProgressTimeout in any case.
        if (other.Lock().value_or(false)) {
          static_cast<void>(other.CollectStages(*other.GetParent(), other.NeedsMarkers()));
        }
        if (overlap == Overlap::kEqual && HasStagedFiles(other) == true) {
          donors_.push_front(other.GetName());
        }
        return Result<>();
      }));
  ASSIGN_OR_RETURN(had_files_, HasFiles());
  if (std::string name = GetOldStagingName(destination_.name); home.OpenDirectory(name)) {
    donors_.push_back(std::move(name));
  }
  return {};
}

Result<> StagingArea::ExtractTransactions(const std::set<std::string>& paths) const {
  const auto extract = [&](TransactionDirectory& other, Overlap /*overlap*/) -> Result<> {
    ASSIGN_OR_RETURN(const std::string home_path, destination_.home->ResolvePath());
    ASSIGN_OR_RETURN(const std::string other_path, other.GetParent()->ResolvePath());
    const auto is_displaced = [&](const std::string& path) {
      const auto own_path = GetRelativePath(JoinPath(other_path, path), home_path);
      return own_path && paths.contains(*own_path);
    };
    if (!other.IsApplying() || !other.GetRecord().is_upload ||
        (!is_displaced("") &&
         std::ranges::none_of(other.GetRecord().staged_directories, is_displaced))) {
      return {};
    }
    ASSIGN_OR_RETURN(const bool has_ended, other.Lock());
    if (!has_ended && !other.IsStalled(kProgressTimeout)) {
      return MakeBusyError(other.GetParent()->GetDisplayPath());
    }
    RETURN_IF_ERROR(other.CollectStages(*other.GetParent(), /*keeps_markers=*/true));
    return is_displaced("") ? other.MoveToHistory(*destination_.options.base) : Result<>();
  };
  return paths.empty() || !destination_.options.retention
             ? Result<>()
             : VisitNearbyTransactions(destination_, transaction_.GetId(), extract);
}

// An upload may only be suspended, and may have other files for the same directory.
Result<bool> StagingArea::IsSuperseded(const TransactionDirectory& other,
                                       const Manifest& manifest) const {
  const TransactionOptions& options = destination_.options;
  ASSIGN_OR_RETURN(const std::string home_path, destination_.home->ResolvePath());
  ASSIGN_OR_RETURN(const std::string other_path, other.GetParent()->ResolvePath());
  const std::optional<std::string> path = GetRelativePath(
      JoinPath(other_path, other.GetRecord().name), JoinPath(home_path, destination_.name));
  if (!other.HasRecord() || !path) {
    return false;
  }
  ASSIGN_OR_RETURN(const std::optional<Entry> entry, manifest.FindEntry(*path));
  if (!entry) {
    return options.deletes_extra_entries && !options.excludes.IsBelowExcludedPath(*path);
  }
  if (entry->type != EntryType::kDirectory || other.IsApplying() ||
      (options.deletes_extra_entries && options.excludes.IsEmpty())) {
    return true;
  }
  if (!options.deletes_extra_entries && other.GetRecord().member != options.member) {
    return false;
  }
  if (!other.GetRecord().is_upload) {
    return true;
  }
  // The name of a staged file does not reveal its path.
  std::set<std::string> remaining_names;
  RETURN_IF_ERROR(other.DeleteStagedFiles([&](const std::string& name) {
    remaining_names.insert(name);
    return true;
  }));
  const auto erase_name = [&](const Entry& descendant) {
    remaining_names.erase(GetStagedName(
        JoinPath(other.GetRecord().name, GetRelativePath(descendant.path, *path).value_or(""))));
    return Result<>();
  };
  RETURN_IF_ERROR(remaining_names.empty() ? Result<>() : manifest.VisitSubtree(*entry, erase_name));
  return remaining_names.empty();
}

Result<> StagingArea::RetireTransactions(const Manifest& manifest) const {
  const auto retire = [&](TransactionDirectory& other) -> Result<> {
    ASSIGN_OR_RETURN(const bool has_ended, other.Lock());
    if (!has_ended) {
      return {};
    }
    // Without a record, only an empty directory is known to be useless.
    if (!other.HasRecord()) {
      static_cast<void>(other.GetDirectory().Remove("record.new", /*is_directory=*/false));
      static_cast<void>(RemoveEntry(*other.GetParent(), other.GetName(), /*is_directory=*/true));
    }
    ASSIGN_OR_RETURN(const bool is_superseded, IsSuperseded(other, manifest));
    const bool is_abandoned = other.IsAbandoned();
    if (!is_superseded && !is_abandoned) {
      other.SaveAge();
      // This commit may have cleared some of its markers.
      return other.CollectStages(*other.GetParent(), other.NeedsMarkers()).map([](bool) {});
    }
    const TransactionOptions& options = destination_.options;
    return other.Retire(options.retention ? options.base.get() : nullptr);
  };
  return VisitNearbyTransactions(destination_, transaction_.GetId(),
                                 [&](TransactionDirectory& other, Overlap /*overlap*/) {
                                   static_cast<void>(retire(other));
                                   return Result<>();
                                 });
}

Result<> StagingArea::ConfirmFiles(const Manifest& manifest) const {
  const auto confirm = [&](TransactionDirectory& other, Overlap overlap) -> Result<> {
    if (overlap == Overlap::kNone || other.GetId() > transaction_.GetId() || !other.HasRecord() ||
        other.GetRecord().state != TransactionState::kOpen) {
      return {};
    }
    ASSIGN_OR_RETURN(const std::string home_path, destination_.home->ResolvePath());
    ASSIGN_OR_RETURN(const std::string other_path, other.GetParent()->ResolvePath());
    SnapshotTable snapshots;
    RETURN_IF_ERROR(manifest.VisitEntries([&](const Entry& entry) {
      const auto path =
          GetRelativePath(JoinPath(home_path, destination_.ToPath(entry.path)), other_path);
      return path && entry.type == EntryType::kFile
                 ? snapshots.PutSnapshot(*path, kUnmatchedSnapshot)
                 : Result<>();
    }));
    return other.AddConfirmedFiles(transaction_.GetId(), snapshots);
  };
  return VisitNearbyTransactions(destination_, transaction_.GetId(), confirm);
}

std::string StagingArea::GetName(const Entry& entry) const {
  return GetStagedName(destination_.ToPath(entry.path));
}

Result<FilePointer> StagingArea::OpenFile(const Entry& entry) {
  const Directory& directory = transaction_.GetDirectory();
  const std::string name = GetName(entry);
  if (Result<FilePointer> file =
          donors_.empty() ? directory.OpenFile(name, OpenMode::kCreate) : nullptr;
      file != nullptr && !HasFileError(file, FileError::kExists)) {
    return file;
  }
  RETURN_IF_ERROR(finished_.PutSnapshot(destination_.ToPath(entry.path), std::nullopt));
  ASSIGN_OR_RETURN(auto status, AllowMissing(directory.GetChildStatus(name)));
  for (auto donor = donors_.begin(); !status && donor != donors_.end(); ++donor) {
    has_taken_file_ = true;
    if (TakeFile(*donor, name).value_or(false)) {
      ASSIGN_OR_RETURN(status, directory.GetChildStatus(name));
    }
  }
  // A hard link can be another tree's file, and a stalled transfer may continue to write.
  const auto prepare_reuse = [&](FilePointer file) {
    if (status->link_count == 1 && file->DetectWriters() != WriterPresence::kPresent) {
      return file->SetAttributes(kAllModeBits, kStagedMode);
    }
    file = nullptr;
    return ReplaceByCopy(directory, name);
  };
  if (status && status->type == FileType::kFile &&
      directory.OpenFile(name, OpenMode::kReadOwn).and_then(prepare_reuse)) {
    return directory.OpenFile(name, OpenMode::kReadWrite);
  }
  RETURN_IF_ERROR(status ? RemoveTree(directory, name) : Result<>());
  return directory.OpenFile(name, OpenMode::kCreate);
}

Result<bool> StagingArea::TakeFile(const std::string& donor, const std::string& name) const {
  const Directory& directory = transaction_.GetDirectory();
  ASSIGN_OR_RETURN(const DirectoryPointer lock, destination_.home->OpenDirectory(donor));
  const Directory& source = *lock;
  ASSIGN_OR_RETURN(const FileStatus status, source.GetChildStatus(name));
  ASSIGN_OR_RETURN(const FileStatus own_status, directory.GetStatus());
  ASSIGN_OR_RETURN(const bool is_unused, lock->TryLock());
  // Neither the lock nor DetectWriters() shows a writer on another mount.
  const bool is_movable =
      is_unused && status.owner_id == own_status.owner_id && !source.GetVolumeTraits().is_remote;
  RETURN_IF_ERROR(is_movable ? RenameEntry(source, name, directory, name)
                             : ReplaceByCopy(source, name));
  RETURN_IF_ERROR(is_unused && !is_movable ? RemoveEntry(source, name, false) : Result<>());
  return true;
}

Result<> StagingArea::ReplaceByCopy(const Directory& source, const std::string& name) const {
  const Directory& directory = transaction_.GetDirectory();
  const std::string copy_name = GetStagedName("/copy");
  Result<> result =
      RemoveTree(directory, copy_name)
          .and_then([&] { return CopyTree(source, name, directory, copy_name); })
          .and_then([&] { return directory.OpenFile(copy_name, OpenMode::kReadOwn); })
          .and_then([](const auto& file) { return file->SetAttributes(kAllModeBits, kStagedMode); })
          .and_then(
              [&] { return directory.Rename(copy_name, directory, name, RenameMode::kReplace); });
  RETURN_IF_ERROR(RemoveTree(directory, copy_name));
  return result;
}

Result<> StagingArea::FinishFile(const Entry& entry, const File& file) {
  RETURN_IF_ERROR(
      file.SetAttributes(kAllModeBits, entry.mode, FileTime{entry.time_s, entry.time_ns}));
  const VolumeTraits traits = transaction_.GetDirectory().GetVolumeTraits();
  if (const Result<> result = IsSyncDeferred() ? Result<>() : file.Sync(); !result) {
    // The kernel reports a write error once, and keeps the unwritten pages readable.
    static_cast<void>(RemoveEntry(transaction_.GetDirectory(), GetName(entry), false));
    return result;
  }
  ASSIGN_OR_RETURN(const FileStatus status, file.GetStatus());
  Snapshot snapshot = Snapshot::FromStatus(status, traits);
  snapshot.digest = ComputeSha256(entry.Encode());
  last_file_name_ = entry.size != 0 && IsSyncDeferred() ? GetName(entry) : last_file_name_;
  StartWriteback(entry.size);
  return finished_.PutSnapshot(destination_.ToPath(entry.path), snapshot);
}

Result<> StagingArea::FlushLastFile() {
  const std::string name = std::exchange(last_file_name_, "");
  const Result<FilePointer> file = transaction_.GetDirectory().OpenFile(name, OpenMode::kRead);
  if (name.empty() || !file) {
    return {};
  }
  return (*file)->FlushWrites(/*evicts_cache=*/false).map_error([this](Error error) {
    // Any other file may have missed the disk too. Deleting retained data would not help a thin
    // volume.
    static_cast<void>(transaction_.DeleteStagedFiles());
    error.file_error = FileError::kOther;
    return error;
  });
}

// The commit's own sync reports any error, because its handle is older.
void StagingArea::StartWriteback(uint64_t file_size) {
  unsynced_size_ += std::clamp(file_size, kMinWritebackFileSize, kWritebackSize / 8);
  if (unsynced_size_ < kWritebackSize || is_syncing_ || !IsSyncDeferred()) {
    return;
  }
  if (const auto directory = transaction_.GetDirectory().OpenDirectory("")) {
    unsynced_size_ = 0;
    is_syncing_ = true;
    sync_thread_ = TryStartThread([this, directory](const std::stop_token&) {
      static_cast<void>((*directory)->Sync(SyncScope::kVolume));
      is_syncing_ = false;
    });
  }
}

Result<bool> StagingArea::IsStaged(const Entry& entry) {
  ASSIGN_OR_RETURN(const auto finished, finished_.FindSnapshot(destination_.ToPath(entry.path)));
  if (!finished || finished->digest != ComputeSha256(entry.Encode())) {
    return false;
  }
  const Directory& directory = transaction_.GetDirectory();
  const std::string name = GetName(entry);
  ASSIGN_OR_RETURN(const auto status, AllowMissing(directory.GetChildStatus(name)));
  if (!status || status->link_count != 1) {
    return false;
  }
  if (Snapshot::FromStatus(*status, directory.GetVolumeTraits()).HasEqualStamp(*finished)) {
    return true;
  }
  // An attempt that has moved it to a stage and back has changed the stamp too.
  if (destination_.options.hash_file(directory, name, nullptr) != entry.digest) {
    return false;
  }
  ASSIGN_OR_RETURN(const FilePointer file, directory.OpenFile(name, OpenMode::kReadOwn));
  return FinishFile(entry, *file).map([] { return true; });
}

Result<bool> StagingArea::HasFiles() const { return HasStagedFiles(transaction_); }

Result<bool> StagingArea::DeleteUnneededFiles(const std::set<std::string>& needed_names) const {
  const auto is_needed = [&](const std::string& name) { return needed_names.contains(name); };
  ASSIGN_OR_RETURN(bool has_deleted, transaction_.DeleteStagedFiles(is_needed));
  for (const std::string& donor : donors_) {
    if (const auto lock = destination_.home->OpenDirectory(donor);
        lock && (*lock)->TryLock().value_or(false)) {
      has_deleted |= DeleteStagedFiles(**lock, is_needed).value_or(false);
    }
  }
  return has_deleted;
}

}  // namespace vantage::transfer
