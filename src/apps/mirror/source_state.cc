#include "mirror/source_state.h"

#include "transfer/field_codec.h"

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

Result<SourceState> SourceState::Decode(ByteView payload) {
  std::optional<SourceState> state = DecodeFields<SourceState>(payload);
  if (!state || state->problem.size() > kMaxPathSize ||
      (state->publication && state->publication->origin.size() > kMaxNameSize)) {
    return MakeProtocolError("malformed source state");
  }
  return *std::move(state);
}

Bytes SourceState::Encode() const {
  return EncodeFields(publication, problem.substr(0, kMaxPathSize));
}

}  // namespace vantage::transfer
