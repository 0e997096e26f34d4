#include "mirror/scan_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "file_system/native_file_system.h"
#include "io/copy_detection.h"
#include "mirror/damaged_file.h"
#include "transfer/field_codec.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr Duration kMinClockStep = 10s;

// A resumed process can draw the same numbers again.
uint64_t DrawEpochId() { return (GetNativeFileSystem().DrawRandom() ^ ReadWallClockNs()) | 1; }

struct StoredState {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<Epoch> earlier_epochs;
  Epoch epoch;
  uint64_t restore_time_ns = 0;

  Bytes Encode() const {
    return EncodeFields(kFormatVersion, *this, ComputeFingerprint(EncodeFields(*this)));
  }
};

Result<DirectoryPointer> OpenParentDirectory(const std::filesystem::path& path) {
  const std::string parent_path = path.parent_path().string();
  return GetNativeFileSystem()
      .OpenRoot(parent_path, parent_path, Confinement::kNone)
      .and_then([](const DirectoryPointer& root) { return root->OpenDirectory(""); });
}

std::string GetAttributeName(const std::filesystem::path& path) {
  return "vantage.clock." + path.filename().string();
}

// Btrfs can store an extended attribute when it has no block for data. That of the directory counts
// only while the file at `path` has the modification time that this call gives it, so that a write
// of the file, and a restore even of the same content, make it obsolete.
Result<> WriteStateAttribute(const std::filesystem::path& path, ByteView content) {
  ASSIGN_OR_RETURN(const DirectoryPointer directory, OpenParentDirectory(path));
  ASSIGN_OR_RETURN(const FilePointer file,
                   directory->OpenFile(path.filename().string(), OpenMode::kRead));
  ASSIGN_OR_RETURN(const FileStatus status, file->GetStatus());
  if (status.link_count != 1) {
    return MakeError(ErrorCode::kIo, "{} has a hard link", path.string());
  }
  // rsync compares whole seconds.
  const FileTime time{status.modification_time.seconds + 2, status.modification_time.nanoseconds};
  RETURN_IF_ERROR(file->SetAttributes(/*mask=*/0, /*mode=*/0, time));
  RETURN_IF_ERROR(file->Sync());
  Bytes value = EncodeFields(time);
  ByteWriter(value).WriteBytes(content);
  directory->WriteAttribute(GetAttributeName(path), value);
  return directory->Sync();
}

// Returns what WriteStateAttribute() has stored, unless that is obsolete.
std::optional<Bytes> ReadStateAttribute(const std::filesystem::path& path) {
  const Result<DirectoryPointer> directory = OpenParentDirectory(path);
  if (!directory) {
    return std::nullopt;
  }
  const Bytes value = (*directory)->ReadAttribute(GetAttributeName(path));
  const Result<FileStatus> status = (*directory)->GetChildStatus(path.filename().string());
  ByteReader reader(value);
  const auto time = ReadFields<FileTime>(reader);
  return reader.IsValid() && status && status->modification_time == time
             ? std::optional(CopyBytes(reader.ReadRemaining()))
             : std::nullopt;
}

// Keeps the inode and the trailer of the traced file at `path`. A StoredState fits into one block,
// so this needs no free space unless the file system copies on write.
Result<> OverwriteState(const std::filesystem::path& path, Bytes content) {
  ASSIGN_OR_RETURN(const TracedFile traced, ReadTracedFile(path, kMaxPublicationFileSize));
  ASSIGN_OR_RETURN(const Bytes old_content, ReadBoundedFile(path, kMaxPublicationFileSize));
  ASSIGN_OR_RETURN(const DirectoryPointer directory, OpenParentDirectory(path));
  ASSIGN_OR_RETURN(const FilePointer file,
                   directory->OpenFile(path.filename().string(), OpenMode::kReadWrite));
  ASSIGN_OR_RETURN(const FileStatus status, file->GetStatus());
  // A hard link may be a backup, which must not get the later scan times.
  if (status.link_count != 1 || !traced.has_trailer || old_content.size() < traced.content.size()) {
    return MakeError(ErrorCode::kIo, "{} has a hard link or no trailer", path.string());
  }
  ByteWriter(content).WriteBytes(ByteView(old_content).subspan(traced.content.size()));
  RETURN_IF_ERROR(file->Write(0, content));
  RETURN_IF_ERROR(file->Truncate(content.size()));
  return file->Sync();
}

}  // namespace

