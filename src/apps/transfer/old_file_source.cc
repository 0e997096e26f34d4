#include "transfer/old_file_source.h"

#include <map>

#include "base/range_set.h"
#include "transfer/batch_hasher.h"
#include "transfer/marker.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// Receiving a smaller file costs less than searching for it.
constexpr uint64_t kMinIndexedFileSize = 2048;
// The files hashed in search of one that was renamed and edited. At 1 GB/s, that takes less time
// than receiving it at 250 Mbit/s. No file is hashed twice.
constexpr int kMaxSimilarFileCount = 32;

uint64_t GetKey(const Sha256Digest& digest) { return ByteReader(digest).ReadU64(); }

DirectoryPointer OpenRoot(const TransactionOptions& options, const std::string& target_path) {
  const DirectoryPointer root =
      options.base->OpenDirectory(options.is_tree ? target_path : GetParentPath(target_path))
          .value_or(nullptr);
  return root && options.is_tree && root->ListChildren().map(IsPlaceholder) == true ? nullptr
                                                                                    : root;
}

}  // namespace

Result<ChunkReader> DestinationHasher::OpenReader(const Directory& root, const std::string& path,
                                                  OpenMode mode) const {
  ASSIGN_OR_RETURN(FilePointer file, root.OpenFile(path, mode));
  ASSIGN_OR_RETURN(ChunkReader reader, ChunkReader::Open(file_system_, std::move(file), cache_));
  reader.RequireFreshHashes(command_id_);
  return reader;
}

Result<Sha256Digest> DestinationHasher::HashFile(const Directory& root, const std::string& path,
                                                 const ChunkReader::Visitor& visit) {
  ASSIGN_OR_RETURN(ChunkReader reader, OpenReader(root, path, OpenMode::kReadOwn));
  ASSIGN_OR_RETURN(const Sha256Digest digest, reader.VisitSegments(visit));
  if (reader.IsStatusReliable()) {
    AddDigest(reader.GetStatus(), digest);
  }
  return digest;
}

void DestinationHasher::AddDigest(const FileStatus& status, const Sha256Digest& digest) {
  digests_.RunStatement("REPLACE INTO digests VALUES(?, ?, ?)", status.inode, EncodeStamp(status),
                        digest);
}

std::optional<Sha256Digest> DestinationHasher::FindDigest(const FileStatus& status) {
  Database::Cursor row =
      digests_.RunQuery("SELECT digest FROM digests WHERE inode = ? AND stamp = ?", status.inode,
                        EncodeStamp(status));
  if (!row.ReadRow()) {
    return std::nullopt;
  }
  return ByteReader(row.GetBlob(0)).ReadArray<sizeof(Sha256Digest)>();
}

