#include "transfer/duplicate_source.h"

#include "transfer/chunk_reader.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// Compression removes smaller duplicates at less cost.
constexpr size_t kMinChunkSizeToCopy = 1024;
// About 400 bytes each for small files.
constexpr size_t kMaxRequestCount = 250'000;

}  // namespace

Result<uint64_t> DuplicateSource::AddChunks(const LocatedSegment& located) {
  uint64_t duplicate_mask = 0;
  const auto add_chunk = [&](size_t index, uint64_t offset, const Chunk& chunk) {
    if (chunk.size >= kMinChunkSizeToCopy &&
        database_.RunStatement("INSERT OR IGNORE INTO chunks VALUES(?, ?, ?)",
                               ByteReader(chunk.digest).ReadU64(), located.path, offset) == 0) {
      duplicate_mask |= uint64_t{1} << index;
    }
    return database_.GetStatus();
  };
  return VisitChunks(located, UINT64_MAX, add_chunk).map([&] { return duplicate_mask; });
}

Result<> DuplicateSource::AddStagedSegment(const LocatedSegment& located) {
  return AddChunks(located).map([](uint64_t) {});
}

Result<> DuplicateSource::FetchChunks(ChunkRequest& request) {
  ASSIGN_OR_RETURN(uint64_t duplicate_mask, AddChunks(request.located));
  duplicate_mask &= request.chunk_mask;
  if (duplicate_mask != 0 && requests_.size() < kMaxRequestCount) {
    request.chunk_mask &= ~duplicate_mask;
    requests_.push_back({request.file, request.located, duplicate_mask});
  }
  return {};
}

Result<> DuplicateSource::CopyChunks() {
  Bytes content;
  for (ChunkRequest& request : std::exchange(requests_, {})) {
    RETURN_IF_ERROR(request.SupplyChunks([&](uint64_t offset, const Chunk& chunk) -> Result<bool> {
      Database::Cursor row = database_.RunQuery("SELECT path, position FROM chunks WHERE key = ?",
                                                ByteReader(chunk.digest).ReadU64());
      content.resize(chunk.size);
      const auto read = [&](const FilePointer& file) {
        return ReadExactly(*file, row.GetInteger(1), content);
      };
      return row.ReadRow() && transaction_.ReadStagedFile(row.GetText(0)).and_then(read)
                 ? request.file->WriteChunk(offset, chunk, content)
                 : false;
    }));
    request.file->Close();
  }
  return {};
}

}  // namespace vantage::transfer
