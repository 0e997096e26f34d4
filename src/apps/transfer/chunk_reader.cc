#include "transfer/chunk_reader.h"

#include <algorithm>

#include "base/text.h"
#include "base/units.h"
#include "transfer/result_macros.h"
#include "transfer/task_queue.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// The bytes that one task hashes.
constexpr size_t kBlockSize = 8 * kMaxChunkSize;
// About 256 MiB of a file.
constexpr size_t kPartSegmentCount = 64;
// Such hashes serve only a retry, and caching them takes a sync.
constexpr uint64_t kMinFreshCachedFileSize = uint64_t{2} << 20;
// An O_DIRECT write sets the change time when it starts, and only a lease shows that it has ended.
// Without one, the status counts from the first age, and the hashes are renewed at the second.
constexpr Duration kMinAgeWithoutLease = 60s;
constexpr Duration kFinalAgeWithoutLease = 1h;

// Consecutive chunks of a file, with their content.
struct Block {
  std::shared_ptr<uint8_t[]> content;
  std::vector<Chunk> chunks;

  std::vector<Chunk> HashChunks() const {
    std::vector<Chunk> hashed_chunks;
    for (const uint8_t* start = content.get(); const Chunk& chunk : chunks) {
      hashed_chunks.push_back(Chunk::FromContent({start, chunk.size}));
      start += chunk.size;
    }
    return hashed_chunks;
  }
};

// Reads at most `max_count` chunks at `offset`, and advances it.
Result<Block> ReadBlock(const File& file, uint64_t file_size, uint64_t& offset, size_t max_count) {
  const size_t size = std::min<uint64_t>(kBlockSize, file_size - offset);
  const bool is_last = offset + size == file_size;
  Block block{std::make_unique_for_overwrite<uint8_t[]>(size)};
  RETURN_IF_ERROR(ReadExactly(file, offset, {block.content.get(), size}));
  for (ByteView rest(block.content.get(), size);
       block.chunks.size() < max_count && rest.size() >= (is_last ? 1 : kMaxChunkSize);) {
    const size_t chunk_size = FindContentBoundary(rest);
    block.chunks.push_back({static_cast<uint32_t>(chunk_size)});
    rest = rest.subspan(chunk_size);
    offset += chunk_size;
  }
  return block;
}

}  // namespace

Result<ChunkReader> ChunkReader::Open(FileSystem& file_system, FilePointer file,
                                      TransferCache& cache) {
  ChunkReader reader;
  ASSIGN_OR_RETURN(reader.status_, file->GetStatus());
  if (reader.status_.type != FileType::kFile) {
    return MakeChangedFileError(file->GetDisplayPath());
  }
  const FileTime change_time = reader.status_.change_time;
  const auto age = file_system.GetTime().time_since_epoch() -
                   std::chrono::duration<double>(change_time.seconds) -
                   Duration(change_time.nanoseconds);
  const VolumeTraits traits = file->GetVolumeTraits();
  // Another machine may have written the file since its pages were cached.
  reader.bypasses_cached_pages_ = traits.is_remote;
  if (traits.is_native && age >= (change_time.nanoseconds == 0 ? 2s : kMinChangeAge)) {
    const WriterPresence writers = file->DetectWriters();
    reader.is_status_reliable_ =
        writers == WriterPresence::kAbsent ||
        (file->FlushWrites(/*evicts_cache=*/false) && writers == WriterPresence::kUnknown &&
         age >= kMinAgeWithoutLease);
    if (reader.is_status_reliable_ && reader.status_.size >= kMinCachedFileSize &&
        !file_system.GetBootId().empty()) {
      reader.cache_ = &cache;
      // Another disk, or this one after it has lost writes, can have the same device and stamps.
      reader.cache_scope_ =
          fmt::format("{} {} {}", file_system.GetBootId(), reader.status_.mount_id,
                      writers == WriterPresence::kAbsent || age >= kFinalAgeWithoutLease);
    }
  }
  reader.file_ = std::move(file);
  return reader;
}

void ChunkReader::RequireFreshHashes(std::string_view command_id) {
  bypasses_cached_pages_ = true;
  cache_scope_.append(" ").append(command_id);
  cache_ = status_.size >= kMinFreshCachedFileSize ? cache_ : nullptr;
}

