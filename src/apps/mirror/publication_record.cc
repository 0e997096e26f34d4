#include "mirror/publication_record.h"

#include <algorithm>

#include "io/durable_file.h"
#include "transfer/field_codec.h"
#include "transfer/fill_record.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMaxReplacedVersionCount = 64;
constexpr size_t kMaxRecordSize = 4 * kMaxPathSize;
constexpr std::string_view kSuffix = ".publication";

}  // namespace

Result<PublicationRecord> PublicationRecord::Decode(ByteView payload) {
  ByteReader reader(payload);
  const uint8_t format_version = reader.ReadU8();
  auto record = ReadFields<PublicationRecord>(reader);
  if (!reader.IsValid() || format_version != kFormatVersion) {
    return MakeError(ErrorCode::kIo, "malformed publication record");
  }
  return record;
}

Bytes PublicationRecord::Encode() const { return EncodeFields(kFormatVersion, *this); }

Result<PublicationRecord> PublicationRecord::Load(const MirrorConfig& mirror,
                                                  const std::filesystem::path& state_directory) {
  const std::filesystem::path path = GetMirrorRecordPath(mirror, state_directory, kSuffix);
  const PublicationRecord empty{.source = mirror.from.ToString()};
  ASSIGN_OR_RETURN(const Bytes payload,
                   IsMissingPath(path) ? Bytes() : ReadBoundedFile(path, kMaxRecordSize));
  const PublicationRecord record = Decode(payload).value_or(empty);
  return record.source == empty.source ? record : empty;
}

Result<> PublicationRecord::Store(const MirrorConfig& mirror,
                                  const std::filesystem::path& state_directory) const {
  return WriteDurableFile(GetMirrorRecordPath(mirror, state_directory, kSuffix), Encode(),
                          ExistingFile::kReplace);
}

std::optional<PublicationRecord> PublicationRecord::ComputeSuccessor(
    const std::string& next_node, const Publication& next) const {
  PublicationRecord successor{source,
                              next_node,
                              next.identity,
                              next.time_ns,
                              next.origin.empty() ? next_node : next.origin,
                              replaced_versions};
  if (node.empty()) {
    return successor;
  }
  if (next.identity == identity) {
    // An earlier time can be that of an office which has yet to get a build and its rollback.
    return next.time_ns >= time_ns ? successor : *this;
  }
  std::vector<Version>& versions = successor.replaced_versions;
  const bool is_rollback = std::erase(versions, next.identity.version) != 0;
  // An old build that reaches another origin late gets a later time there, as a rollback does.
  if (next_node != node &&
      (next.time_ns <= time_ns || (is_rollback && successor.origin != origin))) {
    return std::nullopt;
  }
  if (next.identity.version != identity.version) {
    versions.push_back(identity.version);
  }
  if (versions.size() > kMaxReplacedVersionCount) {
    versions.erase(versions.begin());
  }
  // The files of a rollback can have their old times.
  successor.time_ns = next.time_ns > time_ns ? next.time_ns : next.scan_time_ns;
  return successor;
}

}  // namespace vantage::transfer
