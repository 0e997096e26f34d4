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

}  // namespace vantage::transfer
