#include "transfer/mount_record.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "base/text.h"
#include "config/transfer_arguments.h"
#include "crypto/hash.h"
#include "file_system/native_file_system.h"
#include "io/durable_file.h"
#include "transfer/field_codec.h"
#include "transfer/file_operations.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// Version 1 has no identities.
constexpr uint8_t kMountRecordVersion = 2;
constexpr size_t kMaxMountRecordSize = size_t{16} << 20;
// Each further attempt to update a record follows another thread's update.
constexpr int kMaxUpdateAttemptCount = 8;
constexpr size_t kMaxEarlierKeyCount = 64;

// Returns an empty record if the file is missing.
Result<MountRecord> ReadRecord(const std::filesystem::path& record_path, const std::string& path) {
  if (IsMissingPath(record_path)) {
    return MountRecord();
  }
  ASSIGN_OR_RETURN(const Bytes content, ReadBoundedFile(record_path, kMaxMountRecordSize));
  Result<MountRecord> record = MountRecord::Decode(content);
  // Any directory at or below `path` could be a mount point that only this record named.
  if (!record) {
    return MakeError(ErrorCode::kIo, "{} is damaged: mount every disk of {}, then delete that file",
                     QuoteText(record_path.generic_string(), kMaxPathSize),
                     QuoteText(path, kMaxPathSize));
  }
  return record;
}

struct RecordState {
  // The file's content.
  MountRecord stored;
  // Differs after a failed write, as on a full disk.
  MountRecord latest;
};

// The states of the records that this process has not yet written, by their paths.
struct UnsavedRecords {
  std::mutex mutex;
  std::map<std::filesystem::path, std::optional<RecordState>> states;
};

UnsavedRecords& GetUnsavedRecords() {
  // Never destroyed, because threads that are blocked on a disk can outlive main().
  static auto* const kRecords = new UnsavedRecords();
  return *kRecords;
}

void SetUnsavedState(const std::filesystem::path& record_path, std::optional<RecordState> state) {
  const std::lock_guard lock(GetUnsavedRecords().mutex);
  GetUnsavedRecords().states[record_path] = std::move(state);
}

// A file that an operator has deleted or replaced overrides the unsaved state.
Result<RecordState> LoadRecord(const std::filesystem::path& record_path, const std::string& path) {
  // This precedes the reading of the file, which another thread may be writing.
  std::unique_lock lock(GetUnsavedRecords().mutex);
  const std::optional<RecordState> unsaved = GetUnsavedRecords().states[record_path];
  lock.unlock();
  ASSIGN_OR_RETURN(const MountRecord stored, ReadRecord(record_path, path));
  return unsaved && unsaved->stored == stored ? *unsaved : RecordState{stored, stored};
}

// Returns `record` with `key` as its present one.
MountRecord SelectKey(MountRecord record, const std::string& key) {
  if (record.key == key) {
    return record;
  }
  MountRecord selected{key};
  record.earlier_keys.emplace(record.earlier_keys.begin(), record.key, record.mount_points);
  for (auto& [earlier_key, mount_points] : record.earlier_keys) {
    if (earlier_key == key) {
      selected.mount_points = std::move(mount_points);
    } else if (!mount_points.empty() && selected.earlier_keys.size() < kMaxEarlierKeyCount) {
      selected.earlier_keys.emplace_back(earlier_key, std::move(mount_points));
    }
  }
  return selected;
}

bool HasStorage(const MountPoints& mount_points, const std::filesystem::path& mount_point,
                const MountedStorage& recorded, bool may_be_replaced) {
  const auto found = mount_points.find(mount_point);
  if (found == mount_points.end()) {
    return false;
  }
  const MountedStorage& storage = found->second;
  return recorded.identity.empty() || storage.identity.empty() ||
         storage.identity == recorded.identity ||
         (may_be_replaced &&
          (storage.is_whole_file_system || storage.file_system_id == recorded.file_system_id));
}

// Returns false, and writes nothing, if another thread has replaced `old_record`. After a failed
// write, the record stays in memory, and the next call tries again.
bool ReplaceRecord(const std::filesystem::path& record_path, const MountRecord& old_record,
                   const MountRecord& record) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const Result<RecordState> state = LoadRecord(record_path, "");
  if (!state || state->latest != old_record) {
    return false;
  }
  SetUnsavedState(record_path, RecordState{state->stored, record});
  if (const Result<> status =
          WriteDurableFile(record_path, record.Encode(), ExistingFile::kReplace);
      !status) {
    spdlog::warn("{}", status.error().message);
  } else {
    SetUnsavedState(record_path, std::nullopt);
  }
  return true;
}

