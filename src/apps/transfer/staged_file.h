#pragma once

#include <optional>
#include <string>
#include <vector>

#include "transfer/file_system.h"
#include "transfer/staging.h"

namespace vantage::transfer {

// A file that is assembled in a staging directory from verified chunks, in any order.
class StagedFile {
 public:
  // `path` is the file's final path in `root`. If `creation_directory` is not empty, the file is
  // created in that directory of `root` and then moved, so that it inherits its group and ACL.
  StagedFile(const Directory& root, const StagingDirectory& staging, const std::string& path,
             std::string creation_directory);

  const std::string& GetDisplayPath() const { return display_path_; }

  // Looks for the data that an earlier transfer left for this path.
  void FindPartialData();
  // Call it for each segment of the file in order, before storing that segment's chunks.
  void AddSegment(const Segment& segment);
  // Each chunk is stored once, by one of these two. Returns true if the partial data has `chunk`.
  bool KeepChunk(uint64_t offset, const Chunk& chunk);
  Result<> WriteChunk(uint64_t offset, ByteView content);
  // Releases the descriptor until the next call needs it.
  void CloseFile() { file_ = Descriptor(); }

  // Reads the file back, fails unless it consists of the stored chunks, and applies the attributes
  // of `entry`. Returns the resulting stamp. Does not sync.
  Result<FileStamp> Finish(const Entry& entry);
  Result<> Sync() const;
  // For a file that will not be finished.
  void DeleteData() const;

 private:
  Result<> OpenFile();
  void CreateWithInheritance(const std::string& staged_name) const;
  // Gives the partial data in `file` a new inode.
  Result<> ReplaceByCopy(Descriptor file, uint64_t size) const;

  const Directory& root_;
  const Directory& staging_;
  std::string staged_name_;
  std::string display_path_;
  std::string creation_directory_;
  Descriptor file_;
  bool exists_ = false;
  // A stacked file system may have another page cache below the one that can be evicted.
  bool rewrites_kept_chunks_ = false;
  uint64_t partial_size_ = 0;
  uint64_t size_since_writeback_ = 0;
  std::vector<uint32_t> chunk_sizes_;
  // The sum of the stored chunks' checksums.
  uint64_t checksum_ = 0;
};

}  // namespace vantage::transfer
