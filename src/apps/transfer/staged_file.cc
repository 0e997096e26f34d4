#include "transfer/staged_file.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include "base/text.h"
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

StagedFile::StagedFile(const Directory& root, const StagingDirectory& staging,
                       const std::string& path, std::string creation_directory)
    : root_(root),
      staging_(staging.GetDirectory()),
      staged_name_(StagingDirectory::GetStagedName(path)),
      display_path_(root.GetDisplayPath(path)),
      creation_directory_(std::move(creation_directory)) {}

void StagedFile::FindPartialData() {
  const Result<struct stat> status = staging_.InspectChild(staged_name_);
  const auto prepare_reuse = [&](Descriptor file) {
    // A hard link can be another tree's published file. A transfer through another mount would
    // continue to write after this one has published the file.
    if (status->st_nlink > 1 || IsRemoteFileSystem(file.Get()) ||
        DetectWriters(file) == WriterPresence::kPresent) {
      return ReplaceByCopy(std::move(file), status->st_size);
    }
    // A finished file can be read-only. An earlier attempt's writes may have failed unnoticed.
    rewrites_kept_chunks_ = !IsNativeFileSystem(file.Get());
    return ChangeMode(file.Get(), ALLPERMS, 0600, display_path_).and_then([&] {
      return EvictCachedPages(file, display_path_);
    });
  };
  if (status && S_ISREG(status->st_mode) &&
      staging_.OpenFile(staged_name_, O_RDONLY).and_then(prepare_reuse)) {
    exists_ = true;
    partial_size_ = status->st_size;
  } else if (status) {
    unlinkat(staging_.Get(), staged_name_.c_str(), 0);
  }
}

Result<> StagedFile::ReplaceByCopy(Descriptor file, uint64_t size) const {
  constexpr const char* kCopyName = "copy";
  unlinkat(staging_.Get(), kCopyName, 0);
  CreateWithInheritance(kCopyName);
  Result<> status =
      staging_.OpenFile(kCopyName, O_WRONLY | O_CREAT).and_then([&](const Descriptor& copy) {
        return CopyFileContent(file, copy, size, display_path_);
      });
  // NFS and FUSE would keep an open file under a hidden name.
  file = Descriptor();
  if (status && renameat(staging_.Get(), kCopyName, staging_.Get(), staged_name_.c_str()) != 0) {
    status = MakeFileError("replace the partial copy of", display_path_);
  }
  if (!status) {
    unlinkat(staging_.Get(), kCopyName, 0);
  }
  return status;
}

void StagedFile::AddSegment(const Segment& segment) {
  for (const Chunk& chunk : segment.chunks) {
    chunk_sizes_.push_back(chunk.size);
  }
}

bool StagedFile::KeepChunk(uint64_t offset, const Chunk& chunk) {
  if (offset + chunk.size > partial_size_ || !OpenFile()) {
    return false;
  }
  Bytes content(chunk.size);
  if (!ReadFileRange(file_, offset, content, display_path_) ||
      Chunk::FromContent(content) != chunk) {
    return false;
  }
  if (rewrites_kept_chunks_) {
    return WriteChunk(offset, content).has_value();
  }
  checksum_ += ComputeChunkChecksum(offset, content);
  return true;
}

Result<> StagedFile::WriteChunk(uint64_t offset, ByteView content) {
  RETURN_IF_ERROR(OpenFile());
  RETURN_IF_ERROR(WriteFileRange(file_, offset, content, display_path_));
  checksum_ += ComputeChunkChecksum(offset, content);
  size_since_writeback_ += content.size();
  if (size_since_writeback_ >= kWritebackSize) {
    size_since_writeback_ = 0;
    // The final sync reports any error.
    sync_file_range(file_.Get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  return {};
}

Result<FileStamp> StagedFile::Finish(const Entry& entry) {
  RETURN_IF_ERROR(OpenFile());
  const Descriptor file = std::move(file_);
  if (partial_size_ > entry.size && ftruncate(file.Get(), entry.size) != 0) {
    return MakeFileError("truncate", display_path_);
  }
  // The stamp precedes the read-back, so that a write to bytes that were already read changes it.
  RETURN_IF_ERROR(ApplyAttributes(file.Get(), entry, display_path_));
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(file.Get(), display_path_));
  const auto buffer =
      std::make_unique_for_overwrite<uint8_t[]>(std::min<uint64_t>(entry.size, kMaxChunkSize));
  uint64_t offset = 0;
  uint64_t checksum = 0;
  for (const uint32_t size : chunk_sizes_) {
    const MutableByteView content(buffer.get(), size);
    RETURN_IF_ERROR(ReadFileRange(file, offset, content, display_path_));
    checksum += ComputeChunkChecksum(offset, content);
    offset += size;
  }
  if (checksum != checksum_ || static_cast<uint64_t>(status.st_size) != entry.size) {
    return MakeError(ErrorCode::kIo, "the partial copy of {} changed during the transfer",
                     QuoteText(display_path_));
  }
  return FileStamp::FromStatus(status);
}

Result<> StagedFile::Sync() const {
  ASSIGN_OR_RETURN(const Descriptor file, staging_.OpenOwnFile(staged_name_));
  return SyncFile(file.Get(), display_path_);
}

void StagedFile::DeleteData() const { unlinkat(staging_.Get(), staged_name_.c_str(), 0); }

Result<> StagedFile::OpenFile() {
  if (file_.IsOpen()) {
    return {};
  }
  if (!exists_) {
    CreateWithInheritance(staged_name_);
  }
  ASSIGN_OR_RETURN(file_, staging_.OpenFile(staged_name_, exists_ ? O_RDWR : O_RDWR | O_CREAT));
  exists_ = true;
  return {};
}

// If `creation_directory_` is not writable, the file inherits from the staging directory instead.
void StagedFile::CreateWithInheritance(const std::string& staged_name) const {
  if (creation_directory_.empty()) {
    return;
  }
  const std::string name = std::string(kStagingPrefix) + staged_name_ + ".new";
  const Result<Directory> directory = root_.OpenDirectory(creation_directory_);
  if (directory && directory->OpenFile(name, O_WRONLY | O_CREAT | O_EXCL)) {
    renameat(directory->Get(), name.c_str(), staging_.Get(), staged_name.c_str());
  }
  if (directory) {
    unlinkat(directory->Get(), name.c_str(), 0);
  }
}

}  // namespace vantage::transfer
