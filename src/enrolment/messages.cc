#include "enrolment/messages.h"

#include <utility>

#include "base/text.h"
#include "membership/common_fields.h"

namespace vantage {
namespace {

// Requests are padded to this size and no reply is larger, so an office amplifies no spoofed
// request.
constexpr size_t kRequestBodySize = 640;
constexpr size_t kMaxRefusalSize = 400;
constexpr std::string_view kRenewalLabel = "vantage renewal";

static_assert(kMaxCertificateSize + kSignatureSize <= kRequestBodySize);

Bytes EncodeTaggedFields(const JoinRequest& request) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.WriteU64(static_cast<uint64_t>(request.office));
  writer.WriteU64(request.invitation_id);
  writer.WriteText(request.name);
  writer.WriteBytes(request.key.bytes);
  return bytes;
}

Sha256Digest ComputeTag(const JoinRequest& request, const Secret& secret) {
  return DeriveSecret(secret, "vantage join request", EncodeTaggedFields(request));
}

Bytes EncodeRequest(SetupType type, ByteView fields, ByteView authenticator) {
  Bytes datagram(kSetupHeaderSize + kRequestBodySize);
  ByteWriter writer((MutableByteView(datagram)));
  WriteSetupHeader(type, writer);
  writer.WriteBytes(fields);
  writer.WriteBytes(authenticator);
  return datagram;
}

}  // namespace

std::optional<SetupDatagram> ParseEnrolmentDatagram(ByteView datagram) {
  if (IsLinkPacket(datagram)) {
    return std::nullopt;
  }
  const std::optional<SetupDatagram> setup = ParseSetupDatagram(datagram);
  return setup && setup->version == kProtocolVersion && setup->type >= SetupType::kJoinRequest &&
                 setup->type <= SetupType::kCertificateReply
             ? setup
             : std::nullopt;
}

uint64_t GetInvitationId(const Secret& secret) {
  return ComputeFingerprint(DeriveSecret(secret, "vantage invitation id"));
}

JoinRequest JoinRequest::Create(std::string_view office, const Secret& secret, std::string name,
                                const VerifyingKey& key) {
  JoinRequest request{GetNodeId(office), GetInvitationId(secret), std::move(name), key};
  request.tag = ComputeTag(request, secret);
  return request;
}

std::optional<JoinRequest> JoinRequest::Parse(ByteView body) {
  ByteReader reader(body);
  JoinRequest request{.office = NodeId{reader.ReadU64()},
                      .invitation_id = reader.ReadU64(),
                      .name = ReadName(reader),
                      .key = {reader.ReadArray<kPublicKeySize>()},
                      .tag = reader.ReadArray<sizeof(Sha256Digest)>()};
  return reader.IsValid() && body.size() == kRequestBodySize ? std::optional(std::move(request))
                                                             : std::nullopt;
}

Bytes JoinRequest::EncodeDatagram() const {
  return EncodeRequest(SetupType::kJoinRequest, EncodeTaggedFields(*this), tag);
}

bool JoinRequest::IsAuthentic(const Secret& secret) const {
  return IsEqualConstantTime(tag, ComputeTag(*this, secret));
}

RenewalRequest RenewalRequest::Create(const Identity& identity) {
  return {identity.certificate,
          identity.signing_key.SignMessage(kRenewalLabel, identity.certificate.Encode())};
}

std::optional<RenewalRequest> RenewalRequest::Parse(ByteView body) {
  ByteReader reader(body);
  RenewalRequest request{Certificate::Read(reader), reader.ReadArray<kSignatureSize>()};
  return reader.IsValid() && body.size() == kRequestBodySize ? std::optional(std::move(request))
                                                             : std::nullopt;
}

Bytes RenewalRequest::EncodeDatagram() const {
  return EncodeRequest(SetupType::kRenewalRequest, certificate.Encode(), signature);
}

bool RenewalRequest::IsAuthentic() const {
  return certificate.key.VerifySignature(kRenewalLabel, certificate.Encode(), signature);
}

std::optional<CertificateReply> CertificateReply::Parse(ByteView body) {
  ByteReader reader(body);
  CertificateReply reply{.key = {reader.ReadArray<kPublicKeySize>()}};
  if (ReadFlags(reader, 1) == 1) {
    reply.certificate = Certificate::Read(reader);
  } else {
    reply.certificate = MakeError(ErrorCode::kDenied, "{}", MaskUnprintable(reader.ReadText()));
  }
  return reader.IsComplete() ? std::optional(std::move(reply)) : std::nullopt;
}

Bytes CertificateReply::EncodeDatagram() const {
  Bytes datagram;
  ByteWriter writer(datagram);
  WriteSetupHeader(SetupType::kCertificateReply, writer);
  writer.WriteBytes(key.bytes);
  writer.WriteU8(certificate ? 1 : 0);
  if (certificate) {
    certificate->Write(writer);
  } else {
    writer.WriteText(certificate.error().message.substr(0, kMaxRefusalSize));
  }
  return datagram;
}

}  // namespace vantage
