#pragma once

#include <optional>
#include <string>

#include "transfer/chunk_reader.h"
#include "transfer/chunk_source.h"
#include "transfer/delta.h"

namespace vantage::transfer {

// Hashes a file of the destination as it is on the disk during one command.
struct DestinationHasher {
  FileSystem& file_system;
  TransferCache& cache;
  std::string command_id;

  Result<Sha256Digest> HashFile(const Directory& root, const std::string& path,
                                const ChunkReader::Visitor& visit) const;
};

// Finds chunks in the destination's files, in constant memory. It knows the files that the
// transaction has hashed, and hashes others only if one may have been renamed. A failure to read
// only makes a chunk count as absent.
class OldFileSource final : public ChunkSource {
 public:
  // `options` must outlive this object. `target_path` is that of the transaction.
  OldFileSource(const TransactionOptions& options, const std::string& target_path,
                const DestinationHasher& hasher);

  // Hashes the file at `path` in `root`, which is the destination tree or a lone file's parent.
  Result<Sha256Digest> IndexFile(const Directory& root, const std::string& path,
                                 const ChunkReader::Visitor& visit = nullptr);

  Result<> FetchChunks(ChunkRequest& request) override;

  // Returns the old data that the chunks of `request` probably replace. Call it after
  // FetchChunks().
  std::vector<FileRange> FindReplacedRanges(const ChunkRequest& request);
  // A DeltaBasis::Reader.
  ByteView ReadRange(const FileRange& range);

 private:
  // The old data for an offset of the new file is `shift` bytes further in the file at `path`.
  struct Alignment {
    std::string path;
    int64_t shift = 0;
  };

  bool IsUsefulFor(const Entry& file) const;
  std::optional<FileRange> FindChunk(const Chunk& chunk);
  bool IsMostlyMissing(const Segment& segment);
  // `segment` is the first one of `file` that has a missing chunk.
  void BeginFile(const Entry& file, const Segment& segment);
  void ListFiles(const Directory& directory, const std::string& path, size_t depth);
  // Indexes the unindexed file whose size is nearest to `size`. Returns false if none is within
  // `tolerance`.
  bool IndexNearestFile(uint64_t size, uint64_t tolerance);

  const TransactionOptions& options_;
  const DestinationHasher& hasher_;
  // Empty for a tree.
  const std::string lone_file_name_;
  // Null if it does not exist.
  const DirectoryPointer root_;
  Database database_;
  bool has_listed_files_ = false;
  // The file that is being received, and the size of the old file at its path.
  std::optional<std::string> current_path_;
  std::optional<uint64_t> old_size_;
  // That of the last chunk found.
  std::optional<Alignment> alignment_;
  // The file that ReadRange() used last.
  std::string open_path_;
  FilePointer open_file_;
  Bytes buffer_;
};

}  // namespace vantage::transfer
