#include "transfer/transaction_directory.h"

#include <algorithm>
#include <charconv>

#include "base/text.h"
#include "transfer/displaced_entry_remover.h"
#include "transfer/file_operations.h"
#include "transfer/marker.h"
#include "transfer/record_age.h"
#include "transfer/result_macros.h"
#include "transfer/snapshot_match.h"
#include "transfer/task_queue.h"

namespace vantage::transfer {
namespace {

constexpr size_t kIdSize = 24;
// How often a step is repeated after another transaction has renamed a marker.
constexpr int kMaxRaceCount = 4;
constexpr const char* kRecordName = "record";
constexpr const char* kExpectedName = "expected";
constexpr std::string_view kConfirmedPrefix = "confirmed-";
// Holds displaced entries that nothing deletes.
constexpr std::string_view kKeptPrefix = "kept-";

bool IsHexadecimal(std::string_view text, size_t size) {
  return text.size() == size && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

}  // namespace

std::string GenerateTransactionId(FileSystem& file_system, FileSystem::Time time) {
  constexpr uint64_t kMask = (uint64_t{1} << 48) - 1;
  return fmt::format("{:012x}{:012x}", std::max<int64_t>(time.time_since_epoch() / 1ms, 0) & kMask,
                     file_system.DrawRandom() & kMask);
}

bool IsTransactionId(std::string_view text) { return IsHexadecimal(text, kIdSize); }

Result<bool> IsExpected(const Directory& parent, const std::string& name, const std::string& path,
                        const SnapshotFinder& find_expected) {
  ASSIGN_OR_RETURN(const FileStatus status, parent.GetChildStatus(name));
  ASSIGN_OR_RETURN(const auto snapshot, find_expected(path));
  ASSIGN_OR_RETURN(bool is_expected, MatchStamp(parent, name, status, snapshot, true));
  if (!is_expected || status.type != FileType::kDirectory) {
    return is_expected;
  }
  ASSIGN_OR_RETURN(const DirectoryPointer directory, parent.OpenDirectory(name));
  ASSIGN_OR_RETURN(const auto children, directory->ListChildren());
  for (auto child = children.begin(); is_expected && child != children.end(); ++child) {
    if (IsReservedName(child->name)) {
      // The owner of a lock may have validated this directory at its former path.
      is_expected = GetContainerKind(child->name) != ContainerKind::kLock;
    } else {
      ASSIGN_OR_RETURN(is_expected, IsExpected(*directory, child->name, JoinPath(path, child->name),
                                               find_expected));
    }
  }
  return is_expected;
}

Result<TransactionDirectory> TransactionDirectory::Create(FileSystem& file_system,
                                                          DirectoryPointer home,
                                                          const std::string& id,
                                                          TransactionRecord record,
                                                          bool is_disk_full) {
  const std::string name = std::string(kReservedPrefix) + id;
  const auto initialize = [&](DirectoryPointer created) -> Result<TransactionDirectory> {
    TransactionDirectory transaction(file_system, home, name, id, std::move(created));
    transaction.allows_unsaved_files_ = is_disk_full;
    // Another transaction holds the lock for a moment to test it.
    for (Result<bool> is_locked = false; !*is_locked;) {
      RETURN_IF_ERROR(is_locked = transaction.directory_->TryLock());
      file_system.Sleep(*is_locked ? 0ms : 1ms);
    }
    RETURN_IF_ERROR(transaction.WriteRecord(std::move(record)));
    return home->Sync().map([&] { return std::move(transaction); });
  };
  // A read-only directory is updated only as a part of a tree.
  const Result<DirectoryPointer> directory =
      record.name.empty() ? CreateDirectory(*home, name, kOwnerBits)
                          : home->CreateDirectory(name, kOwnerBits).and_then([&] {
                              return home->OpenDirectory(name);
                            });
  return directory.and_then(initialize).map_error([&](Error error) {
    static_cast<void>(directory ? RemoveTree(*home, name) : Result<>());
    // Before its lock, another transaction may have taken it for the remains of a crash.
    error.code = error.file_error == FileError::kNotFound ? ErrorCode::kOverloaded : error.code;
    return error;
  });
}

Result<std::optional<TransactionDirectory>> TransactionDirectory::Open(FileSystem& file_system,
                                                                       DirectoryPointer parent,
                                                                       const std::string& name) {
  std::string id = name.starts_with(kReservedPrefix) ? name.substr(kReservedPrefix.size()) : name;
  if (!IsTransactionId(id)) {
    return std::nullopt;
  }
  Result<DirectoryPointer> directory = parent->OpenDirectory(name);
  if (HasFileError(directory, FileError::kNotFound) ||
      HasFileError(directory, FileError::kNoPermission)) {
    return std::nullopt;
  }
  RETURN_IF_ERROR(directory);
  TransactionDirectory transaction(file_system, std::move(parent), name, std::move(id), *directory);
  return transaction.ReadRecord().map([&] { return std::optional(std::move(transaction)); });
}

Result<> TransactionDirectory::VisitAll(FileSystem& file_system, const DirectoryPointer& directory,
                                        const std::function<Result<>(TransactionDirectory&)>& visit,
                                        bool is_history, const ListingFilter& filter) {
  auto children = is_history ? directory->ListChildren() : directory->ListHiddenChildren();
  if (!children) {
    return HasFileError(children, FileError::kNoPermission) ? Result<>()
                                                            : tl::unexpected(children.error());
  }
  if (filter) {
    filter(*children);
  }
  for (const DirectoryEntry& child : *children) {
    if (is_history || child.name.starts_with(kReservedPrefix)) {
      ASSIGN_OR_RETURN(auto transaction, Open(file_system, directory, child.name));
      RETURN_IF_ERROR(transaction ? visit(*transaction) : Result<>());
    }
  }
  return {};
}

Result<> TransactionDirectory::SaveFile(const Directory& parent, const std::string& name,
                                        Bytes content, const std::string& path, bool is_synced) {
  // A stage is new, and its committer syncs it.
  const Result<> result = name == kNamesFile ? CreateFile(parent, name, content, is_synced)
                                             : WriteFile(parent, name, content);
  // Only stages are saved by several threads, and nothing is loaded meanwhile.
  static std::mutex mutex;
  std::unique_lock lock(mutex);
  has_built_stages_ |= name == kNamesFile;
  if (!allows_unsaved_files_ || !HasFileError(result, FileError::kNoSpace)) {
    return result.map([&] { unsaved_files_.erase(JoinPath(path, name)); });
  }
  unsaved_files_[JoinPath(path, name)] = std::move(content);
  lock.unlock();
  return RemoveEntry(parent, name, /*is_directory=*/false).and_then([&] { return parent.Sync(); });
}

Result<Bytes> TransactionDirectory::LoadFile(const Directory& parent, const std::string& name,
                                             const std::string& path) const {
  Result<Bytes> content = ReadFile(parent, name);
  if (!HasFileError(content, FileError::kNotFound)) {
    return content;
  }
  const auto unsaved = unsaved_files_.find(JoinPath(path, name));
  return unsaved != unsaved_files_.end() ? unsaved->second : Bytes();
}

// The available size and inodes are only hints, because they omit reserved ones, and some FUSE file
// systems report none.
Result<> TransactionDirectory::CheckSpaceToRetain(uint64_t entry_size) const {
  constexpr uint64_t kBlockSize = 4096;
  // For the record, the history and the directories that grow.
  constexpr uint64_t kFixedBlockCount = 8;
  constexpr const char* kProbeName = "space-probe";
  std::set<std::string> directories;
  for (const std::string& path : record_.staged_directories) {
    for (std::string ancestor = GetDisplacedPath(path); directories.insert(ancestor).second;) {
      ancestor = GetParentPath(ancestor);
    }
  }
  const uint64_t size = entry_size + (kBlockSize * (kFixedBlockCount + directories.size()));
  const auto run_probe = [&](const std::function<Result<>()>& create) -> Result<> {
    RETURN_IF_ERROR(RemoveTree(*directory_, kProbeName));
    const Result<> status = create();
    const Result<> removal = RemoveTree(*directory_, kProbeName);
    return status ? removal : status;
  };
  if (directory_->GetAvailableSize().value_or(0) < size) {
    RETURN_IF_ERROR(run_probe(
        [&] { return CreateFile(*directory_, kProbeName, Bytes(size), /*is_synced=*/true); }));
  }
  const uint64_t inode_count = kFixedBlockCount + directories.size();
  if (directory_->GetAvailableInodeCount().value_or(inode_count) >= inode_count) {
    return {};
  }
  return run_probe([&]() -> Result<> {
    ASSIGN_OR_RETURN(const DirectoryPointer probe,
                     CreateDirectory(*directory_, kProbeName, kOwnerBits));
    for (uint64_t index = 1; index < inode_count; ++index) {
      RETURN_IF_ERROR(probe->OpenFile(std::to_string(index), OpenMode::kCreate));
    }
    return {};
  });
}

Result<> TransactionDirectory::ReadRecord() {
  ASSIGN_OR_RETURN(const Bytes content, LoadFile(*directory_, kRecordName));
  record_ = TransactionRecord::Decode(content).value_or(TransactionRecord{});
  return {};
}

Result<> TransactionDirectory::WriteRecord(TransactionRecord record) {
  ASSIGN_OR_RETURN(record.lock_scope, GetLockScope());
  record.write_uptime = ReadUptime(*file_system_);
  if (!IsInHistory() || history_depth_) {
    record.history_depth = IsInHistory() ? history_depth_ : std::nullopt;
  }
  RETURN_IF_ERROR(record.is_upload ? WriteFile(*directory_, kRecordName, record.Encode())
                                   : SaveFile(*directory_, kRecordName, record.Encode()));
  record_ = std::move(record);
  has_exclusive_lock_ = true;
  return {};
}

std::string TransactionDirectory::GetDisplacedPath(std::string_view path) const {
  return JoinPath(record_.home_path, path);
}

// One kernel at a time mounts a local file system.
Result<std::string> TransactionDirectory::GetLockScope() const {
  ASSIGN_OR_RETURN(const FileStatus status, directory_->GetStatus());
  return directory_->GetVolumeTraits().is_remote
             ? fmt::format("{} {}", file_system_->GetBootId(), status.device)
             : "local";
}

// Another machine or FUSE mount does not see the lock, so there only the progress counts.
Result<bool> TransactionDirectory::Lock() {
  ASSIGN_OR_RETURN(const std::optional<std::string> lock_scope, AllowMissing(GetLockScope()));
  // A file server cannot inspect a directory that its owner has just removed. The caller's next
  // listing omits it.
  ASSIGN_OR_RETURN(const bool is_locked, lock_scope ? directory_->TryLock() : false);
  RETURN_IF_ERROR(is_locked ? ReadRecord() : Result<>());
  has_exclusive_lock_ = is_locked && (record_.lock_scope == lock_scope || !HasRecord());
  return has_exclusive_lock_ || (is_locked && IsStalled(kProgressTimeout));
}

void TransactionDirectory::ReportProgress() const {
  static_cast<void>(
      directory_->OpenFile(kRecordName, OpenMode::kRead).and_then([this](const auto& file) {
        return file->SetAttributes(0, 0, ToFileTime(file_system_->GetTime()));
      }));
}

bool TransactionDirectory::IsStalled(Duration timeout) const {
  const Result<FileStatus> status = directory_->GetChildStatus(HasRecord() ? kRecordName : "");
  return status && transfer::IsStalled(*file_system_, *status, timeout);
}

bool TransactionDirectory::IsOlderThan(Duration age) const {
  return ComputeRecordAge(*file_system_, *directory_, record_).value_or(0s) >= age;
}

// Without a record, the checkpoint would pass for progress.
void TransactionDirectory::SaveAge() const {
  if (IsInHistory() || IsStalled(HasRecord() ? kProgressTimeout : kAbandonedAge)) {
    // Without a checkpoint it only expires later.
    static_cast<void>(SaveRecordAge(*file_system_, *directory_, record_));
  }
}

bool TransactionDirectory::IsAbandoned() const {
  return IsStalled(kAbandonedAge) && IsOlderThan(kAbandonedAge);
}

Result<> TransactionDirectory::AddConfirmedFiles(const std::string& commit_id,
                                                 const SnapshotTable& snapshots) const {
  ASSIGN_OR_RETURN(const Bytes content, snapshots.Encode());
  return WriteFile(*directory_, std::string(kConfirmedPrefix) + commit_id, content);
}

Result<> TransactionDirectory::ReadConfirmedFiles(SnapshotTable& observed) const {
  ASSIGN_OR_RETURN(const auto children, directory_->ListChildren());
  for (const auto& [name, is_directory] : children) {
    if (name.starts_with(kConfirmedPrefix) &&
        IsTransactionId(name.substr(kConfirmedPrefix.size()))) {
      ASSIGN_OR_RETURN(const Bytes content, ReadFile(*directory_, name));
      RETURN_IF_ERROR(observed.Decode(content));
    }
  }
  return {};
}

Result<> TransactionDirectory::AddExpectedEntries(const SnapshotTable& expected) {
  ASSIGN_OR_RETURN(const Bytes earlier, LoadFile(*directory_, kExpectedName));
  ASSIGN_OR_RETURN(Bytes content, expected.Encode());
  if (SnapshotTable all; !earlier.empty() && all.Decode(earlier)) {
    RETURN_IF_ERROR(all.Decode(content));
    ASSIGN_OR_RETURN(content, all.Encode());
  }
  return SaveFile(*directory_, kExpectedName, std::move(content));
}

// A stalled owner that looks dead from here can no longer reach a revoked container.
Result<std::vector<Marker>> TransactionDirectory::RevokeMarkers(const Directory& parent) const {
  ASSIGN_OR_RETURN(const std::string lock_name, GetLockName(*file_system_, parent));
  // Others rename a marker when they revoke and when they clear it, which a listing can miss.
  for (int miss_count = 0;;) {
    ASSIGN_OR_RETURN(const std::optional<Marker> lock, ReadMarker(parent, lock_name));
    if (lock && lock->GetOwner() == id_) {
      RETURN_IF_ERROR(RevokeMarker(*file_system_, parent, lock_name));
    }
    ASSIGN_OR_RETURN(const auto children, parent.ListHiddenChildren());
    std::vector<Marker> markers;
    bool is_missed = false;
    bool has_revoked = false;
    for (const DirectoryEntry& child : children) {
      ASSIGN_OR_RETURN(const std::optional<Marker> marker, ReadMarker(parent, child.name));
      is_missed |= !marker && GetContainerKind(child.name) == ContainerKind::kRevoked;
      if (marker && (child.name.ends_with(id_) ||
                     (marker->GetOwner() == id_ && marker->kind == ContainerKind::kLock))) {
        RETURN_IF_ERROR(RevokeMarker(*file_system_, parent, child.name));
        has_revoked = true;
      } else if (marker && marker->GetOwner() == id_) {
        markers.push_back(*marker);
      }
    }
    if (!has_revoked && (!is_missed || ++miss_count == kMaxRaceCount)) {
      return markers;
    }
  }
}

Result<bool> TransactionDirectory::CollectStages(const Directory& home, bool keeps_markers,
                                                 const SnapshotTable* deletable) const {
  Result<bool> result = TryCollectStages(home, keeps_markers, deletable);
  for (int count = 1; count < kMaxRaceCount && HasFileError(result, FileError::kNotFound);
       ++count) {
    result = TryCollectStages(home, keeps_markers, deletable);
  }
  return result;
}

Result<bool> TransactionDirectory::TryCollectStages(const Directory& home, bool keeps_markers,
                                                    const SnapshotTable* deletable) const {
  ASSIGN_OR_RETURN(const FileStatus status, directory_->GetStatus());
  const bool syncs_volume = record_.staged_directories.size() > kMaxSingleSyncCount &&
                            directory_->GetVolumeTraits().is_native;
  std::mutex mutex;
  std::vector<std::pair<std::string, Marker>> collected;
  std::optional<SnapshotTable> expected;
  const auto find_expected = [&](const std::string& path) -> Result<std::optional<Snapshot>> {
    const std::lock_guard lock(mutex);
    if (!expected) {
      ASSIGN_OR_RETURN(const Bytes content, LoadFile(*directory_, kExpectedName));
      // A damaged list identifies no entry.
      static_cast<void>(expected.emplace().Decode(content));
    }
    return expected->FindSnapshot(path);
  };
  const auto collect = [&](const std::string& path) -> Result<> {
    ASSIGN_OR_RETURN(const auto parent, AllowMissing(home.OpenDirectory(path)));
    ASSIGN_OR_RETURN(const auto markers, parent ? RevokeMarkers(**parent) : std::vector<Marker>());
    for (const Marker& marker : markers) {
      ASSIGN_OR_RETURN(const auto container, (*parent)->OpenDirectory(marker.name));
      ASSIGN_OR_RETURN(const auto stage, container->OpenDirectory(marker.stage_name));
      ASSIGN_OR_RETURN(const FileStatus stage_status, stage->GetStatus());
      RETURN_IF_ERROR(CollectStage(**parent, path, stage, deletable,
                                   has_built_stages_ ? SnapshotFinder() : find_expected));
      if (!syncs_volume || stage_status.device != status.device) {
        RETURN_IF_ERROR(stage->Sync().and_then([&] { return container->Sync(); }));
      }
      const std::lock_guard lock(mutex);
      collected.emplace_back(path, marker);
    }
    return {};
  };
  RETURN_IF_ERROR(VisitInParallel(record_.staged_directories, collect));
  RETURN_IF_ERROR(syncs_volume && !collected.empty() ? directory_->Sync(SyncScope::kVolume)
                                                     : Result<>());
  std::atomic<bool> has_markers = false;
  RETURN_IF_ERROR(VisitInParallel(collected, [&](const auto& item) -> Result<> {
    const auto& [path, marker] = item;
    ASSIGN_OR_RETURN(const DirectoryPointer parent, home.OpenDirectory(path));
    if (marker.IsActive() && keeps_markers) {
      has_markers = true;
      return {};
    }
    return marker.IsActive() ? ClearMarker(*file_system_, *parent, marker)
                             : DeleteContainer(*parent, marker, /*needs_sync=*/false);
  }));
  return has_markers.load();
}

Result<> TransactionDirectory::CollectStage(const Directory& parent, const std::string& path,
                                            const DirectoryPointer& stage_pointer,
                                            const SnapshotTable* deletable,
                                            const SnapshotFinder& find_expected) const {
  const Directory& stage = *stage_pointer;
  ASSIGN_OR_RETURN(const auto entries, stage.ListChildren());
  ASSIGN_OR_RETURN(const Bytes content, LoadFile(stage, kNamesFile, path));
  const auto names = DecodeNames(content).value_or(std::vector<std::string>());
  for (const DirectoryEntry& entry : entries) {
    size_t index = 0;
    const char* end = entry.name.data() + entry.name.size();
    const auto [suffix_start, error] = std::from_chars(entry.name.data(), end, index);
    if (error != std::errc()) {
      continue;
    }
    const std::string_view suffix(suffix_start, end);
    const bool has_name = index < names.size();
    const std::string name = has_name ? names[index] : entry.name;
    ASSIGN_OR_RETURN(const FileStatus status, stage.GetChildStatus(entry.name));
    const std::string old_path = JoinPath(path, name);
    const bool has_new_inode = suffix == fmt::format("{}{}", kNewSuffix, status.inode);
    EntryOrigin origin =
        suffix == kNewSuffix || has_new_inode ? EntryOrigin::kNew : EntryOrigin::kOld;
    if (find_expected && suffix != kNewSuffix && suffix.starts_with(kNewSuffix)) {
      ASSIGN_OR_RETURN(const auto expected, find_expected(GetDisplacedPath(old_path)));
      // The record is kApplying before the first exchange.
      const bool is_new =
          has_new_inode || (HasRecord() && record_.state == TransactionState::kOpen);
      origin = is_new ? EntryOrigin::kNew : EntryOrigin::kUnknown;
      if (expected) {
        ASSIGN_OR_RETURN(origin, FindEntryOrigin(*file_system_, stage, entry.name, parent, name,
                                                 *expected, is_new));
      }
    }
    if (name == kUncommittedName) {
      RETURN_IF_ERROR(RemoveEntry(stage, entry.name, /*is_directory=*/true));
    } else if (origin == EntryOrigin::kNew) {
      RETURN_IF_ERROR(CollectNewEntry(stage, entry.name, old_path));
    } else if (suffix != kMovedSuffix || !has_name ||
               !RenameEntry(stage, entry.name, parent, name)) {
      const bool is_expected = has_name && origin == EntryOrigin::kOld && suffix != kMovedSuffix &&
                               suffix != kRevertedSuffix;
      const bool is_deleted =
          is_expected && deletable != nullptr &&
          DisplacedEntryRemover{*file_system_, *deletable, /*compares_inodes=*/!has_built_stages_}
                  .RemoveExpected(stage_pointer, entry.name, GetDisplacedPath(old_path)) == true;
      RETURN_IF_ERROR(is_deleted ? Result<>()
                                 : CollectOldEntry(stage, entry.name, old_path, is_expected));
    }
  }
  return {};
}

// Keeps the files as partial data.
Result<> TransactionDirectory::CollectNewEntry(const Directory& parent, const std::string& name,
                                               const std::string& path) const {
  ASSIGN_OR_RETURN(const FileStatus status, parent.GetChildStatus(name));
  if (status.type == FileType::kFile &&
      RenameEntry(parent, name, *directory_, GetStagedName(path))) {
    return {};
  }
  if (status.type == FileType::kDirectory && !IsReservedName(name)) {
    ASSIGN_OR_RETURN(const DirectoryPointer directory, parent.OpenDirectory(name));
    ASSIGN_OR_RETURN(const auto children, directory->ListChildren());
    for (const DirectoryEntry& child : children) {
      RETURN_IF_ERROR(CollectNewEntry(*directory, child.name, JoinPath(path, child.name)));
    }
  }
  return RemoveTree(parent, name);
}

Result<> TransactionDirectory::CollectOldEntry(const Directory& stage, const std::string& name,
                                               const std::string& path, bool is_expected) const {
  const std::string new_path =
      JoinPath(is_expected ? kDisplacedName
                           : fmt::format("{}{:016x}", kKeptPrefix, file_system_->DrawRandom()),
               GetDisplacedPath(path));
  const std::string new_name = GetFileName(new_path);
  const Result<> moved =
      CreateDirectories(*directory_, GetParentPath(new_path), /*is_synced=*/false)
          .and_then([&](const auto& parent) {
            Result<> result = RenameEntry(stage, name, *parent, new_name);
            if (!HasFileError(result, FileError::kCrossVolume)) {
              return result;
            }
            // The copy gets its name once it is whole.
            const std::string copy_name =
                fmt::format("copy-{}", EncodeHex(ComputeSha256(AsBytes(path))));
            return RemoveTree(*directory_, copy_name)
                .and_then([&] { return CopyTree(stage, name, *directory_, copy_name); })
                .and_then([&] { return RenameEntry(*directory_, copy_name, *parent, new_name); })
                .and_then([&] { return parent->Sync(SyncScope::kPath); })
                .and_then([&] { return RemoveTree(stage, name); });
          });
  // An earlier attempt has displaced an entry at or above that path.
  const bool is_taken =
      HasFileError(moved, FileError::kExists) || HasFileError(moved, FileError::kNotFound);
  return is_taken && is_expected ? CollectOldEntry(stage, name, path, false) : moved;
}

Result<bool> DeleteStagedFiles(const Directory& directory, const NameFilter& is_needed) {
  ASSIGN_OR_RETURN(const auto children, directory.ListChildren());
  bool has_deleted = false;
  for (const DirectoryEntry& child : children) {
    if (IsHexadecimal(child.name, kStagedNameSize) && !(is_needed && is_needed(child.name))) {
      RETURN_IF_ERROR(RemoveEntry(directory, child.name, /*is_directory=*/false));
      has_deleted = true;
    }
  }
  return has_deleted;
}

Result<SnapshotTable> TransactionDirectory::ReadExpectedEntries() const {
  ASSIGN_OR_RETURN(const Bytes content, LoadFile(*directory_, kExpectedName));
  SnapshotTable expected;
  RETURN_IF_ERROR(content.empty() ? Result<>() : expected.Decode(content));
  return expected;
}

Result<> TransactionDirectory::DeleteUncollectedEntries() const {
  ASSIGN_OR_RETURN(const SnapshotTable expected, ReadExpectedEntries());
  RETURN_IF_ERROR(DeleteDisplacedEntries());
  return CollectStages(*parent_, /*keeps_markers=*/true, &expected).map([](bool) {});
}

Result<bool> TransactionDirectory::DeleteDisplacedEntries() const {
  ASSIGN_OR_RETURN(const SnapshotTable expected, ReadExpectedEntries());
  // A commit has compared the inode numbers, unless it was interrupted.
  const DisplacedEntryRemover remover{*file_system_, expected,
                                      /*compares_inodes=*/IsApplying()};
  ASSIGN_OR_RETURN(const bool is_removed, remover.RemoveExpected(directory_, kDisplacedName, ""));
  ASSIGN_OR_RETURN(const auto children, directory_->ListChildren());
  return is_removed && std::ranges::none_of(children, [](const DirectoryEntry& child) {
           return child.name.starts_with(kKeptPrefix);
         });
}

Result<bool> TransactionDirectory::Remove() {
  RETURN_IF_ERROR(DeleteStagedFiles());
  ASSIGN_OR_RETURN(const bool is_empty, DeleteDisplacedEntries());
  if (!is_empty) {
    return false;
  }
  // A file server keeps a deleted record under another name while a waiting transfer reads it.
  const Duration max_delay = directory_->GetVolumeTraits().is_remote ? 1s : 0s;
  Result<> removal = RemoveTree(*parent_, name_);
  for (Duration delay = 10ms; HasFileError(removal, FileError::kExists) && delay <= max_delay;
       delay *= 2) {
    file_system_->Sleep(delay);
    removal = RemoveTree(*parent_, name_);
  }
  return removal.map([] { return true; });
}

Result<> TransactionDirectory::Retire(const Directory* share) {
  ASSIGN_OR_RETURN(const bool has_markers, CollectStages(*parent_, NeedsMarkers()));
  RETURN_IF_ERROR(DeleteStagedFiles());
  // One whose record is damaged may be an upload.
  const bool is_retained =
      record_.is_upload || (!HasRecord() && directory_->GetChildStatus(kDisplacedName));
  if (has_markers || (is_retained && share == nullptr)) {
    return {};
  }
  const DirectoryPointer home = parent_;
  RETURN_IF_ERROR(is_retained ? MoveToHistory(*share) : Remove().map([](bool) {}));
  return RemovePlaceholder(*file_system_, *home, id_);
}

Result<> TransactionDirectory::MoveToHistory(const Directory& share) {
  ASSIGN_OR_RETURN(const FileStatus status, directory_->GetStatus());
  ASSIGN_OR_RETURN(auto ancestors, ListAncestors(*parent_, &share));
  // Its own share may be inside `share`, and searches no history above its root.
  const size_t home_depth = SplitPath(record_.home_path).size();
  if (HasRecord()) {
    ancestors.resize(std::min(ancestors.size(), home_depth + 1));
  }
  Result<> result;
  for (size_t index = ancestors.size(); index-- > 0;) {
    const DirectoryPointer& ancestor = ancestors[index];
    ASSIGN_OR_RETURN(const FileStatus ancestor_status, ancestor->GetStatus());
    if (ancestor_status.device != status.device || ancestor_status.mount_id != status.mount_id) {
      continue;
    }
    static_cast<void>(ancestor->CreateDirectory(kHistoryName, kOwnerBits));
    // Another user could read and replace what is in a history of theirs.
    const Result<FileStatus> history = ancestor->GetChildStatus(kHistoryName);
    if (history && history->owner_id == status.owner_id) {
      result = ancestor->Sync()
                   .and_then([&] { return ancestor->OpenDirectory(kHistoryName); })
                   .and_then([&](const DirectoryPointer& parent) { return Move(parent, id_); });
      if (!HasFileError(result, FileError::kCrossVolume)) {
        history_depth_ = home_depth - std::min(index, home_depth);
        break;
      }
    }
  }
  return result;
}

Result<> TransactionDirectory::MoveToHome(const DirectoryPointer& home) {
  return IsInHistory() ? Move(home, std::string(kReservedPrefix) + id_) : Result<>();
}

Result<> TransactionDirectory::Move(const DirectoryPointer& parent, const std::string& name) {
  RETURN_IF_ERROR(RenameEntry(*parent_, name_, *parent, name));
  parent_ = parent;
  name_ = name;
  return parent_->Sync();
}

}  // namespace vantage::transfer
