#include "transfer/reuse_source.h"

#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr uint64_t kBatchSize = uint64_t{2} << 20;
// Each item of each running batch holds a descriptor.
constexpr size_t kMaxBatchItemCount = 16;

TransactionOptions MakeTreeOptions(TransactionOptions options, DirectoryPointer root) {
  options.base = std::move(root);
  options.is_tree = true;
  return options;
}

}  // namespace

ReuseSource::ReuseSource(const TransactionOptions& options, DirectoryPointer root,
                         DestinationHasher& hasher, std::function<Result<>(ChunkRequest&)> pass_on)
    : tree_options_(MakeTreeOptions(options, std::move(root))),
      old_files_(tree_options_, "", hasher),
      pass_on_(std::move(pass_on)) {}

Result<> ReuseSource::FetchChunks(ChunkRequest& request) {
  batch_.push_back({request});
  batch_size_ += request.located.segment.GetSize();
  request.chunk_mask = 0;
  return batch_size_ >= kBatchSize || batch_.size() >= kMaxBatchItemCount
             ? tasks_.AddTask(TakeBatch())
             : Result<>();
}

std::function<ReuseSource::Batch()> ReuseSource::TakeBatch() {
  batch_size_ = 0;
  return [this, batch = std::make_shared<Batch>(std::exchange(batch_, {}))] {
    for (Item& item : *batch) {
      ReadMatchingChunks(item);
    }
    return std::move(*batch);
  };
}

void ReuseSource::ReadMatchingChunks(Item& item) const {
  const Entry& entry = item.request.file->GetEntry();
  const LocatedSegment& located = item.request.located;
  const Result<FilePointer> file = tree_options_.base->OpenFile(
      entry.path.empty() ? tree_options_.source_name : entry.path, OpenMode::kRead);
  const Result<FileStatus> status = file.and_then(&File::GetStatus);
  if (!status || status->type != FileType::kFile || status->size != entry.size) {
    return;
  }
  item.old_file = *file;
  item.content = std::make_unique_for_overwrite<uint8_t[]>(located.segment.GetSize());
  static_cast<void>(VisitChunks(
      located, item.request.chunk_mask, [&](size_t index, uint64_t offset, const Chunk& chunk) {
        const MutableByteView content(&item.content[offset - located.offset], chunk.size);
        return ReadExactly(**file, offset, content).map([&] {
          item.matching_mask |= uint64_t{Chunk::FromContent(content) == chunk} << index;
        });
      }));
}

Result<> ReuseSource::WriteBatch(Batch batch) {
  for (Item& item : batch) {
    ChunkRequest& request = item.request;
    IncomingFile& file = *request.file;
    if (may_clone_ && item.matching_mask != 0 && file.IsEmpty()) {
      ASSIGN_OR_RETURN(may_clone_, file.CloneFrom(*item.old_file));
    }
    const auto add_chunk = [&](size_t, uint64_t offset, const Chunk& chunk) {
      return file.AddReusedChunk(offset,
                                 {&item.content[offset - request.located.offset], chunk.size});
    };
    RETURN_IF_ERROR(VisitChunks(request.located, item.matching_mask, add_chunk));
    request.chunk_mask &= ~item.matching_mask;
    RETURN_IF_ERROR(old_files_.FetchChunks(request).and_then([&] { return pass_on_(request); }));
    file.Close();
  }
  return {};
}

}  // namespace vantage::transfer
