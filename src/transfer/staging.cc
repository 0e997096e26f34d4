#include "transfer/staging.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/text.h"
#include "base/units.h"
#include "crypto/hash.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

constexpr std::string_view kCheckpointSuffix = ".checkpoint";
constexpr uint32_t kCheckpointVersion = 1;
// The version, the source's size and modification time, and the number of bytes synced.
constexpr size_t kCheckpointSize = 32;
constexpr Duration kCheckpointInterval = 1s;
// Smaller files are sent again, which spares a tree of small files any checkpoint lookup.
constexpr uint64_t kMinResumableSize = uint64_t{1} << 20;

using Checkpoint = std::array<uint8_t, kCheckpointSize>;

Checkpoint EncodeCheckpoint(const Entry& entry, uint64_t synced_size) {
  Checkpoint checkpoint;
  ByteWriter writer(checkpoint);
  writer.WriteU32(kCheckpointVersion);
  writer.WriteU64(entry.size);
  writer.WriteU64(entry.modification_time.seconds);
  writer.WriteU32(entry.modification_time.nanoseconds);
  writer.WriteU64(synced_size);
  return checkpoint;
}

std::string GetCheckpointName(const std::string& staged_name) {
  return staged_name + std::string(kCheckpointSuffix);
}

}  // namespace

Result<std::unique_ptr<StagingDirectory>> StagingDirectory::Open(
    const Directory& parent, std::string_view destination_name) {
  std::string name = std::string(kStagingPrefix) + GetStagedName(destination_name);
  if (mkdirat(parent.Get(), name.c_str(), 0700) != 0 && errno != EEXIST) {
    return MakeFileError("write in", parent.GetDisplayPath());
  }
  Result<Directory> directory = parent.OpenDirectory(name);
  if (!directory) {
    return tl::unexpected(directory.error());
  }
  // The previous holder of the lock may have removed the directory after it was opened here.
  struct stat status;
  if (flock(directory->Get(), LOCK_EX | LOCK_NB) != 0 || fstat(directory->Get(), &status) != 0 ||
      status.st_nlink == 0) {
    return MakeError(ErrorCode::kOverloaded, "another transfer is writing {}",
                     QuoteText(parent.GetDisplayPath(destination_name)));
  }
  return std::make_unique<StagingDirectory>(parent, std::move(name), std::move(*directory));
}

StagingDirectory::~StagingDirectory() { unlinkat(parent_.Get(), name_.c_str(), AT_REMOVEDIR); }

std::string StagingDirectory::GetStagedName(std::string_view path) {
  const Sha256Digest digest = ComputeSha256(AsBytes(path));
  return EncodeHex(ByteView(digest).first(16));
}

uint64_t StagingDirectory::GetResumeOffset(std::string_view path, const Entry& entry) const {
  if (entry.size < kMinResumableSize) {
    return 0;
  }
  const std::string staged_name = GetStagedName(path);
  const Result<Descriptor> checkpoint_file =
      directory_.OpenFile(GetCheckpointName(staged_name), O_RDONLY);
  const Result<Descriptor> data_file = directory_.OpenFile(staged_name, O_RDWR);
  Checkpoint checkpoint;
  struct stat status;
  if (!checkpoint_file || !data_file || fstat(data_file->Get(), &status) != 0 ||
      read(checkpoint_file->Get(), checkpoint.data(), kCheckpointSize) != kCheckpointSize) {
    return 0;
  }
  const uint64_t offset = ByteReader(ByteView(checkpoint).last(sizeof(uint64_t))).ReadU64();
  const bool is_usable = checkpoint == EncodeCheckpoint(entry, offset) &&
                         offset <= std::min<uint64_t>(status.st_size, entry.size) &&
                         static_cast<uint64_t>(status.st_size) <= entry.size;
  return is_usable ? offset : 0;
}

void StagingDirectory::Discard(std::string_view path) const {
  const std::string staged_name = GetStagedName(path);
  unlinkat(directory_.Get(), GetCheckpointName(staged_name).c_str(), 0);
  unlinkat(directory_.Get(), staged_name.c_str(), 0);
}

