#include "mirror/publication_record.h"

#include "base/text.h"
#include "io/copy_detection.h"
#include "transfer/field_codec.h"
#include "transfer/fill_record.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFormatVersion = 2;
constexpr std::string_view kSuffix = ".publication";

// What release 0.3.0 wrote.
struct FirstFormat {
  static constexpr uint8_t kVersion = 1;

  // NODE:SHARE/PATH.
  std::string from;
  std::string node;
  SourceIdentity identity;
  uint64_t time_ns = 0;
  std::string origin;
  std::vector<Version> replaced_versions;

  PublicationRecord Convert() const {
    const std::string path = NormalizePath(from.substr(from.find(':') + 1));
    if (node.empty()) {
      return {path};
    }
    return {path, Publication{.identity = identity,
                              .origin_node = origin,
                              .origin_path = path,
                              .ancestors = replaced_versions,
                              .file_time_ns = time_ns,
                              .change_time_ns = time_ns}};
  }
};

}  // namespace

Result<PublicationRecord> PublicationRecord::Decode(ByteView payload) {
  ByteReader reader(payload);
  const uint8_t format_version = reader.ReadU8();
  const bool is_first_format = format_version == FirstFormat::kVersion;
  PublicationRecord record = is_first_format ? ReadFields<FirstFormat>(reader).Convert()
                                             : ReadFields<PublicationRecord>(reader);
  const bool is_intact = is_first_format ? reader.IsValid() : CopyBytes(payload) == record.Encode();
  if (!is_intact || (record.publication && !record.publication->IsValid()) ||
      (record.update && !record.update->publication.IsValid())) {
    return MakeError(ErrorCode::kIo, "malformed publication record");
  }
  return record;
}

Bytes PublicationRecord::Encode() const {
  return EncodeFields(kFormatVersion, *this, ComputeFingerprint(EncodeFields(*this)));
}

Result<PublicationRecord> PublicationRecord::Load(const MirrorConfig& mirror,
                                                  const std::filesystem::path& state_directory) {
  const std::filesystem::path path = GetMirrorRecordPath(mirror, state_directory, kSuffix);
  if (IsMissingPath(path)) {
    return PublicationRecord();
  }
  ASSIGN_OR_RETURN(const TracedFile file, ReadTracedFile(path, kMaxPublicationFileSize));
  Result<PublicationRecord> record = Decode(file.content);
  if (!record) {
    return MakeError(ErrorCode::kConflict, "{} is damaged: restore it, or move it away",
                     QuoteText(path.generic_string(), kMaxPathSize));
  }
  record->is_restored = file.origin == FileOrigin::kCopy ||
                        (file.origin == FileOrigin::kUnknown && HasPreservedModificationTime(path));
  return record;
}

Result<> PublicationRecord::Store(const MirrorConfig& mirror,
                                  const std::filesystem::path& state_directory) const {
  return WriteTracedFile(GetMirrorRecordPath(mirror, state_directory, kSuffix), Encode());
}

const Publication* PublicationRecord::GetUpperBound() const {
  if (update) {
    return &update->publication;
  }
  return publication ? &*publication : nullptr;
}

}  // namespace vantage::transfer