// Adds `mount_points`, and the entries of `old_record` that still apply, to `record`. Returns
// MountComparison::unmounted_paths.
Result<std::vector<std::string>> MergeMounts(const MountRecord& old_record,
                                             const MountPoints& mount_points,
                                             const std::string& path, const Directory* root,
                                             const ReplacementPredicate& may_be_replaced,
                                             MountRecord& record) {
  for (const auto& [mount_point, storage] : mount_points) {
    record.mount_points[mount_point] = {.identity = storage.identity,
                                        .file_system_id = storage.file_system_id};
  }
  std::vector<std::string> unmounted_paths;
  for (const auto& [mount_point, recorded] : old_record.mount_points) {
    const std::string text = mount_point.generic_string();
    if (HasStorage(mount_points, mount_point, recorded, may_be_replaced(text))) {
      if (MountedStorage& current = record.mount_points[mount_point]; current.identity.empty()) {
        current = recorded;
      }
      continue;
    }
    if (!mount_points.contains(mount_point)) {
      // Only the disk that held its directory can show that it has been removed.
      const bool is_hidden = std::ranges::any_of(unmounted_paths, [&](const std::string& outer) {
        return GetRelativePath(text, outer).has_value();
      });
      if (const std::string inner_path = GetRelativePath(text, path).value_or("");
          !is_hidden && !inner_path.empty() &&
          (root == nullptr ||
           HasFileError(root->GetChildStatus(inner_path), FileError::kNotFound)) &&
          IsMissingFromMounts(mount_point, path, mount_points)) {
        continue;
      }
      // A symlink may have moved `path` away from a disk that is still mounted. For any other mount
      // point, a second listing could show a volume that has been mounted since the first.
      if (!GetRelativePath(text, path) && !GetRelativePath(path, text)) {
        ASSIGN_OR_RETURN(const MountPoints related_mount_points, ListMountPoints(mount_point));
        if (related_mount_points.contains(mount_point)) {
          continue;
        }
      }
    }
    unmounted_paths.push_back(text);
    record.mount_points[mount_point] = recorded;
  }
  return unmounted_paths;
}

}  // namespace

Result<MountRecord> MountRecord::Decode(ByteView content) {
  ByteReader reader(content);
  const uint8_t format_version = reader.ReadU8();
  const uint64_t checksum = reader.ReadU64();
  const bool is_intact = format_version >= 1 && format_version <= kMountRecordVersion &&
                         checksum == ComputeFingerprint(reader.PeekRemaining());
  MountRecord record{std::string(reader.ReadText())};
  MountPoints* mount_points = &record.mount_points;
  while (reader.IsValid() && !reader.IsEmpty()) {
    const std::string mount_point(reader.ReadText());
    if (mount_point.empty()) {
      mount_points = &record.earlier_keys.emplace_back(reader.ReadText(), MountPoints()).second;
      continue;
    }
    MountedStorage& storage = (*mount_points)[mount_point];
    if (format_version > 1) {
      storage.identity = reader.ReadText();
      storage.file_system_id = reader.ReadText();
    }
  }
  if (!is_intact || !reader.IsValid()) {
    return MakeError(ErrorCode::kIo, "malformed mount record");
  }
  return record;
}

Bytes MountRecord::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  const auto write_key = [&](const std::string& text, const MountPoints& entries) {
    writer.WriteText(text);
    for (const auto& [mount_point, storage] : entries) {
      writer.WriteText(mount_point.generic_string());
      writer.WriteText(storage.identity);
      writer.WriteText(storage.file_system_id);
    }
  };
  write_key(key, mount_points);
  for (const auto& [earlier_key, entries] : earlier_keys) {
    // No mount point is empty.
    writer.WriteText("");
    write_key(earlier_key, entries);
  }
  Bytes content = EncodeFields(kMountRecordVersion, ComputeFingerprint(payload));
  content.insert(content.end(), payload.begin(), payload.end());
  return content;
}

Result<MountComparison> CompareMounts(const std::filesystem::path& record_path,
                                      const std::string& key, const std::string& path,
                                      const ReplacementPredicate& may_be_replaced,
                                      RecordAccess access, const Directory* root) {
  for (int attempt_count = 1;; ++attempt_count) {
    // In this order, a disk that another thread records is not missing from an earlier reading.
    ASSIGN_OR_RETURN(const RecordState state, LoadRecord(record_path, path));
    const MountRecord& old_record = state.latest;
    const MountRecord selected = SelectKey(old_record, key);
    ASSIGN_OR_RETURN(MountListing listing, CreateMountLister()(path));
    MountRecord record{key, {}, selected.earlier_keys};
    ASSIGN_OR_RETURN(
        std::vector<std::string> unmounted_paths,
        MergeMounts(selected, listing.mount_points, path, root, may_be_replaced, record));
    if (access == RecordAccess::kRead || (record == old_record && record == state.stored) ||
        (old_record.key.empty() && record.mount_points.empty()) ||
        ReplaceRecord(record_path, old_record, record) || attempt_count == kMaxUpdateAttemptCount) {
      return MountComparison{std::move(listing), std::move(unmounted_paths)};
    }
  }
}