OldFileSource::OldFileSource(const TransactionOptions& options, const std::string& target_path,
                             DestinationHasher& hasher)
    : options_(options),
      hasher_(hasher),
      lone_file_name_(options.is_tree ? "" : GetFileName(target_path)),
      root_(OpenRoot(options, target_path)),
      database_(Database::CreateTemporary(R"(
          CREATE TABLE chunks(key, path, position);
          CREATE TABLE indexed_files(path, size, key);
          CREATE TABLE unindexed_files(size, path, PRIMARY KEY(size, path)) WITHOUT ROWID)")) {}

Result<Sha256Digest> OldFileSource::IndexFile(const Directory& root, const std::string& path,
                                              const ChunkReader::Visitor& visit) {
  uint64_t size = 0;
  const auto add_segment = [&](uint64_t offset, const Segment& segment) {
    AddSegment(path, offset, segment);
    size += segment.GetSize();
    return visit ? visit(offset, segment) : Result<>();
  };
  ASSIGN_OR_RETURN(const Sha256Digest digest, hasher_.HashFile(root, path, add_segment));
  AddFile(path, size, digest);
  return digest;
}

Result<> OldFileSource::IndexOldFiles(
    const std::function<Result<>(const Manifest::Visitor&)>& visit_entries,
    const ChunkReader::Visitor& visit) {
  if (!HasReliableStamps()) {
    return visit_entries([](const Entry&) { return Result<>(); });
  }
  BatchHasher batches(
      {[this](const Entry& file) { return hasher_.OpenReader(*root_, file.path, OpenMode::kRead); },
       [&](const LocatedSegment& located) {
         AddSegment(located.path, located.offset, located.segment);
         return visit(located.offset, located.segment);
       },
       [this](const HashedFile& file) {
         if (file.digest && file.reliable_status) {
           AddFile(file.entry.path, file.entry.size, *file.digest);
           hasher_.AddDigest(*file.reliable_status, *file.digest);
         }
         return Result<>();
       }});
  RETURN_IF_ERROR(visit_entries([&](const Entry& entry) {
    const std::string path = JoinPath(lone_file_name_, entry.path);
    const Result<FileStatus> status = root_->GetChildStatus(path);
    return entry.type == EntryType::kFile && status && status->type == FileType::kFile &&
                   !hasher_.FindDigest(*status)
               ? batches.AddFile({.path = path, .size = status->size})
               : Result<>();
  }));
  return batches.Flush();
}

void OldFileSource::IndexAllFiles(const ChunkReader::Visitor& visit) {
  const auto visit_entries = [&](const Manifest::Visitor& add_file) {
    const auto visit_file = [&](const Entry& file) {
      return visit(0, {}).and_then([&] { return add_file(file); });
    };
    return options_.is_tree ? VisitFiles(*root_, "", /*depth=*/1, visit_file) : visit_file({});
  };
  static_cast<void>(HasReliableStamps() ? IndexOldFiles(visit_entries, visit) : Result<>());
}

void OldFileSource::AddSegment(const std::string& path, uint64_t offset, const Segment& segment) {
  for (const Chunk& chunk : segment.chunks) {
    if (offset + chunk.size >= kMinIndexedFileSize) {
      database_.RunStatement("INSERT INTO chunks VALUES(?, ?, ?)", GetKey(chunk.digest), path,
                             offset);
    }
    offset += chunk.size;
  }
}

void OldFileSource::AddFile(const std::string& path, uint64_t size, const Sha256Digest& digest) {
  if (size >= kMinIndexedFileSize) {
    database_.RunStatement("INSERT INTO indexed_files VALUES(?, ?, ?)", path, size, GetKey(digest));
  }
}

Result<> OldFileSource::FetchChunks(ChunkRequest& request) {
  const Entry& file = request.file->GetEntry();
  if (request.chunk_mask == 0 || !IsUsefulFor(file)) {
    return {};
  }
  if (current_path_ != file.path) {
    BeginFile(file, request.located.segment);
  }
  return request.SupplyChunks([&](uint64_t offset, const Chunk& chunk) {
    const std::optional<FileRange> range = FindChunk(chunk);
    return range ? request.file->WriteChunk(offset, chunk, ReadRange(*range)) : false;
  });
}

// A run of needed chunks is aligned once with the chunk found before it and once with the chunk
// found after it. The start and the end of the old file stand in where there is no such chunk.
std::vector<FileRange> OldFileSource::FindReplacedRanges(const ChunkRequest& request) {
  const Entry& file = request.file->GetEntry();
  if (current_path_ != file.path) {
    return {};
  }
  std::map<std::string, RangeSet> ranges_by_path;
  uint64_t offset = request.located.offset;
  uint64_t run_size = 0;
  const auto add_aligned_run = [&](const std::optional<Alignment>& alignment) {
    const int64_t end_offset = alignment ? offset + alignment->shift : 0;
    if (run_size != 0 && end_offset > 0) {
      ranges_by_path[alignment->path].Insert(end_offset - std::min<uint64_t>(end_offset, run_size),
                                             end_offset);
    }
  };
  for (size_t index = 0; const Chunk& chunk : request.located.segment.chunks) {
    if ((request.chunk_mask >> index++ & 1) != 0) {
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
  if (old_size_) {
    add_aligned_run(Alignment{JoinPath(lone_file_name_, file.path),
                              static_cast<int64_t>(*old_size_ - file.size)});
  }
  std::vector<FileRange> ranges;
  for (const auto& [path, file_ranges] : ranges_by_path) {
    for (const auto& [start_offset, end_offset] : file_ranges) {
      ranges.push_back({path, start_offset, end_offset - start_offset});
    }
  }
  return ranges;
}

ByteView OldFileSource::ReadRange(const FileRange& range) {
  if (!open_file_ || range.path != open_path_) {
    open_path_ = range.path;
    open_file_ = root_->OpenFile(open_path_, OpenMode::kRead).value_or(nullptr);
  }
  buffer_.resize(std::max<size_t>(buffer_.size(), range.size));
  const MutableByteView content = MutableByteView(buffer_).first(range.size);
  return content.first(open_file_ ? open_file_->Read(range.offset, content).value_or(0) : 0);
}

bool OldFileSource::IsUsefulFor(const Entry& file) const {
  return root_ && file.size >= kMinIndexedFileSize;
}

std::optional<FileRange> OldFileSource::FindChunk(const Chunk& chunk) {
  Database::Cursor row = database_.RunQuery(
      "SELECT path, position FROM chunks WHERE key = ? ORDER BY rowid DESC", GetKey(chunk.digest));
  if (!row.ReadRow()) {
    return std::nullopt;
  }
  return FileRange{row.GetText(0), static_cast<uint64_t>(row.GetInteger(1)), chunk.size};
}

// Unrelated files can share some chunks, such as headers and padding.
bool OldFileSource::IsMostlyMissing(const Segment& segment) {
  uint64_t missing_size = 0;
  for (const Chunk& chunk : segment.chunks) {
    missing_size += FindChunk(chunk) ? 0 : chunk.size;
  }
  return missing_size > segment.GetSize() / 2;
}

void OldFileSource::BeginFile(const Entry& file, const Segment& segment) {
  // An unchanged tree needs no index.
  if (!std::exchange(current_path_, file.path)) {
    database_.RunStatement("CREATE INDEX chunk_keys ON chunks(key)");
    database_.RunStatement("CREATE INDEX file_paths ON indexed_files(path)");
    database_.RunStatement("CREATE INDEX file_keys ON indexed_files(key)");
  }
  old_size_.reset();
  alignment_.reset();
  const std::string path = JoinPath(lone_file_name_, file.path);
  const auto find_old_file = [&] {
    Database::Cursor row =
        database_.RunQuery("SELECT size FROM indexed_files WHERE path = ?", path);
    if (row.ReadRow()) {
      old_size_ = row.GetInteger(0);
      alignment_ = {path, 0};
    }
    return old_size_.has_value();
  };
  if (!find_old_file() &&
      root_->GetChildStatus(path).value_or(FileStatus{}).size >= kMinIndexedFileSize &&
      IndexFile(*root_, path)) {
    find_old_file();
  }
  if (!options_.is_tree || (old_size_ && !IsMostlyMissing(segment))) {
    return;
  }
  if (!std::exchange(has_listed_files_, true)) {
    static_cast<void>(VisitFiles(*root_, "", /*depth=*/1, [this](const Entry& old_file) {
      if (!database_.RunQuery("SELECT 1 FROM indexed_files WHERE path = ?", old_file.path)
               .ReadRow() &&
          IsUsefulFor(old_file)) {
        database_.RunStatement("REPLACE INTO unindexed_files VALUES(?, ?)", old_file.size,
                               old_file.path);
      }
      return Result<>();
    }));
  }
  // A renamed file has the size of its old copy, or a similar one if it was also edited.
  while (!database_.RunQuery("SELECT 1 FROM indexed_files WHERE key = ?", GetKey(file.digest))
              .ReadRow() &&
         IndexNearestFile(file.size, /*tolerance=*/0)) {
  }
  // An edited file of one chunk shares no chunk with its old copy.
  for (int count = 0; count < kMaxSimilarFileCount && !old_size_ && segment.chunks.size() > 1 &&
                      IsMostlyMissing(segment) && IndexNearestFile(file.size, file.size / 2);
       ++count) {
  }
}

Result<> OldFileSource::VisitFiles(const Directory& directory, const std::string& path,
                                   size_t depth, const Manifest::Visitor& visit) const {
  for (const auto& [name, is_directory] :
       directory.ListChildren().value_or(std::vector<DirectoryEntry>())) {
    const std::string child_path = JoinPath(path, name);
    if (IsReservedName(name) || options_.excludes.IsExcluded(child_path, is_directory)) {
      continue;
    }
    if (!is_directory) {
      if (const Result<FileStatus> status = directory.GetChildStatus(name);
          status && status->type == FileType::kFile) {
        RETURN_IF_ERROR(visit({.path = child_path, .size = status->size}));
      }
    } else if (const Result<DirectoryPointer> child = directory.OpenDirectory(name);
               child && depth <= kMaxDirectoryDepth) {
      RETURN_IF_ERROR(VisitFiles(**child, child_path, depth + 1, visit));
    }
  }
  return {};
}

bool OldFileSource::IndexNearestFile(uint64_t size, uint64_t tolerance) {
  Database::Cursor row = database_.RunQuery(R"(
      SELECT size, path FROM (
        SELECT * FROM (SELECT * FROM unindexed_files WHERE size >= ?1 ORDER BY size LIMIT 1)
        UNION ALL
        SELECT * FROM (SELECT * FROM unindexed_files WHERE size < ?1 ORDER BY size DESC LIMIT 1))
      WHERE abs(size - ?1) <= ?2 ORDER BY abs(size - ?1) LIMIT 1)",
                                            size, tolerance);
  if (!row.ReadRow()) {
    return false;
  }
  const std::string path = row.GetText(1);
  database_.RunStatement("DELETE FROM unindexed_files WHERE size = ? AND path = ?",
                         row.GetInteger(0), path);
  static_cast<void>(IndexFile(*root_, path));
  return true;
}

}  // namespace vantage::transfer
