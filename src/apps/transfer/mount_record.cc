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

// Returns an empty record if the file is missing.
Result<MountRecord> LoadRecord(const std::filesystem::path& record_path, const std::string& path) {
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

// Returns false, and writes nothing, if another thread has replaced `old_record`. A failed write is
// logged: what the record lacks is mounted now, and the next call tries again.
bool ReplaceRecord(const std::filesystem::path& record_path, const MountRecord& old_record,
                   const MountRecord& record) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (LoadRecord(record_path, "") != old_record) {
    return false;
  }
  static_cast<void>(WriteDurableFile(record_path, record.Encode(), ExistingFile::kReplace)
                        .or_else([](const Error& error) { spdlog::warn("{}", error.message); }));
  return true;
}

// Adds `mount_points`, and the entries of `old_record` that still apply, to `record`. Returns
// MountComparison::unmounted_paths.
Result<std::vector<std::string>> MergeMounts(const MountRecord& old_record,
                                             const MountPoints& mount_points,
                                             const std::string& path,
                                             const ReplacementPredicate& may_be_replaced,
                                             MountRecord& record) {
  for (const auto& [mount_point, storage] : mount_points) {
    record.mount_points[mount_point] = {.identity = storage.identity,
                                        .file_system_id = storage.file_system_id};
  }
  std::vector<std::string> unmounted_paths;
  for (const auto& [mount_point, recorded] : old_record.mount_points) {
    if (old_record.key != record.key) {
      break;
    }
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
      if (!is_hidden && !GetRelativePath(text, path).value_or("").empty() &&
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
  while (reader.IsValid() && !reader.IsEmpty()) {
    MountedStorage& storage = record.mount_points[std::string(reader.ReadText())];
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
  writer.WriteText(key);
  for (const auto& [mount_point, storage] : mount_points) {
    writer.WriteText(mount_point.generic_string());
    writer.WriteText(storage.identity);
    writer.WriteText(storage.file_system_id);
  }
  Bytes content = EncodeFields(kMountRecordVersion, ComputeFingerprint(payload));
  content.insert(content.end(), payload.begin(), payload.end());
  return content;
}

Result<MountComparison> CompareMounts(const std::filesystem::path& record_path,
                                      const std::string& key, const std::string& path,
                                      const ReplacementPredicate& may_be_replaced,
                                      RecordAccess access) {
  for (int attempt_count = 1;; ++attempt_count) {
    // In this order, a disk that another thread records is not missing from an earlier reading.
    ASSIGN_OR_RETURN(const MountRecord old_record, LoadRecord(record_path, path));
    ASSIGN_OR_RETURN(MountListing listing, CreateMountLister()(path));
    MountRecord record{key};
    ASSIGN_OR_RETURN(std::vector<std::string> unmounted_paths,
                     MergeMounts(old_record, listing.mount_points, path, may_be_replaced, record));
    if (access == RecordAccess::kRead || record == old_record ||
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
    const MountRecord record = LoadRecord(record_path, path).value_or(MountRecord());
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
