#include "membership/invitation.h"

#include <charconv>

#include "base/text.h"
#include "membership/common_fields.h"

namespace vantage {
namespace {

constexpr std::string_view kInvitationLabel = "vantage invitation";
constexpr size_t kMaxInvitationSize = 1024;

Bytes EncodeSignedFields(const Invitation& invitation) {
  Bytes encoded;
  ByteWriter writer(encoded);
  WriteSignedFormat(writer, invitation.unknown_extensions);
  writer.WriteU64(invitation.id);
  writer.WriteBytes(invitation.key.bytes);
  WriteNameList(writer, invitation.terms.groups);
  writer.WriteText(invitation.terms.name);
  WriteWallTime(writer, invitation.terms.expires_at);
  writer.WriteU32(invitation.terms.max_use_count);
  writer.WriteText(invitation.office);
  writer.WriteU8(invitation.needs_majority ? 1 : 0);
  writer.WriteU8(invitation.is_cancelled ? 1 : 0);
  invitation.intermediate.Write(writer);
  WriteExtensions(writer, invitation.unknown_extensions);
  return encoded;
}

}  // namespace

InvitationTerms InvitationTerms::Read(ByteReader& reader) {
  InvitationTerms terms{.groups = ReadNameList(reader),
                        .name = std::string(reader.ReadText()),
                        .expires_at = ReadWallTime(reader),
                        .max_use_count = reader.ReadU32()};
  if ((!terms.name.empty() && !IsNormalizedName(terms.name)) ||
      terms.max_use_count > kMaxUseCount) {
    reader.Invalidate();
  }
  return terms;
}

uint64_t GetInvitationId(const Secret& secret) {
  return ComputeFingerprint(DeriveSecret(secret, "vantage invitation id"));
}

SigningKey GetInvitationKey(const Secret& secret) {
  return SigningKey(DeriveSecret(secret, "vantage invitation key"));
}

std::string FormatInvitationId(uint64_t id) { return fmt::format("{:016x}", id); }

Result<uint64_t> ParseInvitationId(std::string_view text) {
  uint64_t id = 0;
  if (text.size() != 2 * sizeof(id) ||
      std::from_chars(text.begin(), text.end(), id, 16).ptr != text.end()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invitation ID {}: expected 16 hexadecimal digits", QuoteText(text));
  }
  return id;
}

Invitation Invitation::Sign(const Issuer& issuer, Invitation invitation) {
  invitation.intermediate = issuer.intermediate.value();
  invitation.signature = issuer.key.SignMessage(kInvitationLabel, EncodeSignedFields(invitation));
  return invitation;
}

Result<Invitation> Invitation::Decode(ByteView encoded) {
  ByteReader reader(encoded);
  const SignedFormat format = ReadSignedFormat(reader);
  Invitation invitation{.id = reader.ReadU64(),
                        .key = {reader.ReadArray<kPublicKeySize>()},
                        .terms = InvitationTerms::Read(reader),
                        .office = ReadName(reader),
                        .needs_majority = ReadFlags(reader, 1) != 0,
                        .is_cancelled = ReadFlags(reader, 1) != 0,
                        .intermediate = IntermediateCertificate::Read(reader)};
  invitation.unknown_extensions = ReadExtensions(reader, format);
  invitation.signature = reader.ReadArray<kSignatureSize>();
  if (!reader.IsComplete() || encoded.size() > kMaxInvitationSize) {
    return MakeDecodeError("invitation", encoded);
  }
  return invitation;
}

Bytes Invitation::Encode() const {
  Bytes encoded = EncodeSignedFields(*this);
  ByteWriter(encoded).WriteBytes(signature);
  return encoded;
}

Result<> Invitation::VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const {
  if (!VerifyIssuerSignature(intermediate, ca_key, kInvitationLabel, EncodeSignedFields(*this),
                             signature, cache)) {
    return MakeError(ErrorCode::kDenied, "invitation {} was not signed by this mesh's CA",
                     FormatInvitationId(id));
  }
  return {};
}

}  // namespace vantage
