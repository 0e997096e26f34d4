#include "transfer/chunk_source.h"

#include <xxhash.h>

#include "base/text.h"
#include "transfer/chunk_reader.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Writeback starts after this many bytes, so that the final sync has little left to write.
constexpr uint64_t kWritebackSize = uint64_t{4} << 20;

// A chunk's SHA-256 digest is checked before it is written. Reading it back has to detect only
// accidental damage, which XXH3 does ten times as fast.
uint64_t ComputeChunkChecksum(uint64_t offset, ByteView content) {
  return XXH3_64bits_withSeed(content.data(), content.size(), offset);
}

}  // namespace

Result<> IncomingFile::Begin() {
  if (entry_.size != 0 && !context_.transaction.MayHavePartialData(entry_)) {
    return {};
  }
  RETURN_IF_ERROR(Open());
  ASSIGN_OR_RETURN(const FileStatus status, file_->GetStatus());
  if (status.size != 0) {
    // An earlier attempt's writes may have failed unnoticed, and still be in the page cache.
    const bool is_reliable =
        context_.transaction.IsPartialDataMonitored() || file_->FlushWrites(/*evicts_cache=*/true);
    partial_size_ = is_reliable ? std::min(status.size, entry_.size) : 0;
    rewrites_kept_chunks_ = !file_->GetVolumeTraits().is_native;
    RETURN_IF_ERROR(partial_size_ == status.size ? Result<>() : file_->Truncate(partial_size_));
  }
  return entry_.size == 0 ? Finish() : Result<>();
}

Result<bool> IncomingFile::WriteChunk(uint64_t offset, const Chunk& chunk, ByteView content) {
  if (Chunk::FromContent(content) != chunk) {
    return false;
  }
  RETURN_IF_ERROR(has_failed_ ? Result<>() : AddChunk(offset, content, /*needs_write=*/true));
  return true;
}

Result<bool> IncomingFile::KeepPartialChunk(uint64_t offset, const Chunk& chunk) {
  if (offset + chunk.size > partial_size_ || has_failed_) {
    return false;
  }
  RETURN_IF_ERROR(Open());
  Bytes content(chunk.size);
  if (!ReadExactly(*file_, offset, content) || Chunk::FromContent(content) != chunk) {
    return false;
  }
  RETURN_IF_ERROR(AddChunk(offset, content, rewrites_kept_chunks_));
  return true;
}

// Finish() notices if `old_file` has changed since its chunks were verified.
Result<bool> IncomingFile::CloneFrom(const File& old_file) {
  return Open().map([&] { return is_clone_ = file_->CloneFrom(old_file); });
}

Result<> IncomingFile::Fail(std::string_view message) {
  if (std::exchange(has_failed_, true)) {
    return {};
  }
  // Later files may need its space.
  static_cast<void>(Open().and_then([this] { return file_->Truncate(0); }));
  Close();
  return context_.manifest.PutEntry({.path = entry_.path,
                                     .type = EntryType::kUnavailable,
                                     .text = std::string(message.substr(0, kMaxPathSize))});
}

Result<> IncomingFile::Open() {
  if (!file_) {
    ASSIGN_OR_RETURN(file_, context_.transaction.OpenStagedFile(entry_));
  }
  return {};
}

Result<> IncomingFile::AddChunk(uint64_t offset, ByteView content, bool needs_write) {
  RETURN_IF_ERROR(Open());
  if (needs_write) {
    RETURN_IF_ERROR(RunWithSpace([&] { return file_->Write(offset, content); }));
    size_since_writeback_ += content.size();
  }
  if (size_since_writeback_ >= kWritebackSize) {
    size_since_writeback_ = 0;
    file_->StartWriteback();
  }
  checksum_ += ComputeChunkChecksum(offset, content);
  context_.progress.finished_byte_count += content.size();
  missing_size_ -= content.size();
  return missing_size_ == 0 ? Finish() : Result<>();
}

// The transaction records the file's status first, so it notices a write to bytes that were already
// read back.
Result<> IncomingFile::Finish() {
  const FilePointer file = std::move(file_);
  RETURN_IF_ERROR(
      RunWithSpace([&] { return context_.transaction.FinishStagedFile(entry_, *file); }));
  const auto buffer =
      std::make_unique_for_overwrite<uint8_t[]>(std::min<uint64_t>(entry_.size, kMaxChunkSize));
  uint64_t checksum = 0;
  const auto read_chunk = [&](size_t, uint64_t offset, const Chunk& chunk) {
    return file->Read(offset, {buffer.get(), chunk.size}).map([&](size_t size) {
      checksum += ComputeChunkChecksum(offset, {buffer.get(), size});
    });
  };
  RETURN_IF_ERROR(context_.segments.VisitSegments(entry_, [&](const LocatedSegment& located) {
    return VisitChunks(located, UINT64_MAX, read_chunk);
  }));
  ASSIGN_OR_RETURN(const FileStatus status, file->GetStatus());
  if (checksum != checksum_ || status.size != entry_.size) {
    return MakeError(ErrorCode::kIo, "the partial copy of {} changed during the transfer",
                     QuoteText(GetDisplayPath()));
  }
  return {};
}

Result<> IncomingFile::RunWithSpace(const std::function<Result<>()>& operation) const {
  Result<> status = operation();
  while (HasFileError(status, FileError::kNoSpace) && context_.transaction.FreeSpace()) {
    status = operation();
  }
  return status;
}

Result<> ChunkRequest::SupplyChunks(
    const std::function<Result<bool>(uint64_t offset, const Chunk& chunk)>& supply) {
  return VisitChunks(located, chunk_mask, [&](size_t index, uint64_t offset, const Chunk& chunk) {
    return supply(offset, chunk).map([&](bool is_supplied) {
      chunk_mask &= ~(uint64_t{is_supplied} << index);
    });
  });
}

}  // namespace vantage::transfer
