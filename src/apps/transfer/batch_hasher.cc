#include "transfer/batch_hasher.h"

#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// One task hashes files until it has reached one of these totals.
constexpr size_t kMaxBatchFileCount = 256;
constexpr uint64_t kMaxBatchSize = uint64_t{8} << 20;

}  // namespace

Result<> BatchHasher::AddFile(const Entry& file) {
  batch_.push_back({file});
  batch_size_ += file.size;
  return batch_.size() < kMaxBatchFileCount && batch_size_ < kMaxBatchSize
             ? Result<>()
             : tasks_.AddTask(TakeBatch());
}

std::function<BatchHasher::Batch()> BatchHasher::TakeBatch() {
  batch_size_ = 0;
  return [this, batch = std::exchange(batch_, {})]() mutable {
    for (auto file = batch.begin(); file != batch.end() && !is_stopping_; ++file) {
      file->digest = HashFile(*file);
    }
    return std::move(batch);
  };
}

Result<Sha256Digest> BatchHasher::HashFile(HashedFile& file) {
  ASSIGN_OR_RETURN(ChunkReader reader, callbacks_.open_reader(file.entry));
  if (reader.GetStatus().size != file.entry.size) {
    return MakeChangedFileError(reader.GetDisplayPath());
  }
  if (reader.IsStatusReliable()) {
    file.reliable_status = reader.GetStatus();
  }
  return reader.VisitSegments([&](uint64_t offset, const Segment& segment) -> Result<> {
    std::unique_lock lock(segments_mutex_);
    segments_.push_back({segment, file.entry.path, offset});
    lock.unlock();
    RETURN_IF_ERROR(std::this_thread::get_id() == caller_id_ ? DeliverSegments() : Result<>());
    return is_stopping_ ? MakeError(ErrorCode::kReset, "hashing has stopped") : Result<>();
  });
}

Result<> BatchHasher::DeliverSegments() {
  std::unique_lock lock(segments_mutex_);
  const std::vector<LocatedSegment> segments = std::exchange(segments_, {});
  lock.unlock();
  for (auto located = segments.begin(); status_ && located != segments.end(); ++located) {
    status_ = callbacks_.add_segment(*located);
    is_stopping_ = !status_;
  }
  return status_;
}

Result<> BatchHasher::FinishBatch(Batch batch) {
  RETURN_IF_ERROR(DeliverSegments());
  for (HashedFile& file : batch) {
    RETURN_IF_ERROR(callbacks_.finish_file(file));
  }
  return {};
}

}  // namespace vantage::transfer
