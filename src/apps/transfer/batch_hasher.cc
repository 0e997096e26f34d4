#include "transfer/batch_hasher.h"

#include "file_system/activity.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// One task hashes files up to these totals. A larger file has tasks of its own.
constexpr size_t kMaxBatchFileCount = 256;
constexpr uint64_t kMaxBatchSize = uint64_t{8} << 20;

}  // namespace

Result<> BatchHasher::AddFile(const Entry& file) {
  if (file.size > kMaxBatchSize) {
    HashedFile hashed{file};
    Result<> status;
    hashed.digest = HashFile(hashed, [&](uint64_t offset, const Segment& segment) {
      return status = callbacks_.add_segment(file, offset, segment);
    });
    return status.and_then([&] { return callbacks_.finish_file(hashed); });
  }
  batch_.push_back({{file}});
  batch_size_ += file.size;
  return batch_.size() < kMaxBatchFileCount && batch_size_ < kMaxBatchSize
             ? Result<>()
             : tasks_.AddTask(TakeBatch());
}

std::function<BatchHasher::Batch()> BatchHasher::TakeBatch() {
  batch_size_ = 0;
  return [this, batch = std::exchange(batch_, {})]() mutable {
    for (BatchItem& item : batch) {
      item.file.digest = HashFile(item.file, [&](uint64_t, const Segment& segment) {
        item.segments.push_back(segment);
        return Result<>();
      });
    }
    return std::move(batch);
  };
}

Result<Sha256Digest> BatchHasher::HashFile(HashedFile& file,
                                           const ChunkReader::Visitor& visit) const {
  ASSIGN_OR_RETURN(ChunkReader reader, callbacks_.open_reader(file.entry));
  if (reader.GetStatus().size != file.entry.size) {
    return MakeChangedFileError(reader.GetDisplayPath());
  }
  if (reader.IsStatusReliable()) {
    file.reliable_status = reader.GetStatus();
  }
  return reader.VisitSegments([&](uint64_t offset, const Segment& segment) {
    if (!IsSmallFile(file.entry.size)) {
      file.node.AddSegment(segment);
    }
    return visit(offset, segment);
  });
}

Result<> BatchHasher::FinishBatch(Batch batch) const {
  ReportActivity();
  for (auto& [file, segments] : batch) {
    for (uint64_t offset = 0; const Segment& segment : segments) {
      RETURN_IF_ERROR(callbacks_.add_segment(file.entry, offset, segment));
      offset += segment.GetSize();
    }
    RETURN_IF_ERROR(callbacks_.finish_file(file));
  }
  return {};
}

}  // namespace vantage::transfer
