#pragma once

#include <optional>
#include <string>

#include "transfer/chunk_reader.h"
#include "transfer/chunk_source.h"
#include "transfer/delta.h"

namespace vantage::transfer {

// Hashes the files of the destination as they are on the disk during one command.
class DestinationHasher {
 public:
  DestinationHasher(FileSystem& file_system, TransferCache& cache)
      : file_system_(file_system), cache_(cache) {}

  // Lets the attempts of one transaction share their cached hashes.
  void SetCommandId(std::string command_id) { command_id_ = std::move(command_id); }

  // May run on any thread.
  Result<ChunkReader> OpenReader(const Directory& root, const std::string& path,
                                 OpenMode mode) const;
  Result<Sha256Digest> HashFile(const Directory& root, const std::string& path,
                                const ChunkReader::Visitor& visit);
  // `status` must be reliable.
  void AddDigest(const FileStatus& status, const Sha256Digest& digest);
  // Returns the digest that this command has found for a file with `status`.
  std::optional<Sha256Digest> FindDigest(const FileStatus& status);

 private:
  FileSystem& file_system_;
  TransferCache& cache_;
  std::string command_id_ = fmt::format("{:x}", file_system_.DrawRandom());
  Database digests_ =
      Database::CreateTemporary("CREATE TABLE digests(inode INTEGER PRIMARY KEY, stamp, digest)");
};

// Finds chunks in the destination's files, in constant memory. It knows the files that the
// transaction has hashed, and hashes others only if one may have been renamed. A failure to read
// only makes a chunk count as absent.
class OldFileSource final : public ChunkSource {
 public:
  // `options` must outlive this object. `target_path` is that of the transaction.
  OldFileSource(const TransactionOptions& options, const std::string& target_path,
                DestinationHasher& hasher);

  // Hashes the old files at the paths that `visit_entries` lists on several threads, so that the
  // transaction need not wait for each one. Fails only if a callback does.
  Result<> IndexOldFiles(const std::function<Result<>(const Manifest::Visitor&)>& visit_entries,
                         const ChunkReader::Visitor& visit);
  // The same for all old files, until `visit` fails. It also gets an empty segment for each file.
  void IndexAllFiles(const ChunkReader::Visitor& visit);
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

  void AddSegment(const std::string& path, uint64_t offset, const Segment& segment);
  void AddFile(const std::string& path, uint64_t size, const Sha256Digest& digest);
  // Otherwise the transaction would hash each indexed file again.
  bool HasReliableStamps() const { return root_ && root_->GetVolumeTraits().is_native; }
  bool IsUsefulFor(const Entry& file) const;
  std::optional<FileRange> FindChunk(const Chunk& chunk);
  bool IsMostlyMissing(const Segment& segment);
  // `segment` is the first one of `file` that has a missing chunk.
  void BeginFile(const Entry& file, const Segment& segment);
  // Visits the regular files below `path` that are not excluded. Only `visit` can fail.
  Result<> VisitFiles(const Directory& directory, const std::string& path, size_t depth,
                      const Manifest::Visitor& visit) const;
  // Indexes the unindexed file whose size is nearest to `size`. Returns false if none is within
  // `tolerance`.
  bool IndexNearestFile(uint64_t size, uint64_t tolerance);

  const TransactionOptions& options_;
  DestinationHasher& hasher_;
  // Empty for a tree.
  const std::string lone_file_name_;
  // Null if it does not exist, or is a placeholder.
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
