#pragma once

#include <optional>
#include <string>

#include "transfer/chunk_reader.h"
#include "transfer/database.h"
#include "transfer/delta.h"
#include "transfer/destination.h"

namespace vantage::transfer {

// Finds the chunks that the destination's files already hold, in constant memory. Files are indexed
// on demand, so that a transfer never waits for the whole destination to be hashed. Any failure
// only makes a chunk count as absent.
class ChunkIndex {
 public:
  // Receiving a smaller file costs less than searching for it.
  static constexpr uint64_t kMinIndexedFileSize = 2048;

  ChunkIndex(const Destination& destination, TransferCache& cache);

  // Selects the basis: the old file at the path of the file that is being received, if it exists.
  void SelectBasis(const std::string& path);
  // Indexes and returns the next segment of the basis, or nothing at its end.
  std::optional<Segment> IndexBasisSegment();
  // Indexes the data that is likely to contain `segment`, which starts at `offset` in a file of
  // `file_size` bytes.
  void IndexCandidates(const Segment& segment, uint64_t offset, uint64_t file_size);

  std::optional<FileRange> FindChunk(const Chunk& chunk);
  // Returns the old data that the chunks in `need` probably replace. Call it for each segment of
  // the file in order, with the arguments of IndexCandidates().
  std::vector<FileRange> FindReplacedRanges(const Segment& segment, uint64_t offset,
                                            uint64_t file_size, const Need& need);
  // A DeltaBasis::Reader.
  ByteView ReadRange(const FileRange& range);

 private:
  // The old data for an offset of the new file is `shift` bytes further in the file at `path`.
  struct Alignment {
    std::string path;
    int64_t shift = 0;
  };

  std::optional<Segment> IndexSegment(const std::string& path, ChunkReader& reader);
  uint64_t GetMissingSize(const Segment& segment);
  void IndexFilesOfSimilarSize(const Segment& segment, uint64_t offset, uint64_t file_size);
  void ListFiles();
  // Removes and returns the unindexed file whose size is nearest to `size`, within `tolerance`.
  std::optional<std::string> TakeNearestFile(uint64_t size, uint64_t tolerance);

  const Destination& destination_;
  TransferCache& cache_;
  Database database_;
  // Limits the current file's search after its first segment, or once a chunk has been found.
  uint64_t remaining_candidate_count_ = 0;
  bool has_listed_files_ = false;
  std::string basis_path_;
  std::optional<ChunkReader> basis_;
  // That of the last chunk found.
  std::optional<Alignment> alignment_;
  // The file that ReadRange() used last.
  std::string open_path_;
  Descriptor open_file_;
  Bytes buffer_;
};

}  // namespace vantage::transfer
