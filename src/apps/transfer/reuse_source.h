#pragma once

#include <functional>
#include <vector>

#include "transfer/old_file_source.h"
#include "transfer/task_queue.h"

namespace vantage::transfer {

// The tree of `get --reuse`. Most files of a new build equal those at the same paths of the old
// one, so it first reads each chunk at its own offset, on several threads, which needs no search
// for chunk boundaries. It passes the other chunks on in the order of their requests.
class ReuseSource final : public ChunkSource {
 public:
  // `options` are those of the transaction. `pass_on` gets every request, without the chunks of
  // this tree.
  ReuseSource(const TransactionOptions& options, DirectoryPointer root, DestinationHasher& hasher,
              std::function<Result<>(ChunkRequest&)> pass_on);

  OldFileSource& GetOldFiles() { return old_files_; }

  // Takes on all chunks.
  Result<> FetchChunks(ChunkRequest& request) override;
  Result<> Finish() override { return tasks_.Finish(TakeBatch()); }

 private:
  struct Item {
    ChunkRequest request;
    // Null unless the old file has the size of the new one.
    FilePointer old_file;
    // That of the segment, where `matching_mask` has a bit.
    std::unique_ptr<uint8_t[]> content;
    uint64_t matching_mask = 0;
  };
  using Batch = std::vector<Item>;

  std::function<Batch()> TakeBatch();
  // Runs on any thread.
  void ReadMatchingChunks(Item& item) const;
  Result<> WriteBatch(Batch batch);

  // Makes `old_files_` search the whole directory, also for a lone file.
  TransactionOptions tree_options_;
  OldFileSource old_files_;
  const std::function<Result<>(ChunkRequest&)> pass_on_;
  // False once the file system has refused.
  bool may_clone_ = true;
  Batch batch_;
  uint64_t batch_size_ = 0;
  TaskQueue<Batch> tasks_{[this](Batch batch) { return WriteBatch(std::move(batch)); }};
};

}  // namespace vantage::transfer
