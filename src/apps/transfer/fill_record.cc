#include "transfer/fill_record.h"

#include <algorithm>

#include "base/text.h"
#include "crypto/hash.h"
#include "file_system/native_file_system.h"
#include "io/durable_file.h"
#include "transfer/field_codec.h"
#include "transfer/manifest.h"
#include "transfer/marker.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr std::string_view kSuffix = ".filled";

Result<DirectoryPointer> OpenCopy(const MirrorConfig& mirror, const std::string& display_path) {
  return GetNativeFileSystem().OpenRoot(mirror.path.generic_string(), display_path,
                                        Confinement::kNone);
}

}  // namespace

std::filesystem::path GetMirrorRecordPath(const MirrorConfig& mirror,
                                          const std::filesystem::path& state_directory,
                                          std::string_view suffix) {
  return state_directory /
         fmt::format("mirror-{:016x}{}", ComputeFingerprint(AsBytes(mirror.path.string())), suffix);
}

Result<FillRecord> FillRecord::Decode(ByteView payload) {
  ByteReader reader(payload);
  const uint8_t format_version = reader.ReadU8();
  const uint64_t checksum = reader.ReadU64();
  auto record = ReadFields<FillRecord>(reader);
  if (!reader.IsValid() || format_version != kFormatVersion ||
      checksum != ComputeFingerprint(EncodeFields(record))) {
    return MakeError(ErrorCode::kIo, "malformed fill record");
  }
  return record;
}

Bytes FillRecord::Encode() const {
  return EncodeFields(kFormatVersion, ComputeFingerprint(EncodeFields(*this)), *this);
}

Result<std::optional<FillRecord>> FillRecord::Load(const MirrorConfig& mirror,
                                                   const std::filesystem::path& state_directory) {
  const std::filesystem::path path = GetMirrorRecordPath(mirror, state_directory, kSuffix);
  if (IsMissingPath(path)) {
    // Release 0.3.0 has left only the record of LocalCopy.
    return IsExistingPath(GetMirrorRecordPath(mirror, state_directory, ""))
               ? std::optional(FillRecord())
               : std::nullopt;
  }
  ASSIGN_OR_RETURN(const Bytes content, ReadBoundedFile(path, kMaxPathSize));
  const Result<FillRecord> record = Decode(content);
  if (!record) {
    return MakeError(
        ErrorCode::kConflict, "{} is damaged: check the source {}, then delete that file",
        QuoteText(path.generic_string(), kMaxPathSize), QuoteText(mirror.from.ToString()));
  }
  return *record;
}

Result<> FillRecord::Store(const MirrorConfig& mirror,
                           const std::filesystem::path& state_directory) const {
  return WriteDurableFile(GetMirrorRecordPath(mirror, state_directory, kSuffix), Encode(),
                          ExistingFile::kReplace);
}

Result<bool> IsCopyEmpty(const MirrorConfig& mirror) {
  if (std::error_code error; std::filesystem::is_regular_file(mirror.path, error)) {
    return false;
  }
  ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> children,
                   OpenCopy(mirror, mirror.path.string()).and_then(&Directory::ListChildren));
  return std::ranges::all_of(children, [](const DirectoryEntry& child) {
    return IsReservedName(child.name) || child.name == kRecoveryDirectoryName;
  });
}

Result<> CheckCopyIsFilled(const MirrorConfig& mirror, const std::filesystem::path& state_directory,
                           const std::string& display_path) {
  const auto record = FillRecord::Load(mirror, state_directory);
  const Result<bool> is_empty = IsCopyEmpty(mirror);
  if (record && *record && is_empty && (!*is_empty || (*record)->is_empty)) {
    return {};
  }
  FileSystem& file_system = GetNativeFileSystem();
  const Result<DirectoryPointer> copy = OpenCopy(mirror, display_path);
  if (copy.and_then(&Directory::ListChildren).map(IsPlaceholder) == true) {
    return MakePlaceholderError(file_system, **copy);
  }
  // The record follows the first commit.
  if (const Result<FileStatus> status = copy.and_then(&Directory::GetStatus);
      status && is_empty == false &&
      !IsStalled(file_system, {.modification_time = status->change_time}, kProgressTimeout)) {
    return MakeBusyError(display_path);
  }
  return MakeError(ErrorCode::kIo, "{} is incomplete, because its mirror has not filled it yet",
                   QuoteText(display_path));
}

}  // namespace vantage::transfer