Result<std::vector<std::string>> FindUnmountedPaths(const std::filesystem::path& record_path,
                                                    const std::string& key, const std::string& path,
                                                    const ReplacementPredicate& may_be_replaced) {
  return CompareMounts(record_path, key, path, may_be_replaced).map([](MountComparison comparison) {
    return std::move(comparison.unmounted_paths);
  });
}

Result<> CheckAncestorsAreMounted(const std::vector<std::filesystem::path>& record_paths,
                                  const std::string& path) {
  std::optional<MountPoints> mount_points;
  for (const std::filesystem::path& record_path : record_paths) {
    // The owner of a damaged record reports it.
    const MountRecord record = LoadRecord(record_path, path).value_or(RecordState()).latest;
    for (const auto& [mount_point, recorded] : record.mount_points) {
      if (!GetRelativePath(path, mount_point.generic_string())) {
        continue;
      }
      if (!mount_points) {
        ASSIGN_OR_RETURN(mount_points, ListMountPoints(path));
      }
      if (!HasStorage(*mount_points, mount_point, recorded, /*may_be_replaced=*/true)) {
        return MakeUnmountedError(mount_point.generic_string(), record_path);
      }
    }
  }
  return {};
}

Result<std::vector<std::filesystem::path>> ListMountRecords(
    const std::filesystem::path& state_directory) {
  std::vector<std::filesystem::path> paths;
  for (const auto& [directory, suffix] :
       {std::pair(state_directory, kMirrorMountsSuffix),
        std::pair(state_directory / kShareMountsDirectoryName, std::string_view())}) {
    ASSIGN_OR_RETURN(const auto children,
                     AllowMissing(GetNativeFileSystem()
                                      .OpenRoot(directory.generic_string(), directory.string(),
                                                Confinement::kNone)
                                      .and_then(&Directory::ListChildren)));
    for (const DirectoryEntry& child : children.value_or(std::vector<DirectoryEntry>())) {
      if (child.name.ends_with(suffix)) {
        paths.push_back(directory / child.name);
      }
    }
  }
  return paths;
}

tl::unexpected<Error> MakeUnmountedError(const std::string& mount_point,
                                         const std::filesystem::path& record_path) {
  return MakeError(ErrorCode::kConflict,
                   "{} is not mounted, or has another disk; if that is permanent, delete {}",
                   QuoteText(mount_point, kMaxPathSize), record_path.string());
}

bool OverlapsTree(std::string_view other_path, std::string_view path, const ExcludeList& excludes) {
  const std::optional<std::string> inner_path = GetRelativePath(other_path, path);
  return GetRelativePath(path, other_path) ||
         (inner_path && !excludes.IsBelowExcludedPath(*inner_path));
}

MountGuard::MountGuard(std::string path)
    : path_(std::move(path)), mount_points_(ListMountPoints(path_)) {}

std::set<std::string> MountGuard::ListInnerMountPoints(const std::string& path) const {
  std::set<std::string> inner_paths;
  for (const auto& [mount_point, storage] : mount_points_.value_or(MountPoints())) {
    inner_paths.insert(GetRelativePath(mount_point.generic_string(), path).value_or(""));
  }
  inner_paths.erase("");
  return inner_paths;
}

Result<bool> MountGuard::IsOnKnownStorage(const std::string& path, const FileHandle& handle,
                                          const MountLister& list_mounts) const {
  RETURN_IF_ERROR(mount_points_);
  std::optional<MountListing> current;
  for (const auto& [mount_point, storage] : *mount_points_) {
    if (!GetRelativePath(path, mount_point.generic_string())) {
      continue;
    }
    if (!current) {
      ASSIGN_OR_RETURN(current, list_mounts(path));
      ASSIGN_OR_RETURN(const uint64_t mount_id, handle.GetMountTableId());
      if (mount_id != current->mount_id) {
        return false;
      }
    }
    if (!HasStorage(current->mount_points, mount_point, storage, /*may_be_replaced=*/false)) {
      return false;
    }
  }
  return true;
}

Result<> MountGuard::CheckMounts(const std::string& path, const ExcludeList& excludes) const {
  RETURN_IF_ERROR(mount_points_);
  ASSIGN_OR_RETURN(const MountPoints current, ListMountPoints(path_));
  for (const auto& [mount_point, storage] : *mount_points_) {
    if (OverlapsTree(mount_point.generic_string(), path, excludes) &&
        !HasStorage(current, mount_point, storage, /*may_be_replaced=*/false)) {
      return MakeError(ErrorCode::kConflict, "the file system at {} is no longer mounted",
                       QuoteText(mount_point.generic_string(), kMaxPathSize));
    }
  }
  return {};
}

}  // namespace vantage::transfer
