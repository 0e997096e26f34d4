#pragma once

#include <memory>

#include "transfer/progress.h"
#include "transfer/segment_store.h"
#include "transfer/transaction.h"

namespace vantage::transfer {

// A file of the manifest, while its staged copy is written in any order.
class IncomingFile {
 public:
  struct Context {
    Transaction& transaction;
    Manifest& manifest;
    const SegmentStore& segments;
    Progress& progress;
    // Names the destination in errors.
    std::string display_path;
  };

  IncomingFile(const Context& context, Entry entry)
      : context_(context), entry_(std::move(entry)), missing_size_(entry_.size) {}

  const Entry& GetEntry() const { return entry_; }
  std::string GetDisplayPath() const { return JoinPath(context_.display_path, entry_.path); }

  // Finds the partial data. An empty file is then complete.
  Result<> Begin();
  // These two return false, and have no effect, unless the data has the digest of `chunk`. The last
  // missing chunk completes the file.
  Result<bool> WriteChunk(uint64_t offset, const Chunk& chunk, ByteView content);
  Result<bool> KeepPartialChunk(uint64_t offset, const Chunk& chunk);
  // True until the staged copy has any data.
  bool IsEmpty() const { return partial_size_ == 0 && missing_size_ == entry_.size; }
  // Requires IsEmpty(). Returns false if the file system cannot share the blocks of `old_file`.
  Result<bool> CloneFrom(const File& old_file);
  // `content` has been verified, and is at `offset` in the file that CloneFrom() got, if any.
  Result<> AddReusedChunk(uint64_t offset, ByteView content) {
    return has_failed_ ? Result<>() : AddChunk(offset, content, /*needs_write=*/!is_clone_);
  }
  // Omits the file from the transaction, and ignores its further chunks.
  Result<> Fail(std::string_view message);
  // A later call opens the staged copy again.
  void Close() { file_ = nullptr; }
  bool IsOpen() const { return file_ != nullptr; }

 private:
  Result<> Open();
  Result<> AddChunk(uint64_t offset, ByteView content, bool needs_write);
  Result<> Finish();
  // Repeats `operation` while the disk is full and the transaction can free some space.
  Result<> RunWithSpace(const std::function<Result<>()>& operation) const;

  const Context& context_;
  const Entry entry_;
  FilePointer file_;
  // What an interrupted transfer has left.
  uint64_t partial_size_ = 0;
  bool rewrites_kept_chunks_ = false;
  bool is_clone_ = false;
  bool has_failed_ = false;
  uint64_t missing_size_;
  uint64_t size_since_writeback_ = 0;
  // Of the verified chunks and their offsets.
  uint64_t checksum_ = 0;
};

// The chunks of one segment that no source has taken on yet.
struct ChunkRequest {
  std::shared_ptr<IncomingFile> file;
  LocatedSegment located;
  // Bit N stands for the chunk with index N.
  uint64_t chunk_mask = 0;

  // Calls `supply` for each requested chunk, and removes those for which it returns true.
  Result<> SupplyChunks(
      const std::function<Result<bool>(uint64_t offset, const Chunk& chunk)>& supply);
};

// A provider of chunks. It needs no trust, because IncomingFile verifies each one. The receiver
// offers the segments of each missing file, in order, to its sources from the cheapest to the last.
class ChunkSource {
 public:
  ChunkSource() = default;
  ChunkSource(const ChunkSource&) = delete;
  ChunkSource& operator=(const ChunkSource&) = delete;
  virtual ~ChunkSource() = default;

  // Removes the chunks from `request` that it has written, or will have written after Finish().
  virtual Result<> FetchChunks(ChunkRequest& request) = 0;
  virtual Result<> Finish() { return {}; }
};

}  // namespace vantage::transfer
