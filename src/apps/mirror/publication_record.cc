#include "mirror/publication_record.h"

#include <fmt/format.h>

#include "io/durable_file.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMaxRecordSize = 2 * kMaxPathSize;
constexpr std::string_view kSuffix = ".publication";

}  // namespace

std::filesystem::path GetMirrorRecordPath(const MirrorConfig& mirror,
                                          const std::filesystem::path& state_directory,
                                          std::string_view suffix) {
  return state_directory /
         fmt::format("mirror-{:016x}{}", ComputeFingerprint(AsBytes(mirror.path.string())), suffix);
}

Result<PublicationRecord> PublicationRecord::Decode(ByteView payload) {
  ByteReader reader(payload);
  const uint8_t format_version = reader.ReadU8();
  PublicationRecord record{std::string(reader.ReadText()), std::string(reader.ReadText()),
                           SourceIdentity::Read(reader), reader.ReadU64()};
  if (!reader.IsValid() || format_version != kFormatVersion) {
    return MakeError(ErrorCode::kIo, "malformed publication record");
  }
  return record;
}

Bytes PublicationRecord::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(kFormatVersion);
  writer.WriteText(source);
  writer.WriteText(node);
  identity.Write(writer);
  writer.WriteU64(time_ns);
  return payload;
}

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
  PublicationRecord successor{source, next_node, next.identity, next.time_ns};
  if (node.empty() || next.time_ns > time_ns) {
    return successor;
  }
  if (next.identity == identity) {
    // An earlier time can be that of an office which has yet to get a build and its rollback.
    return next.time_ns == time_ns ? successor : *this;
  }
  // The files of a rollback can have their old times.
  return next_node == node
             ? std::optional(PublicationRecord{source, node, next.identity, next.scan_time_ns})
             : std::nullopt;
}

}  // namespace vantage::transfer
