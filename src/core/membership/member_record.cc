#include "membership/member_record.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "base/text.h"
#include "membership/common_fields.h"

namespace vantage {
namespace {

constexpr std::string_view kRecordLabel = "vantage member record";
constexpr uint8_t kRelayEnabledFlag = 1;
constexpr uint8_t kUnlistedServicesFlag = 2;
constexpr size_t kIpv4Size = 4;
// The tags of a record's extensions.
constexpr uint8_t kFeaturesTag = 1;
constexpr uint8_t kHostTableTag = 2;
constexpr uint8_t kTcpPortTag = 3;

void WriteAddress(ByteWriter& writer, const SocketAddress& address) {
  writer.WriteBlob(ByteView(address.ip).last(address.IsIpv4() ? kIpv4Size : address.ip.size()));
  writer.WriteU16(address.port);
}

SocketAddress ReadAddress(ByteReader& reader) {
  const size_t ip_size = reader.ReadU8();
  SocketAddress address;
  if (ip_size == kIpv4Size) {
    address = SocketAddress::FromIpv4(reader.ReadU32(), 0);
  } else if (ip_size == address.ip.size()) {
    address.ip = reader.ReadArray<sizeof(IpAddress)>();
  } else {
    reader.Invalidate();
  }
  address.port = reader.ReadU16();
  return address;
}

Extensions CollectExtensions(const RecordContent& content) {
  Extensions extensions = content.unknown_extensions;
  if (content.features != 0) {
    ByteWriter(extensions[kFeaturesTag]).WriteVarint(content.features);
  }
  if (content.host_table_digest) {
    extensions[kHostTableTag] = CopyBytes(*content.host_table_digest);
  }
  if (content.tcp_port != 0) {
    ByteWriter(extensions[kTcpPortTag]).WriteU16(content.tcp_port);
  }
  return extensions;
}

Bytes EncodeSignedFields(const Certificate& certificate, const RecordContent& content) {
  Bytes encoded;
  ByteWriter writer(encoded);
  const Extensions extensions = CollectExtensions(content);
  WriteSignedFormat(writer, extensions);
  certificate.Write(writer);
  writer.WriteVarint(content.version);
  writer.WriteU64(content.incarnation);
  writer.WriteBytes(content.setup_key.bytes);
  writer.WriteBytes(content.next_setup_key.bytes);
  writer.WriteU8((content.relay_enabled ? kRelayEnabledFlag : 0) |
                 (content.has_unlisted_services ? kUnlistedServicesFlag : 0));
  writer.WriteU8(static_cast<uint8_t>(content.addresses.size()));
  for (const SocketAddress& address : content.addresses) {
    WriteAddress(writer, address);
  }
  writer.WriteU8(static_cast<uint8_t>(content.rendezvous_offices.size()));
  for (const NodeId office : content.rendezvous_offices) {
    writer.WriteU64(static_cast<uint64_t>(office));
  }
  WriteNameList(writer, content.services);
  writer.WriteText(content.software_version);
  WriteExtensions(writer, extensions);
  return encoded;
}

RecordContent ReadContent(ByteReader& reader, SignedFormat format) {
  RecordContent content{.version = reader.ReadVarint(),
                        .incarnation = reader.ReadU64(),
                        .setup_key = {reader.ReadArray<kPublicKeySize>()},
                        .next_setup_key = {reader.ReadArray<kPublicKeySize>()}};
  const uint8_t flags = ReadFlags(reader, kRelayEnabledFlag | kUnlistedServicesFlag);
  content.relay_enabled = (flags & kRelayEnabledFlag) != 0;
  content.has_unlisted_services = (flags & kUnlistedServicesFlag) != 0;
  content.addresses.resize(reader.ReadBoundedU8(kMaxRecordAddressCount));
  for (SocketAddress& address : content.addresses) {
    address = ReadAddress(reader);
  }
  content.rendezvous_offices.resize(reader.ReadBoundedU8(kMaxRendezvousOfficeCount));
  for (NodeId& office : content.rendezvous_offices) {
    office = NodeId{reader.ReadU64()};
  }
  content.services = ReadNameList(reader);
  content.software_version =
      AsText(reader.ReadBytes(reader.ReadBoundedU8(kMaxSoftwareVersionSize)));
  if (!std::ranges::all_of(content.software_version, IsPrintableAscii)) {
    reader.Invalidate();
  }
  content.unknown_extensions = ReadExtensions(reader, format);
  TakeExtension(reader, content.unknown_extensions, kFeaturesTag,
                [&](ByteReader& value) { content.features = value.ReadVarint(); });
  TakeExtension(reader, content.unknown_extensions, kHostTableTag, [&](ByteReader& value) {
    content.host_table_digest = value.ReadArray<sizeof(HostTableDigest)>();
  });
  TakeExtension(reader, content.unknown_extensions, kTcpPortTag,
                [&](ByteReader& value) { content.tcp_port = value.ReadU16(); });
  return content;
}

template <typename Container>
void Truncate(Container& container, size_t max_size) {
  container.resize(std::min(container.size(), max_size));
}

void FitServices(const Certificate& certificate, RecordContent& content) {
  std::vector<std::string> services = std::exchange(content.services, {});
  size_t size = EncodeSignedFields(certificate, content).size() + kSignatureSize;
  for (std::string& service : services) {
    CheckInvariant(IsNormalizedName(service), "service names are normalized");
    if (size + 1 + service.size() > kMaxRecordSize || content.services.size() == kMaxNameListSize) {
      content.has_unlisted_services = true;
      return;
    }
    size += 1 + service.size();
    content.services.push_back(std::move(service));
  }
}

}  // namespace

MemberRecord::MemberRecord(RecordContent content, Certificate certificate, Bytes encoded)
    : RecordContent(std::move(content)),
      certificate_(std::move(certificate)),
      encoded_(std::move(encoded)),
      id_(certificate_.GetId()),
      fingerprint_(ComputeFingerprint(encoded_)) {}

MemberRecordPtr MemberRecord::Sign(const Identity& identity, RecordContent content) {
  Truncate(content.addresses, kMaxRecordAddressCount);
  Truncate(content.rendezvous_offices, kMaxRendezvousOfficeCount);
  std::erase_if(content.software_version, std::not_fn(IsPrintableAscii));
  Truncate(content.software_version, kMaxSoftwareVersionSize);
  FitServices(identity.certificate, content);

  Bytes encoded = EncodeSignedFields(identity.certificate, content);
  const Signature signature = identity.signing_key.SignMessage(kRecordLabel, encoded);
  ByteWriter(encoded).WriteBytes(signature);
  return MemberRecordPtr(
      new MemberRecord(std::move(content), identity.certificate, std::move(encoded)));
}

Result<MemberRecordPtr> MemberRecord::Verify(ByteView encoded, const VerifyingKey& ca_key,
                                             VerificationCache& cache) {
  if (encoded.size() > kMaxRecordSize) {
    return MakeDecodeError("member record", encoded);
  }
  const Sha256Digest digest = VerificationCache::GetRecordDigest(ca_key, encoded);
  if (MemberRecordPtr cached = cache.FindRecord(digest)) {
    return cached;
  }
  ByteReader reader(encoded);
  const SignedFormat format = ReadSignedFormat(reader);
  Certificate certificate = Certificate::Read(reader);
  RecordContent content = ReadContent(reader, format);
  const Signature signature = reader.ReadArray<kSignatureSize>();
  if (!reader.IsComplete()) {
    return MakeDecodeError("member record", encoded);
  }
  if (const Result<> chain = certificate.VerifyChain(ca_key, cache); !chain) {
    return tl::unexpected(chain.error());
  }
  if (!cache.VerifySignature(certificate.key, kRecordLabel,
                             encoded.first(encoded.size() - kSignatureSize), signature)) {
    return MakeError(ErrorCode::kDenied, "the record of {} has an invalid signature: version={}",
                     certificate.name, content.version);
  }
  MemberRecordPtr record(
      new MemberRecord(std::move(content), std::move(certificate), CopyBytes(encoded)));
  cache.InsertRecord(digest, record);
  return record;
}

bool MemberRecord::IsNewerThan(const MemberRecord& other) const {
  return std::tie(certificate_.issued_at, version, fingerprint_) >
         std::tie(other.certificate_.issued_at, other.version, other.fingerprint_);
}

}  // namespace vantage
