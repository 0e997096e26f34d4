#include "transfer/staging.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>

#include "base/text.h"
#include "crypto/hash.h"
#include "transfer/result_macros.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {
namespace {

constexpr const char* kIntactName = "intact";
constexpr const char* kOwnerName = "owner";

tl::unexpected<Error> MakeLockedError(std::string_view display_path) {
  return MakeError(ErrorCode::kOverloaded, "another transfer is writing {}",
                   QuoteText(display_path));
}

}  // namespace

Result<std::unique_ptr<StagingDirectory>> StagingDirectory::Open(
    const Directory& parent, std::string_view destination_name) {
  const std::string name = GetDirectoryName(destination_name);
  const bool is_new = mkdirat(parent.Get(), name.c_str(), 0700) == 0;
  if (!is_new && errno != EEXIST) {
    return MakeFileError("write in", parent.GetDisplayPath());
  }
  // The previous holder of the lock may remove the directory at any point here.
  Result<Directory> directory = parent.OpenDirectory(name);
  if (!directory && parent.InspectChild(name)) {
    return tl::unexpected(directory.error());
  }
  struct stat status;
  if (!directory || flock(directory->Get(), LOCK_EX | LOCK_NB) != 0 ||
      fstat(directory->Get(), &status) != 0 || status.st_nlink == 0) {
    return MakeLockedError(parent.GetDisplayPath(destination_name));
  }
  auto staging = std::make_unique<StagingDirectory>(parent, name, std::move(*directory));
  if (destination_name.empty()) {
    if (is_new) {
      RETURN_IF_ERROR(staging->directory_.OpenFile(kIntactName, O_WRONLY | O_CREAT));
    }
    staging->is_destination_intact_ = staging->directory_.InspectChild(kIntactName).has_value();
  }
  return staging;
}

StagingDirectory::~StagingDirectory() {
  if (!is_removed_ && is_destination_intact_ &&
      IsDirectoryEmpty(directory_, ExcludeList({kIntactName}))) {
    // The transfer's own error is the one to report.
    static_cast<void>(Remove());
  }
}

std::string StagingDirectory::GetDirectoryName(std::string_view destination_name) {
  return std::string(kStagingPrefix) + GetStagedName(destination_name);
}

std::string StagingDirectory::GetStagedName(std::string_view path) {
  const Sha256Digest digest = ComputeSha256(AsBytes(path));
  return EncodeHex(ByteView(digest).first(16));
}

bool StagingDirectory::IsCaseInsensitive() const {
  static_assert(kStagingPrefix.starts_with(".v"));
  return parent_.InspectChild(".V" + name_.substr(2)).has_value();
}

Result<> StagingDirectory::MarkIncomplete() {
  if (!std::exchange(is_destination_intact_, false)) {
    return {};
  }
  if (unlinkat(directory_.Get(), kIntactName, 0) != 0) {
    return MakeFileError("delete", directory_.GetDisplayPath(kIntactName));
  }
  return directory_.Sync().and_then([this] { return parent_.Sync(); });
}

// Not synced: an upload that lost its ownership fails, which is safe.
Result<> StagingDirectory::SetOwner(std::string_view transfer_id) const {
  ASSIGN_OR_RETURN(const Descriptor file, directory_.OpenFile(kOwnerName, O_WRONLY | O_CREAT));
  return WriteFileRange(file, 0, AsBytes(transfer_id), directory_.GetDisplayPath(kOwnerName));
}

Result<> StagingDirectory::DiscardContent() const {
  return DeleteChildren(directory_, "", ExcludeList({kIntactName}));
}

Result<> StagingDirectory::Remove() {
  is_removed_ = true;
  // The marker goes last, so that an intact tree does not look incomplete meanwhile.
  RETURN_IF_ERROR(DiscardContent());
  unlinkat(directory_.Get(), kIntactName, 0);
  if (unlinkat(parent_.Get(), name_.c_str(), AT_REMOVEDIR) != 0) {
    return MakeFileError("delete", directory_.GetDisplayPath());
  }
  return {};
}

bool IsStagingOwner(const Directory& base, const std::string& staging_path,
                    std::string_view transfer_id) {
  const Result<Descriptor> file = base.OpenFile(JoinPath(staging_path, kOwnerName), O_RDONLY);
  Bytes owner(transfer_id.size());
  return file && ReadFileRange(*file, 0, owner, kOwnerName) && AsText(owner) == transfer_id;
}

Result<> RevokeStagingOwner(const Directory& base, const std::string& staging_path) {
  const Result<Directory> staging = base.OpenDirectory(staging_path);
  return staging && unlinkat(staging->Get(), kOwnerName, 0) == 0 ? staging->Sync() : Result<>();
}

Result<> CheckTreeIsUnlocked(const Directory& directory) {
  const Result<Directory> staging = directory.OpenDirectory(StagingDirectory::GetDirectoryName(""));
  if (staging && flock(staging->Get(), LOCK_SH | LOCK_NB) != 0) {
    return MakeLockedError(directory.GetDisplayPath());
  }
  return {};
}

Result<> CheckTreeIsComplete(const Directory& directory) {
  static const std::string kName = StagingDirectory::GetDirectoryName("");
  const auto is_complete = [&] {
    return !directory.InspectChild(kName) || directory.InspectChild(JoinPath(kName, kIntactName));
  };
  if (is_complete()) {
    return {};
  }
  // The second check covers a transfer that has just finished.
  if (!CheckTreeIsUnlocked(directory) || is_complete()) {
    return MakeLockedError(directory.GetDisplayPath());
  }
  return MakeError(ErrorCode::kIo,
                   "{} is incomplete, because a transfer to it was interrupted; repeat that "
                   "transfer, or delete {} in it to accept the tree as it is",
                   QuoteText(directory.GetDisplayPath()), kName);
}

}  // namespace vantage::transfer
