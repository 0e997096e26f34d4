#include "transfer/mount_record.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "config/transfer_arguments.h"
#include "crypto/hash.h"
#include "io/durable_file.h"
#include "io/mount_table.h"
#include "transfer/field_codec.h"
#include "transfer/file_operations.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kMountRecordVersion = 1;
constexpr size_t kMaxMountRecordSize = size_t{16} << 20;

Bytes EncodeRecord(const std::string& key, const std::set<std::filesystem::path>& mount_points) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteText(key);
  for (const std::filesystem::path& mount_point : mount_points) {
    writer.WriteText(mount_point.generic_string());
  }
  Bytes record = EncodeFields(kMountRecordVersion, ComputeFingerprint(payload));
  record.insert(record.end(), payload.begin(), payload.end());
  return record;
}

}  // namespace

Result<std::vector<std::string>> FindUnmountedPaths(const std::filesystem::path& record_path,
                                                    const std::string& key,
                                                    const std::string& path) {
  ASSIGN_OR_RETURN(std::set<std::filesystem::path> mount_points, ListMountPoints(path));
  const bool has_record = !IsMissingPath(record_path);
  ASSIGN_OR_RETURN(const Bytes old_record,
                   has_record ? ReadBoundedFile(record_path, kMaxMountRecordSize) : Bytes());
  ByteReader reader(old_record);
  const uint8_t format_version = reader.ReadU8();
  const uint64_t checksum = reader.ReadU64();
  // Any directory at or below `path` could be a mount point that only this record named.
  if (has_record && (format_version != kMountRecordVersion ||
                     checksum != ComputeFingerprint(reader.PeekRemaining()))) {
    return MakeError(ErrorCode::kIo, "{} is damaged: mount every disk of {}, then delete that file",
                     QuoteText(record_path.generic_string(), kMaxPathSize),
                     QuoteText(path, kMaxPathSize));
  }
  const bool has_same_key = has_record && reader.ReadText() == key;
  std::vector<std::string> unmounted_paths;
  while (has_same_key && !reader.IsEmpty()) {
    const std::string mount_point(reader.ReadText());
    if (mount_points.contains(mount_point) ||
        (IsMissingPath(mount_point) && !GetRelativePath(mount_point, path).value_or("").empty())) {
      continue;
    }
    // A symlink may have moved `path` away from a disk that is still mounted.
    ASSIGN_OR_RETURN(const auto related_mount_points, ListMountPoints(mount_point));
    if (!related_mount_points.contains(mount_point)) {
      unmounted_paths.push_back(mount_point);
      mount_points.insert(mount_point);
    }
  }
  const Bytes record = EncodeRecord(key, mount_points);
  // What the record lacks is mounted now, and the next call tries again.
  if (record != old_record && (has_record || !mount_points.empty())) {
    static_cast<void>(WriteDurableFile(record_path, record, ExistingFile::kReplace)
                          .or_else([](const Error& error) { spdlog::warn("{}", error.message); }));
  }
  return unmounted_paths;
}

}  // namespace vantage::transfer