void StagingDirectory::Clear() const {
  dirent** children = nullptr;
  const int child_count = scandirat(directory_.Get(), ".", &children, nullptr, nullptr);
  for (int index = 0; index < child_count; ++index) {
    unlinkat(directory_.Get(), children[index]->d_name, 0);
    free(children[index]);
  }
  free(static_cast<void*>(children));
}

Result<std::unique_ptr<StagedFile>> StagedFile::Open(const StagingDirectory& staging,
                                                     std::string_view path, const Entry& entry,
                                                     uint64_t offset, std::string display_path) {
  std::string staged_name = StagingDirectory::GetStagedName(path);
  const int flags = offset == 0 ? O_RDWR | O_CREAT | O_EXCL : O_RDWR;
  Result<Descriptor> file = staging.GetDirectory().OpenFile(staged_name, flags);
  if (!file && offset == 0) {
    staging.Discard(path);
    file = staging.GetDirectory().OpenFile(staged_name, flags);
  }
  if (!file) {
    return tl::unexpected(file.error());
  }
  auto staged_file = std::make_unique<StagedFile>(staging, std::move(staged_name), entry, offset,
                                                  std::move(display_path), std::move(*file));
  // Allocating the checkpoint now lets the last one be written when the disk is full.
  return (entry.size < kMinResumableSize ? Result<>() : staged_file->WriteCheckpoint(offset))
      .map([&] { return std::move(staged_file); });
}

StagedFile::StagedFile(const StagingDirectory& staging, std::string staged_name, Entry entry,
                       uint64_t offset, std::string display_path, Descriptor file)
    : staging_(staging),
      staged_name_(std::move(staged_name)),
      entry_(std::move(entry)),
      display_path_(std::move(display_path)),
      file_(std::move(file)),
      size_(offset) {}

StagedFile::~StagedFile() {
  const bool is_intact = !checkpoint_.valid() || checkpoint_.get();
  if (needs_final_checkpoint_ && is_intact && entry_.size >= kMinResumableSize) {
    // On failure the previous checkpoint stays valid.
    static_cast<void>(SyncAndCheckpoint(size_));
  }
}

Result<> StagedFile::Append(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = pwrite(file_.Get(), bytes.data(), bytes.size(), size_);
    if (size < 0) {
      return MakeFileError("write", display_path_);
    }
    size_ += size;
    bytes = bytes.subspan(size);
  }
  const auto now = std::chrono::steady_clock::now();
  if (entry_.size < kMinResumableSize || now < checkpoint_time_ + kCheckpointInterval ||
      (checkpoint_.valid() && checkpoint_.wait_for(0s) != std::future_status::ready)) {
    return {};
  }
  Result<> status = checkpoint_.valid() ? checkpoint_.get() : Result<>();
  needs_final_checkpoint_ = status.has_value();
  if (status) {
    checkpoint_time_ = now;
    checkpoint_ = std::async(std::launch::async, &StagedFile::SyncAndCheckpoint, this, size_);
  }
  return status;
}

Result<> StagedFile::Finish() {
  needs_final_checkpoint_ = false;
  // The kernel reports a writeback error only once, so a later sync would not repeat this one.
  return (checkpoint_.valid() ? checkpoint_.get() : Result<>()).and_then([this] {
    return ApplyAttributes(file_.Get(), entry_, display_path_);
  });
}

Result<> StagedFile::SyncAndCheckpoint(uint64_t size) const {
  return SyncFile(file_.Get(), display_path_).and_then([&] { return WriteCheckpoint(size); });
}

// The checkpoint itself is not synced: an older or missing one only resumes from earlier, and the
// digest of the prefix exposes a wrong one.
Result<> StagedFile::WriteCheckpoint(uint64_t size) const {
  return staging_.GetDirectory()
      .OpenFile(GetCheckpointName(staged_name_), O_WRONLY | O_CREAT)
      .and_then([&](const Descriptor& file) -> Result<> {
        if (write(file.Get(), EncodeCheckpoint(entry_, size).data(), kCheckpointSize) < 0) {
          return MakeFileError("write the checkpoint of", display_path_);
        }
        return {};
      });
}

}  // namespace vantage::transfer