ScanClock::ScanClock(std::filesystem::path path)
    : path_(std::move(path)), epoch_id_(DrawEpochId()) {
  const bool is_missing = IsMissingPath(path_);
  const TracedFile file = ReadTracedFile(path_, kMaxPublicationFileSize).value_or(TracedFile());
  const Bytes content = file.origin == FileOrigin::kOriginal
                            ? ReadStateAttribute(path_).value_or(file.content)
                            : file.content;
  ByteReader reader(content);
  reader.ReadU8();
  const auto stored = ReadFields<StoredState>(reader);
  const bool is_intact = content == stored.Encode();
  if (is_intact) {
    earlier_epochs_ = MergeEpochs(stored.earlier_epochs, {stored.epoch});
    restore_time_ns_ = stored.restore_time_ns;
  } else if (!is_missing) {
    SetAsideDamagedFile(path_);
  }
  if (!is_intact || file.origin != FileOrigin::kOriginal) {
    restore_time_ns_ = is_missing ? 0 : start_time_ns_;
    StoreState();
  }
}

uint64_t ScanClock::ReserveTime(uint64_t wall_time_ns, Instant now) {
  const std::lock_guard lock(mutex_);
  const Duration lead = std::chrono::nanoseconds(wall_time_ns) - now.time_since_epoch();
  if (lead > std::exchange(wall_clock_lead_, lead).value_or(lead) + kMinClockStep) {
    const Epoch ended{std::exchange(epoch_id_, DrawEpochId()), reserved_time_ns_};
    earlier_epochs_ = MergeEpochs(std::move(earlier_epochs_), {ended});
    own_epochs_ = MergeEpochs(std::move(own_epochs_), {ended});
    StoreState();
  }
  return reserved_time_ns_ = std::max(reserved_time_ns_ + 1, wall_time_ns);
}

void ScanClock::SetScanTime(uint64_t time_ns, Publication& publication) const {
  const std::lock_guard lock(mutex_);
  publication.scan_time_ns = time_ns;
  publication.epoch_id = epoch_id_;
  publication.earlier_epochs = earlier_epochs_;
  for (const Epoch& epoch : std::views::reverse(own_epochs_)) {
    if (time_ns <= epoch.last_scan_time_ns) {
      publication.epoch_id = epoch.id;
      std::erase(publication.earlier_epochs, epoch);
    }
  }
}

void ScanClock::CommitTime(uint64_t time_ns) {
  const std::lock_guard lock(mutex_);
  if (time_ns > committed_time_ns_) {
    committed_time_ns_ = time_ns;
    StoreState();
  }
}

uint64_t ScanClock::GetCommittedTime() const {
  const std::lock_guard lock(mutex_);
  return committed_time_ns_;
}

void ScanClock::RetryFailedStore() {
  const std::lock_guard lock(mutex_);
  if (has_store_failed_) {
    StoreState();
  }
}

void ScanClock::StoreState() {
  const Bytes content =
      StoredState{earlier_epochs_, {epoch_id_, committed_time_ns_}, restore_time_ns_}.Encode();
  const Result<> status = WriteTracedFile(path_, content);
  // A failed overwrite can set the modification time, which would make the attribute obsolete.
  const bool has_attribute = !status && ReadStateAttribute(path_) == content;
  const bool has_failed = has_attribute || (!status && !OverwriteState(path_, content));
  if (has_failed && !has_attribute) {
    static_cast<void>(WriteStateAttribute(path_, content));
  }
  // Mirrors still get the publications. If no write succeeds, they take a restart for a restore.
  if (!std::exchange(has_store_failed_, has_failed) && has_failed) {
    spdlog::warn("cannot record a scan time: {}", status.error().message);
  }
}

}  // namespace vantage::transfer
