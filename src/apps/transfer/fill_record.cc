#include "transfer/fill_record.h"

#include <algorithm>

#include "base/text.h"
#include "crypto/hash.h"
#include "file_system/native_file_system.h"
#include "io/durable_file.h"
#include "transfer/field_codec.h"
#include "transfer/manifest.h"
#include "transfer/marker.h"
#include "transfer/mount_record.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMaxRecordSize = size_t{16} << 20;
constexpr std::string_view kSuffix = ".filled";

Result<DirectoryPointer> OpenCopy(const MirrorConfig& mirror, const std::string& display_path) {
  return GetNativeFileSystem().OpenRoot(mirror.path.generic_string(), display_path,
                                        Confinement::kNone);
}

bool HasFilledParts(const FillRecord& record, const std::vector<CopyPart>& parts) {
  if (record.parts.empty()) {
    return !parts.front().is_empty;
  }
  return std::ranges::equal(record.parts, parts, [](const CopyPart& filled, const CopyPart& part) {
    return filled.path == part.path && filled.identity == part.identity &&
           !part.IsEmptierThan(filled);
  });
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
  ASSIGN_OR_RETURN(const Bytes content, ReadBoundedFile(path, kMaxRecordSize));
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

Result<CopyPart> InspectCopyPart(const MirrorConfig& mirror, const std::string& path) {
  const std::filesystem::path absolute_path = path.empty() ? mirror.path : mirror.path / path;
  if (std::error_code error; std::filesystem::is_regular_file(absolute_path, error)) {
    return CopyPart{path};
  }
  ASSIGN_OR_RETURN(const DirectoryPointer directory,
                   GetNativeFileSystem().OpenRoot(absolute_path.generic_string(),
                                                  absolute_path.string(), Confinement::kNone));
  ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> children, directory->ListChildren());
  const auto is_ignored = [](const DirectoryEntry& child) {
    return IsReservedName(child.name) || child.name == kRecoveryDirectoryName;
  };
  return CopyPart{path,
                  directory->GetVolumeTraits().is_native ? GetDirectoryIdentity(absolute_path) : "",
                  std::ranges::all_of(children, is_ignored),
                  std::ranges::all_of(children, [&](const DirectoryEntry& child) {
                    return is_ignored(child) || child.name.starts_with('.');
                  })};
}

Result<std::vector<CopyPart>> ListCopyParts(const MirrorConfig& mirror) {
  ASSIGN_OR_RETURN(CopyPart root, InspectCopyPart(mirror, ""));
  std::vector<CopyPart> parts = {std::move(root)};
  std::error_code error;
  const std::string root_path = std::filesystem::canonical(mirror.path, error).generic_string();
  if (error) {
    return MakeError(ErrorCode::kIo, "cannot resolve {}: {}",
                     QuoteText(mirror.path.string(), kMaxPathSize), error.message());
  }
  ASSIGN_OR_RETURN(const MountPoints mount_points, ListMountPoints(root_path));
  const ExcludeList excludes(mirror.exclude_patterns);
  for (const auto& [mount_point, storage] : mount_points) {
    if (const std::string path =
            GetRelativePath(mount_point.generic_string(), root_path).value_or("");
        !path.empty() && OverlapsTree(mount_point.generic_string(), root_path, excludes)) {
      // The scan of a reader reports an entry that cannot be opened.
      parts.push_back(InspectCopyPart(mirror, path).value_or(CopyPart{path}));
    }
  }
  return parts;
}

Result<bool> IsCopyEmpty(const MirrorConfig& mirror) {
  return InspectCopyPart(mirror, "").map([](const CopyPart& root) { return root.is_empty; });
}

Result<> CheckCopyIsFilled(const MirrorConfig& mirror, const std::filesystem::path& state_directory,
                           const std::string& display_path) {
  const auto record = FillRecord::Load(mirror, state_directory);
  const Result<std::vector<CopyPart>> parts = ListCopyParts(mirror);
  if (record && *record && parts && HasFilledParts(**record, *parts)) {
    return {};
  }
  FileSystem& file_system = GetNativeFileSystem();
  const Result<DirectoryPointer> copy = OpenCopy(mirror, display_path);
  if (copy.and_then(&Directory::ListChildren).map(IsPlaceholder) == true) {
    return MakePlaceholderError(file_system, **copy);
  }
  // The record follows the first commit.
  if (const Result<FileStatus> status = copy.and_then(&Directory::GetStatus);
      status && parts && !parts->front().is_empty &&
      !IsStalled(file_system, {.modification_time = status->change_time}, kProgressTimeout)) {
    return MakeBusyError(display_path);
  }
  return MakeError(ErrorCode::kIo, "{} is incomplete, because its mirror has not filled it yet",
                   QuoteText(display_path));
}

}  // namespace vantage::transfer
