#include "transfer/snapshot_match.h"

#include "transfer/chunk_reader.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {

Result<bool> MatchStamp(const Directory& parent, const std::string& name, const FileStatus& status,
                        const std::optional<Snapshot>& expected, bool compares_inode) {
  if (!expected || expected->type != status.type || status.type == FileType::kDirectory) {
    return expected && expected->type == status.type;
  }
  if (status.type == FileType::kSymlink) {
    return parent.ReadSymlink(name).map([&](const std::string& target) {
      return ComputeSha256(AsBytes(target)) == expected->digest;
    });
  }
  if (expected->change_time == kAnyWriteTime && compares_inode && expected->inode != 0) {
    return expected->inode == status.inode;
  }
  return expected->size == status.size && expected->modification_time == status.modification_time &&
         (!compares_inode || expected->inode == 0 || expected->inode == status.inode);
}

Result<bool> MatchContent(FileSystem& file_system, const Directory& parent, const std::string& name,
                          const FileStatus& status, const std::optional<Snapshot>& expected) {
  if (!expected || !expected->digest || expected->type != FileType::kFile ||
      status.type != FileType::kFile || expected->size != status.size) {
    return MatchStamp(parent, name, status, expected, /*compares_inode=*/false);
  }
  Result<FilePointer> file = parent.OpenFile(name, OpenMode::kReadOwn);
  if (HasFileError(file, FileError::kNoPermission)) {
    return false;
  }
  RETURN_IF_ERROR(file);
  TransferCache disabled_cache("");
  ASSIGN_OR_RETURN(ChunkReader reader, ChunkReader::Open(file_system, *file, disabled_cache));
  return reader.VisitSegments([](uint64_t, const Segment&) { return Result<>(); })
      .map([&](const Sha256Digest& digest) { return digest == expected->digest; });
}

Result<EntryOrigin> FindEntryOrigin(FileSystem& file_system, const Directory& stage,
                                    const std::string& stage_name, const Directory& parent,
                                    const std::string& name, const Snapshot& expected,
                                    bool has_new_inode) {
  ASSIGN_OR_RETURN(const FileStatus status, stage.GetChildStatus(stage_name));
  // Without a digest, only the inode number tells apart two files of one size and time.
  const bool is_comparable =
      expected.digest || status.type == FileType::kDirectory || !has_new_inode;
  ASSIGN_OR_RETURN(
      const bool is_old,
      is_comparable ? MatchContent(file_system, stage, stage_name, status, expected) : false);
  if (is_old || has_new_inode) {
    return is_old ? EntryOrigin::kOld : EntryOrigin::kNew;
  }
  ASSIGN_OR_RETURN(const auto current, AllowMissing(parent.GetChildStatus(name)));
  ASSIGN_OR_RETURN(const bool is_unchanged,
                   current ? MatchContent(file_system, parent, name, *current, expected) : false);
  return is_unchanged ? EntryOrigin::kNew : EntryOrigin::kUnknown;
}

}  // namespace vantage::transfer
