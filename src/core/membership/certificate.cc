#include "membership/certificate.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <utility>

#include "membership/common_fields.h"

namespace vantage {
namespace {

constexpr std::string_view kIntermediateLabel = "vantage intermediate";
constexpr std::string_view kCertificateLabel = "vantage certificate";
// Tags of a certificate's extensions.
constexpr uint8_t kNotRenewableTag = 1;
constexpr uint8_t kInvitationUseTag = 2;
constexpr uint8_t kFormerSignersTag = 3;

Bytes EncodeSignedFields(const IntermediateCertificate& intermediate) {
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.WriteText(intermediate.name);
  writer.WriteBytes(intermediate.key.bytes);
  WriteWallTime(writer, intermediate.issued_at);
  WriteWallTime(writer, intermediate.expires_at);
  WriteExtensions(writer, intermediate.unknown_extensions);
  return encoded;
}

Extensions CollectExtensions(const CertificateClaims& claims) {
  Extensions extensions = claims.unknown_extensions;
  if (!claims.is_renewable) {
    extensions[kNotRenewableTag] = {};
  }
  if (claims.invitation_use) {
    ByteWriter writer(extensions[kInvitationUseTag]);
    writer.WriteU64(claims.invitation_use->invitation_id);
    writer.WriteU16(claims.invitation_use->index);
  }
  for (const FormerSigner& signer : claims.former_signers) {
    ByteWriter writer(extensions[kFormerSignersTag]);
    signer.Write(writer);
  }
  return extensions;
}

void ReadClaimExtensions(ByteReader& reader, SignedFormat format, CertificateClaims& claims) {
  claims.unknown_extensions = ReadExtensions(reader, format);
  TakeExtension(reader, claims.unknown_extensions, kNotRenewableTag,
                [&](ByteReader&) { claims.is_renewable = false; });
  TakeExtension(reader, claims.unknown_extensions, kInvitationUseTag, [&](ByteReader& value) {
    claims.invitation_use = {.invitation_id = value.ReadU64(), .index = value.ReadU16()};
  });
  TakeExtension(reader, claims.unknown_extensions, kFormerSignersTag, [&](ByteReader& value) {
    do {
      claims.former_signers.push_back(FormerSigner::Read(value));
    } while (value.IsValid() && !value.IsEmpty());
  });
}

Bytes EncodeSignedFields(const Certificate& certificate) {
  Bytes encoded;
  ByteWriter writer(encoded);
  const Extensions extensions = CollectExtensions(certificate);
  WriteSignedFormat(writer, extensions);
  writer.WriteText(certificate.name);
  writer.WriteU8(static_cast<uint8_t>(certificate.role));
  WriteNameList(writer, certificate.groups);
  writer.WriteBytes(certificate.key.bytes);
  WriteWallTime(writer, certificate.issued_at);
  WriteWallTime(writer, certificate.expires_at);
  WriteOptionalIntermediate(writer, certificate.intermediate);
  WriteExtensions(writer, extensions);
  return encoded;
}

Result<> CheckIssuerScope(const Certificate& certificate) {
  if (certificate.intermediate && certificate.role == Role::kOffice &&
      certificate.name != certificate.intermediate->name) {
    return MakeError(ErrorCode::kDenied,
                     "the intermediate of {} cannot sign the office certificate of {}",
                     certificate.intermediate->name, certificate.name);
  }
  return {};
}

Result<> NormalizeClaims(CertificateClaims& claims) {
  Result<std::string> name = NormalizeName(claims.name);
  if (!name) {
    return tl::unexpected(name.error());
  }
  claims.name = std::move(*name);
  for (std::string& group : claims.groups) {
    Result<std::string> normalized = NormalizeName(group);
    if (!normalized) {
      return tl::unexpected(normalized.error());
    }
    group = std::move(*normalized);
  }
  std::ranges::sort(claims.groups);
  claims.groups.erase(std::ranges::unique(claims.groups).begin(), claims.groups.end());
  size_t names_size = claims.name.size();
  for (const std::string& group : claims.groups) {
    names_size += 1 + group.size();
  }
  if (names_size > kMaxCertifiedNamesSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the name and groups of {} are too long for a certificate: size={}, "
                     "max_size={}, group_count={}",
                     claims.name, names_size, kMaxCertifiedNamesSize, claims.groups.size());
  }
  claims.issued_at = ClampWallTime(claims.issued_at);
  claims.expires_at = ClampWallTime(claims.expires_at);
  return {};
}

}  // namespace

std::string FormatWallTime(WallTime time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}",
                     fmt::gmtime(ClampWallTime(time).time_since_epoch().count()));
}

IntermediateCertificate IntermediateCertificate::Read(ByteReader& reader) {
  const SignedFormat format = ReadSignedFormat(reader);
  return {.name = ReadName(reader),
          .key = {reader.ReadArray<kPublicKeySize>()},
          .issued_at = ReadWallTime(reader),
          .expires_at = ReadWallTime(reader),
          .unknown_extensions = ReadExtensions(reader, format),
          .signature = reader.ReadArray<kSignatureSize>()};
}

