#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "transfer/chunk_reader.h"
#include "transfer/manifest.h"
#include "transfer/task_queue.h"

namespace vantage::transfer {

struct HashedFile {
  Entry entry;
  Result<Sha256Digest> digest;
  // Present if ChunkReader::IsStatusReliable().
  std::optional<FileStatus> reliable_status;
  // Empty for a small file.
  FileNode node;
};

// Hashes many files on several threads. An error of a file is in its HashedFile, and an error of
// the other callbacks is returned.
class BatchHasher {
 public:
  struct Callbacks {
    // May run on any thread. The others run on the caller's.
    std::function<Result<ChunkReader>(const Entry& file)> open_reader;
    std::function<Result<>(const Entry& file, uint64_t offset, const Segment& segment)> add_segment;
    std::function<Result<>(HashedFile& file)> finish_file;
  };

  explicit BatchHasher(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}

  // The file counts as changed unless it has the size of `file`.
  Result<> AddFile(const Entry& file);
  // Returns once every added file is finished.
  Result<> Flush() { return tasks_.Finish(TakeBatch()); }

 private:
  struct BatchItem {
    HashedFile file;
    std::vector<Segment> segments;
  };
  using Batch = std::vector<BatchItem>;

  std::function<Batch()> TakeBatch();
  Result<Sha256Digest> HashFile(HashedFile& file, const ChunkReader::Visitor& visit) const;
  Result<> FinishBatch(Batch batch) const;

  const Callbacks callbacks_;
  Batch batch_;
  uint64_t batch_size_ = 0;
  TaskQueue<Batch> tasks_{[this](Batch batch) { return FinishBatch(std::move(batch)); }};
};

}  // namespace vantage::transfer
