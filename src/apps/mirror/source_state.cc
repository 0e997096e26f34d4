#include "mirror/source_state.h"

namespace vantage::transfer {

Result<SourceIdentity> SourceIdentity::FromManifest(const Version& version,
                                                    const Manifest& manifest) {
  Sha256Hasher hasher;
  const auto add_entry = [&](const Entry& entry) {
    const uint16_t mode = entry.type == EntryType::kFile ? entry.mode : 0;
    hasher.Update(AsBytes(fmt::format("{} {:o};", static_cast<int>(entry.type), mode)));
    return Result<>();
  };
  return manifest.VisitEntries(add_entry).map(
      [&] { return SourceIdentity{version, hasher.Finish()}; });
}

SourceIdentity SourceIdentity::Read(ByteReader& reader) {
  return {reader.ReadArray<sizeof(Version)>(), reader.ReadArray<sizeof(Sha256Digest)>()};
}

void SourceIdentity::Write(ByteWriter& writer) const {
  writer.WriteBytes(version);
  writer.WriteBytes(attribute_digest);
}

Result<SourceState> SourceState::Decode(ByteView payload) {
  ByteReader reader(payload);
  SourceState state{.problem = std::string(reader.ReadText())};
  if (reader.ReadBoundedU8(1) != 0) {
    state.publication = {SourceIdentity::Read(reader), reader.ReadU64(), reader.ReadU64()};
  }
  if (!reader.IsValid() || state.problem.size() > kMaxPathSize) {
    return MakeProtocolError("malformed source state");
  }
  return state;
}

Bytes SourceState::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteText(std::string_view(problem).substr(0, kMaxPathSize));
  writer.WriteU8(publication ? 1 : 0);
  if (publication) {
    publication->identity.Write(writer);
    writer.WriteU64(publication->time_ns);
    writer.WriteU64(publication->scan_time_ns);
  }
  return payload;
}

}  // namespace vantage::transfer