void IntermediateCertificate::Write(ByteWriter& writer) const {
  WriteSignedFormat(writer, unknown_extensions);
  writer.WriteBytes(EncodeSignedFields(*this));
  writer.WriteBytes(signature);
}

bool IntermediateCertificate::IsSignedBy(const VerifyingKey& ca_key,
                                         VerificationCache& cache) const {
  return cache.VerifySignature(ca_key, kIntermediateLabel, EncodeSignedFields(*this), signature);
}

bool VerifyIssuerSignature(const std::optional<IntermediateCertificate>& intermediate,
                           const VerifyingKey& ca_key, std::string_view label, ByteView message,
                           const Signature& signature, VerificationCache& cache) {
  return (!intermediate || intermediate->IsSignedBy(ca_key, cache)) &&
         cache.VerifySignature(intermediate ? intermediate->key : ca_key, label, message,
                               signature);
}

bool CertificateClaims::IsSameEnrolment(const CertificateClaims& other) const {
  return key == other.key && issued_at == other.issued_at && name == other.name &&
         role == other.role && groups == other.groups && invitation_use == other.invitation_use;
}

Certificate Certificate::Read(ByteReader& reader) {
  const size_t initial_size = reader.PeekRemaining().size();
  Certificate certificate;
  const SignedFormat format = ReadSignedFormat(reader);
  certificate.name = ReadName(reader);
  certificate.role = static_cast<Role>(ReadFlags(reader, static_cast<uint8_t>(Role::kOffice)));
  certificate.groups = ReadNameList(reader);
  certificate.key = {reader.ReadArray<kPublicKeySize>()};
  certificate.issued_at = ReadWallTime(reader);
  certificate.expires_at = ReadWallTime(reader);
  certificate.intermediate = ReadOptionalIntermediate(reader);
  ReadClaimExtensions(reader, format, certificate);
  certificate.signature = reader.ReadArray<kSignatureSize>();
  if (initial_size - reader.PeekRemaining().size() > kMaxCertificateSize) {
    reader.Invalidate();
  }
  return certificate;
}

Result<Certificate> Certificate::Decode(ByteView encoded) {
  ByteReader reader(encoded);
  Certificate certificate = Read(reader);
  if (!reader.IsComplete()) {
    return MakeDecodeError("certificate", encoded);
  }
  return certificate;
}

void Certificate::Write(ByteWriter& writer) const { writer.WriteBytes(Encode()); }

Bytes Certificate::Encode() const {
  Bytes encoded = EncodeSignedFields(*this);
  ByteWriter(encoded).WriteBytes(signature);
  return encoded;
}

FormerSigner FormerSigner::Read(ByteReader& reader) {
  return {NodeId{reader.ReadU64()}, ReadWallTime(reader)};
}

void FormerSigner::Write(ByteWriter& writer) const {
  writer.WriteU64(static_cast<uint64_t>(office));
  WriteWallTime(writer, issued_at);
}

bool Certificate::DependsOnOffice(std::string_view office) const {
  return (intermediate && intermediate->name == office) ||
         std::ranges::any_of(former_signers, [&](const FormerSigner& signer) {
           return signer.office == GetNodeId(office);
         });
}

Result<> Certificate::VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const {
  if (!VerifyIssuerSignature(intermediate, ca_key, kCertificateLabel, EncodeSignedFields(*this),
                             signature, cache)) {
    return MakeError(ErrorCode::kDenied, "the certificate of {} was not issued by this mesh's CA",
                     name);
  }
  return CheckIssuerScope(*this);
}

Result<> Certificate::CheckExpiry(WallTime now) const {
  const WallTime expiry =
      intermediate ? std::min(expires_at, intermediate->expires_at) : expires_at;
  if (now >= expiry) {
    return MakeError(ErrorCode::kDenied,
                     "the certificate of {} expired at {}; the local time is {}", name,
                     FormatWallTime(expiry), FormatWallTime(now));
  }
  return {};
}

Result<Certificate> IssueCertificate(const Issuer& issuer, CertificateClaims claims) {
  if (issuer.intermediate) {
    claims.expires_at = std::min(claims.expires_at, issuer.intermediate->expires_at);
  }
  Certificate certificate{std::move(claims), issuer.intermediate};
  if (const Result<> valid =
          NormalizeClaims(certificate).and_then([&] { return CheckIssuerScope(certificate); });
      !valid) {
    return tl::unexpected(valid.error());
  }
  certificate.signature =
      issuer.key.SignMessage(kCertificateLabel, EncodeSignedFields(certificate));
  // Extensions can exceed the size limits.
  return Certificate::Decode(certificate.Encode());
}

Result<IntermediateCertificate> IssueIntermediate(const SigningKey& root_key,
                                                  IntermediateCertificate intermediate) {
  return NormalizeName(intermediate.name).map([&](std::string normalized) {
    intermediate.name = std::move(normalized);
    intermediate.issued_at = ClampWallTime(intermediate.issued_at);
    intermediate.expires_at = ClampWallTime(intermediate.expires_at);
    intermediate.signature =
        root_key.SignMessage(kIntermediateLabel, EncodeSignedFields(intermediate));
    return intermediate;
  });
}

}  // namespace vantage