Result<Sha256Digest> ChunkReader::VisitSegments(const Visitor& visit) {
  FileNode node;
  Sha256Digest last_chunk_digest = ComputeSha256(ByteView());
  for (uint64_t offset = 0; offset < status_.size;) {
    ASSIGN_OR_RETURN(const Bytes part, FindOrHashPart(offset));
    ByteReader reader(part);
    do {
      ASSIGN_OR_RETURN(const Segment segment, Segment::Decode(reader.ReadBlob()));
      RETURN_IF_ERROR(visit(offset, segment));
      node.AddSegment(segment);
      last_chunk_digest = segment.chunks.back().digest;
      offset += segment.GetSize();
    } while (!reader.IsEmpty());
  }
  // A file of /proc has more data than its size.
  if (std::array<uint8_t, 1> byte{};
      !is_status_reliable_ && file_->Read(status_.size, byte).value_or(0) != 0) {
    return MakeError(ErrorCode::kIo,
                     "{} changed during the transfer, or has data beyond its size={}",
                     QuoteText(file_->GetDisplayPath()), status_.size);
  }
  return IsSmallFile(status_.size) ? last_chunk_digest : node.ComputeDigest();
}

Sha256Digest ChunkReader::ComputeCacheKey(uint64_t part_offset) const {
  return ComputeSha256(
      AsBytes(fmt::format("part {} {} {}", cache_scope_, part_offset, EncodeStamp(status_))));
}

Result<Bytes> ChunkReader::FindOrHashPart(uint64_t part_offset) {
  if (cache_ == nullptr) {
    return HashPart(part_offset);
  }
  // A cached hash outlives the pages, so it must describe the disk.
  bool has_sync_failed = false;
  Result<Bytes> part = cache_->FindOrComputeValue(ComputeCacheKey(part_offset), [&] {
    const Result<> status = has_evicted_pages_ ? Result<>() : file_->Sync();
    has_sync_failed = !status;
    bypasses_cached_pages_ |= !has_sync_failed;
    return status.and_then([&] { return HashPart(part_offset); });
  });
  // A source stays readable on a file system that an error has made read-only.
  if (has_sync_failed && !bypasses_cached_pages_) {
    cache_ = nullptr;
    return HashPart(part_offset);
  }
  return part;
}

// Each boundary depends on the previous one, so only SHA-256 runs on other threads.
Result<Bytes> ChunkReader::HashPart(uint64_t offset) {
  if (bypasses_cached_pages_ && !std::exchange(has_evicted_pages_, true)) {
    RETURN_IF_ERROR(file_->FlushWrites(/*evicts_cache=*/true));
  }
  std::vector<Segment> segments;
  TaskQueue<std::vector<Chunk>> tasks([&](const std::vector<Chunk>& chunks) {
    for (const Chunk& chunk : chunks) {
      if (segments.empty() || segments.back().chunks.size() == kMaxSegmentChunkCount) {
        segments.emplace_back();
      }
      segments.back().chunks.push_back(chunk);
    }
    return Result<>();
  });
  for (size_t max_count = kPartSegmentCount * kMaxSegmentChunkCount; max_count != 0;) {
    ASSIGN_OR_RETURN(Block block, ReadBlock(*file_, status_.size, offset, max_count));
    max_count = offset == status_.size ? 0 : max_count - block.chunks.size();
    const auto hash_block = [block = std::move(block)] { return block.HashChunks(); };
    RETURN_IF_ERROR(max_count == 0 ? tasks.Finish(hash_block) : tasks.AddTask(hash_block));
  }
  ASSIGN_OR_RETURN(const FileStatus status, file_->GetStatus());
  if (EncodeStamp(status) != EncodeStamp(status_)) {
    return MakeChangedFileError(file_->GetDisplayPath());
  }
  Bytes part;
  for (const Segment& segment : segments) {
    ByteWriter(part).WriteBlob(segment.Encode());
  }
  return part;
}

std::string EncodeStamp(const FileStatus& status) {
  const std::array<uint64_t, 7> fields = {status.device,
                                          status.inode,
                                          status.size,
                                          static_cast<uint64_t>(status.modification_time.seconds),
                                          status.modification_time.nanoseconds,
                                          static_cast<uint64_t>(status.change_time.seconds),
                                          status.change_time.nanoseconds};
  return {reinterpret_cast<const char*>(fields.data()), sizeof(fields)};
}

Result<> ReadExactly(const File& file, uint64_t offset, MutableByteView buffer) {
  ASSIGN_OR_RETURN(const size_t size, file.Read(offset, buffer));
  return size == buffer.size() ? Result<>() : MakeChangedFileError(file.GetDisplayPath());
}

tl::unexpected<Error> MakeChangedFileError(std::string_view display_path) {
  return tl::unexpected(
      Error{.code = ErrorCode::kIo,
            .message = fmt::format("{} changed during the transfer", QuoteText(display_path)),
            .file_error = FileError::kNotFound});
}

}  // namespace vantage::transfer
