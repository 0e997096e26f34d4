#include "enrolment/messages.h"

#include <utility>

#include "base/text.h"
#include "membership/common_fields.h"
#include "membership/invitation.h"

namespace vantage {
namespace {

// Requests are padded to this size and no reply is larger, so an office amplifies no spoofed
// request.
constexpr size_t kMinRequestSize = 640;
constexpr size_t kMaxRefusalSize = 400;
constexpr std::string_view kJoinLabel = "vantage join request";
constexpr std::string_view kRenewalLabel = "vantage renewal";
// The tag of a reply's only extension.
constexpr uint8_t kReferralsTag = 1;

static_assert(2 + kPublicKeySize + kMaxCertificateSize + kMaxExtensionsSize <= kMinRequestSize);

// An unknown outcome counts as kDenied.
enum class Outcome : uint8_t { kDenied = 0, kGranted = 1, kUnavailable = 2 };

void WriteFields(const JoinRequest& request, ByteWriter& writer) {
  writer.WriteU64(static_cast<uint64_t>(request.office));
  writer.WriteU8(request.accepts_any_office ? 1 : 0);
  writer.WriteU64(request.invitation_id);
  writer.WriteText(request.name);
  writer.WriteBytes(request.key.bytes);
}

void WriteFields(const RenewalRequest& request, ByteWriter& writer) {
  request.certificate.Write(writer);
}

void WriteFields(const CertificateReply& reply, ByteWriter& writer) {
  writer.WriteBytes(reply.key.bytes);
  if (reply.certificate) {
    writer.WriteU8(static_cast<uint8_t>(Outcome::kGranted));
    reply.certificate->Write(writer);
    return;
  }
  const Error& error = reply.certificate.error();
  writer.WriteU8(static_cast<uint8_t>(error.code == ErrorCode::kUnreachable ? Outcome::kUnavailable
                                                                            : Outcome::kDenied));
  writer.WriteText(error.message.substr(0, kMaxRefusalSize));
}

// Everything before the signature.
Bytes EncodeFields(const auto& message) {
  Bytes encoded;
  ByteWriter writer(encoded);
  Extensions extensions = message.unknown_extensions;
  if constexpr (requires { message.referrals; }) {
    for (const SocketAddress& address : message.referrals) {
      ByteWriter value(extensions[kReferralsTag]);
      value.WriteBytes(address.ip);
      value.WriteU16(address.port);
    }
  }
  WriteSignedFormat(writer, extensions);
  WriteFields(message, writer);
  WriteExtensions(writer, extensions);
  return encoded;
}

Bytes EncodeBody(const auto& message) {
  Bytes body = EncodeFields(message);
  if constexpr (requires { message.signature; }) {
    ByteWriter(body).WriteBytes(message.signature);
    body.resize(std::max(body.size(), kMinRequestSize));
  }
  return body;
}

Result<Certificate> ReadOutcome(ByteReader& reader) {
  const Outcome outcome{reader.ReadU8()};
  if (outcome == Outcome::kGranted) {
    return Certificate::Read(reader);
  }
  return MakeError(outcome == Outcome::kUnavailable ? ErrorCode::kUnreachable : ErrorCode::kDenied,
                   "{}", MaskUnprintable(reader.ReadText()));
}

EnrolmentMessage ReadMessage(SetupType type, ByteReader& reader) {
  if (type != SetupType::kCertificateReply && reader.PeekRemaining().size() < kMinRequestSize) {
    reader.Invalidate();
  }
  const SignedFormat format = ReadSignedFormat(reader);
  if (type == SetupType::kJoinRequest) {
    return JoinRequest{.office = NodeId{reader.ReadU64()},
                       .accepts_any_office = ReadFlags(reader, 1) != 0,
                       .invitation_id = reader.ReadU64(),
                       .name = ReadName(reader),
                       .key = {reader.ReadArray<kPublicKeySize>()},
                       .unknown_extensions = ReadExtensions(reader, format),
                       .signature = reader.ReadArray<kSignatureSize>()};
  }
  if (type == SetupType::kRenewalRequest) {
    return RenewalRequest{Certificate::Read(reader), ReadExtensions(reader, format),
                          reader.ReadArray<kSignatureSize>()};
  }
  CertificateReply reply{
      {reader.ReadArray<kPublicKeySize>()}, ReadOutcome(reader), ReadExtensions(reader, format)};
  TakeExtension(reader, reply.unknown_extensions, kReferralsTag, [&](ByteReader& value) {
    do {
      reply.referrals.push_back(
          {.ip = value.ReadArray<sizeof(IpAddress)>(), .port = value.ReadU16()});
    } while (value.IsValid() && !value.IsEmpty());
  });
  return reply;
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

JoinRequest JoinRequest::Sign(const Secret& secret, JoinRequest request) {
  request.invitation_id = GetInvitationId(secret);
  request.signature = GetInvitationKey(secret).SignMessage(kJoinLabel, EncodeFields(request));
  return request;
}

bool JoinRequest::IsSignedBy(const VerifyingKey& invitation_key) const {
  return invitation_key.VerifySignature(kJoinLabel, EncodeFields(*this), signature);
}

RenewalRequest RenewalRequest::Sign(const Identity& identity, Extensions extensions) {
  RenewalRequest request{identity.certificate, std::move(extensions)};
  request.signature = identity.signing_key.SignMessage(kRenewalLabel, EncodeFields(request));
  return request;
}

bool RenewalRequest::IsAuthentic() const {
  return certificate.key.VerifySignature(kRenewalLabel, EncodeFields(*this), signature);
}

Bytes SealEnrolmentMessage(MeshCipher& cipher, const EnrolmentMessage& message) {
  const auto type =
      static_cast<SetupType>(static_cast<size_t>(SetupType::kJoinRequest) + message.index());
  Bytes datagram;
  ByteWriter writer(datagram);
  WriteSetupHeader(type, writer);
  writer.WriteBytes(
      cipher.Seal(type, std::visit([](const auto& value) { return EncodeBody(value); }, message)));
  return datagram;
}

std::optional<EnrolmentMessage> OpenEnrolmentMessage(MeshCipher& cipher,
                                                     const SetupDatagram& datagram) {
  const Bytes body = cipher.Open(datagram.type, datagram.body).value_or(Bytes());
  ByteReader reader(body);
  EnrolmentMessage message = ReadMessage(datagram.type, reader);
  return reader.IsValid() ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace vantage
