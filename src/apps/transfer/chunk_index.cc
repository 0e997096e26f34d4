#include "transfer/chunk_index.h"

#include <fcntl.h>
#include <unistd.h>

#include <map>

#include "base/range_set.h"
#include "transfer/tree_walker.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// The bytes hashed in search of each missing byte. At 1 GB/s, the search takes less time than
// receiving that byte at 250 Mbit/s. No file is searched twice.
constexpr uint64_t kSearchFactor = 32;

uint64_t GetChunkKey(const Chunk& chunk) { return ByteReader(chunk.digest).ReadU64(); }

}  // namespace

ChunkIndex::ChunkIndex(const Destination& destination, TransferCache& cache)
    : destination_(destination), cache_(cache), database_(Database::CreateTemporary(R"(
          CREATE TABLE chunks(key INTEGER PRIMARY KEY, path, position);
          CREATE TABLE unindexed_files(size, path, PRIMARY KEY(size, path)) WITHOUT ROWID)")) {}

void ChunkIndex::SelectBasis(const std::string& path) {
  basis_path_ = path;
  basis_.reset();
  alignment_.reset();
  remaining_candidate_count_ = kSearchFactor;
  if (Result<ChunkReader> reader = ChunkReader::Open(destination_.GetDirectory(), path, &cache_)) {
    basis_ = std::move(*reader);
    basis_->RequireFreshHashes(destination_.GetOptions().command_id);
    alignment_ = {path, 0};
  }
}

std::optional<Segment> ChunkIndex::IndexBasisSegment() {
  return basis_ ? IndexSegment(basis_path_, *basis_) : std::nullopt;
}

void ChunkIndex::IndexCandidates(const Segment& segment, uint64_t offset, uint64_t file_size) {
  const auto index_basis_until = [this](uint64_t end_offset) {
    while (basis_->GetOffset() < end_offset && IndexBasisSegment()) {
    }
  };
  if (basis_) {
    index_basis_until(offset + segment.GetSize());
    index_basis_until(basis_->GetOffset() + kSearchFactor * GetMissingSize(segment));
  }
  if ((offset == 0 || !basis_) && destination_.IsTree()) {
    IndexFilesOfSimilarSize(segment, offset, file_size);
  }
}

std::optional<FileRange> ChunkIndex::FindChunk(const Chunk& chunk) {
  Database::Cursor row =
      database_.RunQuery("SELECT path, position FROM chunks WHERE key = ?", GetChunkKey(chunk));
  if (!row.ReadRow()) {
    return std::nullopt;
  }
  return FileRange{row.GetText(0), static_cast<uint64_t>(row.GetInteger(1)), chunk.size};
}

// A run of needed chunks is aligned once with the chunk found before it and once with the chunk
// found after it. The start and the end of the basis stand in where there is no such chunk.
std::vector<FileRange> ChunkIndex::FindReplacedRanges(const Segment& segment, uint64_t offset,
                                                      uint64_t file_size, const Need& need) {
  std::map<std::string, RangeSet> ranges_by_path;
  uint64_t run_size = 0;
  const auto add_aligned_run = [&](const std::optional<Alignment>& alignment) {
    // In an incomplete tree, another file may be replaced before the delta arrives.
    if (alignment &&
        (alignment->path == basis_path_ || destination_.GetStaging().IsDestinationIntact())) {
      const int64_t end_offset = offset + alignment->shift;
      if (run_size != 0 && end_offset > 0) {
        ranges_by_path[alignment->path].Insert(
            end_offset - std::min<uint64_t>(end_offset, run_size), end_offset);
      }
    }
  };
  for (size_t index = 0; const Chunk& chunk : segment.chunks) {
    if (need.HasChunk(index++)) {
      run_size += chunk.size;
    } else {
      add_aligned_run(alignment_);
      if (const std::optional<FileRange> found = FindChunk(chunk)) {
        alignment_ = {found->path, static_cast<int64_t>(found->offset - offset)};
      }
      add_aligned_run(alignment_);
      run_size = 0;
    }
    offset += chunk.size;
  }
  add_aligned_run(alignment_);
  if (basis_) {
    add_aligned_run(
        Alignment{basis_path_, static_cast<int64_t>(basis_->GetStamp().size - file_size)});
  }
  std::vector<FileRange> ranges;
  for (const auto& [path, file_ranges] : ranges_by_path) {
    for (const auto& [start_offset, end_offset] : file_ranges) {
      ranges.push_back({path, start_offset, end_offset - start_offset});
    }
  }
  return ranges;
}

ByteView ChunkIndex::ReadRange(const FileRange& range) {
  if (range.path != open_path_) {
    open_path_ = range.path;
    open_file_ = destination_.GetDirectory().OpenFile(open_path_, O_RDONLY).value_or(Descriptor());
  }
  buffer_.resize(std::max<size_t>(buffer_.size(), range.size));
  const ssize_t read_size = pread(open_file_.Get(), buffer_.data(), range.size, range.offset);
  return ByteView(buffer_).first(std::max<ssize_t>(read_size, 0));
}

std::optional<Segment> ChunkIndex::IndexSegment(const std::string& path, ChunkReader& reader) {
  if (reader.IsFinished()) {
    return std::nullopt;
  }
  uint64_t offset = reader.GetOffset();
  Result<Segment> segment = reader.ReadSegment();
  if (!segment) {
    return std::nullopt;
  }
  for (const Chunk& chunk : segment->chunks) {
    database_.RunStatement("REPLACE INTO chunks VALUES(?, ?, ?)", GetChunkKey(chunk), path, offset);
    offset += chunk.size;
  }
  return std::move(*segment);
}

uint64_t ChunkIndex::GetMissingSize(const Segment& segment) {
  uint64_t size = 0;
  for (const Chunk& chunk : segment.chunks) {
    size += FindChunk(chunk) ? 0 : chunk.size;
  }
  return size;
}

// A renamed file has the size of its old copy, or a similar one if it was also edited.
void ChunkIndex::IndexFilesOfSimilarSize(const Segment& segment, uint64_t offset,
                                         uint64_t file_size) {
  // An edited file of one chunk shares no chunk with its old copy.
  uint64_t remaining_inexact_count =
      basis_ || offset != 0 || segment.chunks.size() == 1 ? 0 : kSearchFactor;
  // Unrelated files can share some chunks, such as headers and padding.
  const auto is_mostly_missing = [&] { return GetMissingSize(segment) > segment.GetSize() / 2; };
  while (basis_ ? is_mostly_missing() : GetMissingSize(segment) != 0) {
    const bool has_match = offset != 0 || GetMissingSize(segment) != segment.GetSize();
    if (has_match && remaining_candidate_count_ == 0) {
      return;
    }
    remaining_candidate_count_ -= has_match ? 1 : 0;
    if (!std::exchange(has_listed_files_, true)) {
      ListFiles();
    }
    std::optional<std::string> path = TakeNearestFile(file_size, /*tolerance=*/0);
    if (!path && remaining_inexact_count != 0 && is_mostly_missing()) {
      --remaining_inexact_count;
      path = TakeNearestFile(file_size, /*tolerance=*/file_size / 2);
    }
    if (!path) {
      return;
    }
    if (*path != basis_path_) {
      Result<ChunkReader> reader = ChunkReader::Open(destination_.GetDirectory(), *path, &cache_);
      while (reader && IndexSegment(*path, *reader)) {
      }
    }
  }
}

void ChunkIndex::ListFiles() {
  TreeWalker walker(destination_.GetDirectory(), destination_.GetExcludes());
  const auto add_entry = [&](const TreeEntry& item) {
    if (item.IsStaging()) {
      walker.SkipChildren(item);
    } else if (item.entry.size >= kMinIndexedFileSize) {
      database_.RunStatement("REPLACE INTO unindexed_files VALUES(?, ?)", item.entry.size,
                             item.path);
    }
  };
  while (!walker.IsFinished() && walker.ReadEntry().map(add_entry)) {
  }
}

std::optional<std::string> ChunkIndex::TakeNearestFile(uint64_t size, uint64_t tolerance) {
  Database::Cursor row = database_.RunQuery(R"(
      SELECT size, path FROM (
        SELECT * FROM (SELECT * FROM unindexed_files WHERE size >= ?1 ORDER BY size LIMIT 1)
        UNION ALL
        SELECT * FROM (SELECT * FROM unindexed_files WHERE size < ?1 ORDER BY size DESC LIMIT 1))
      WHERE abs(size - ?1) <= ?2 ORDER BY abs(size - ?1) LIMIT 1)",
                                            size, tolerance);
  if (!row.ReadRow()) {
    return std::nullopt;
  }
  std::string path = row.GetText(1);
  database_.RunStatement("DELETE FROM unindexed_files WHERE size = ? AND path = ?",
                         row.GetInteger(0), path);
  return path;
}

}  // namespace vantage::transfer
