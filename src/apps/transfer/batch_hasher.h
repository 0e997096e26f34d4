#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "transfer/chunk_reader.h"
#include "transfer/segment_store.h"
#include "transfer/task_queue.h"

namespace vantage::transfer {

struct HashedFile {
  Entry entry;
  Result<Sha256Digest> digest;
  // Present if ChunkReader::IsStatusReliable().
  std::optional<FileStatus> reliable_status;
};

// Hashes many files on several threads. An error of a file is in its HashedFile, and an error of
// the other callbacks is returned.
class BatchHasher {
 public:
  struct Callbacks {
    // May run on any thread. The others run on the caller's.
    std::function<Result<ChunkReader>(const Entry& file)> open_reader;
    std::function<Result<>(const LocatedSegment& located)> add_segment;
    // Follows the segments of its file.
    std::function<Result<>(HashedFile& file)> finish_file;
  };

  explicit BatchHasher(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}
  BatchHasher(const BatchHasher&) = delete;
  BatchHasher& operator=(const BatchHasher&) = delete;
  ~BatchHasher() { is_stopping_ = true; }

  // The file counts as changed unless it has the size of `file`.
  Result<> AddFile(const Entry& file);
  // Returns once every added file is finished.
  Result<> Flush() { return tasks_.Finish(TakeBatch()); }

 private:
  using Batch = std::vector<HashedFile>;

  std::function<Batch()> TakeBatch();
  Result<Sha256Digest> HashFile(HashedFile& file);
  // Passes `segments_` to the callback. Its first error stops all tasks.
  Result<> DeliverSegments();
  Result<> FinishBatch(Batch batch);

  const Callbacks callbacks_;
  const std::thread::id caller_id_ = std::this_thread::get_id();
  Batch batch_;
  uint64_t batch_size_ = 0;
  Result<> status_;
  std::atomic<bool> is_stopping_ = false;
  std::mutex segments_mutex_;
  std::vector<LocatedSegment> segments_;
  TaskQueue<Batch> tasks_{[this](Batch batch) { return FinishBatch(std::move(batch)); },
                          [this] { static_cast<void>(DeliverSegments()); }};
};

}  // namespace vantage::transfer
