#include "swarm/messages.h"

#include <algorithm>

#include "wire/byte_io.h"

namespace vantage::swarm {
namespace {

constexpr std::string_view kGrantLabel = "vantage swarm grant";
constexpr size_t kMaxListSize = 255;

Bytes EncodeGrantClaims(const SwarmId& swarm, const CertificateClaims& reader, WallTime issued_at) {
  Bytes claims;
  ByteWriter writer(claims);
  writer.WriteBytes(swarm);
  writer.WriteU64(issued_at.time_since_epoch().count());
  writer.WriteText(reader.name);
  for (const std::string& group : reader.groups) {
    writer.WriteText(group);
  }
  return claims;
}

// 40 bits of seconds, so that no difference overflows.
void WriteTime(WallTime time, ByteWriter& writer) {
  writer.WriteUnsigned(time.time_since_epoch().count(), 5);
}
WallTime ReadTime(ByteReader& reader) {
  return WallTime(std::chrono::seconds(reader.ReadUnsigned(5)));
}

// In units of 1,000 bytes per second.
void WriteRate(Bandwidth rate, ByteWriter& writer) {
  writer.WriteU24(static_cast<uint32_t>(std::min(rate.ToBytesPerSecond() / 1000, 16'777'215.0)));
}
Bandwidth ReadRate(ByteReader& reader) {
  return Bandwidth::FromBytesPerSecond(reader.ReadU24() * 1000.0);
}

void WriteGrant(const Grant& grant, ByteWriter& writer) {
  WriteTime(grant.issued_at, writer);
  writer.WriteBytes(grant.signature);
}
Grant ReadGrant(ByteReader& reader) {
  return {ReadTime(reader), reader.ReadArray<kSignatureSize>()};
}

void WriteIds(std::span<const NodeId> ids, ByteWriter& writer) {
  ids = ids.first(std::min(ids.size(), kMaxListSize));
  writer.WriteU8(static_cast<uint8_t>(ids.size()));
  for (const NodeId id : ids) {
    writer.WriteU64(static_cast<uint64_t>(id));
  }
}
std::vector<NodeId> ReadIds(ByteReader& reader) {
  std::vector<NodeId> ids(reader.ReadU8());
  std::ranges::generate(ids, [&] { return NodeId{reader.ReadU64()}; });
  return ids;
}

TrackerReply::OriginState ReadOriginState(ByteReader& reader) {
  using OriginState = TrackerReply::OriginState;
  return OriginState{reader.ReadBoundedU8(static_cast<size_t>(OriginState::kAvailable))};
}

template <typename T>
Result<T> CheckDecoding(const ByteReader& reader, std::string_view name, T value) {
  if (!reader.IsValid()) {
    return MakeError(ErrorCode::kInvalidArgument, "malformed {}", name);
  }
  return value;
}

}  // namespace

SwarmId ComputeSwarmId(NodeId origin, std::string_view share, const Sha256Digest& version) {
  Bytes input;
  ByteWriter writer(input);
  writer.WriteU64(static_cast<uint64_t>(origin));
  writer.WriteText(share);
  writer.WriteBytes(version);
  return ComputeSha256(PrependLabel("vantage swarm", input));
}

// A piece crosses each hop whole, so a short download needs small ones.
size_t GetTargetPieceSize(uint64_t total_size) {
  return std::clamp<uint64_t>(total_size / 4096, uint64_t{32} << 10, uint64_t{1} << 20);
}

size_t GetManifestPieceSize(uint64_t manifest_size) {
  return std::clamp<uint64_t>(manifest_size / 64, uint64_t{32} << 10, uint64_t{256} << 10);
}

Grant Grant::Issue(const SigningKey& key, const SwarmId& swarm, const CertificateClaims& reader,
                   WallTime now) {
  return {now, key.SignMessage(kGrantLabel, EncodeGrantClaims(swarm, reader, now))};
}

bool Grant::IsSignedFor(const VerifyingKey& key, const SwarmId& swarm,
                        const CertificateClaims& reader) const {
  return key.VerifySignature(kGrantLabel, EncodeGrantClaims(swarm, reader, issued_at), signature);
}

Result<Announcement> Announcement::Decode(ByteView payload) {
  ByteReader reader(payload);
  Announcement result{
      .swarm = reader.ReadArray<sizeof(SwarmId)>(),
      .is_downloading = reader.ReadBoundedU8(1) != 0,
      .is_serving = reader.ReadBoundedU8(1) != 0,
      .profile = {Reachability{reader.ReadBoundedU8(static_cast<size_t>(Reachability::kSymmetric))},
                  reader.ReadU64(), reader.ReadU64(), ReadRate(reader)},
      .reader_count = reader.ReadU16(),
      .missing_size = reader.ReadUnsigned(5),
      .vacancy_count = reader.ReadBoundedU8(kMaxCandidateCount),
      .known_sources = ReadIds(reader),
      .failed_sources = ReadIds(reader),
      .share = std::string(reader.ReadText())};
  return CheckDecoding(reader, "announcement", std::move(result));
}

Bytes Announcement::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteBytes(swarm);
  writer.WriteU8(is_downloading ? 1 : 0);
  writer.WriteU8(is_serving ? 1 : 0);
  writer.WriteU8(static_cast<uint8_t>(profile.reachability));
  writer.WriteU64(profile.site_key);
  writer.WriteU64(profile.region_key);
  WriteRate(profile.upload_rate, writer);
  writer.WriteU16(static_cast<uint16_t>(reader_count));
  writer.WriteUnsigned(std::min(missing_size, (uint64_t{1} << 40) - 1), 5);
  writer.WriteU8(vacancy_count);
  WriteIds(known_sources, writer);
  WriteIds(failed_sources, writer);
  writer.WriteText(share);
  return payload;
}

Result<Denial> Denial::Decode(ByteView payload) {
  ByteReader reader(payload);
  Denial result{reader.ReadArray<sizeof(SwarmId)>(), ReadTime(reader), ReadIds(reader)};
  return CheckDecoding(reader, "denial", std::move(result));
}

Bytes Denial::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteBytes(swarm);
  WriteTime(origin_time, writer);
  WriteIds(readers, writer);
  return payload;
}

Result<TrackerReply> TrackerReply::Decode(ByteView payload) {
  ByteReader reader(payload);
  TrackerReply result{.status = Status{reader.ReadBoundedU8(static_cast<size_t>(Status::kDenied))},
                      .origin_key = {reader.ReadArray<kPublicKeySize>()},
                      .origin_time = ReadTime(reader),
                      .interval = std::chrono::milliseconds(reader.ReadU24()),
                      .origin_state = ReadOriginState(reader),
                      .counts = {reader.ReadU32(), reader.ReadU32()},
                      .median_missing_size = reader.ReadUnsigned(5)};
  if (reader.ReadBoundedU8(1) != 0) {
    result.grant = ReadGrant(reader);
  }
  result.candidates.resize(reader.ReadBoundedU8(kMaxCandidateCount));
  for (Candidate& candidate : result.candidates) {
    candidate = {NodeId{reader.ReadU64()}, ReadRate(reader), reader.ReadBoundedU8(1) != 0};
  }
  if (reader.ReadBoundedU8(1) != 0) {
    result.version_swarm = reader.ReadArray<sizeof(SwarmId)>();
    result.version_origin_state = ReadOriginState(reader);
  }
  return CheckDecoding(reader, "tracker reply", std::move(result));
}

Bytes TrackerReply::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(static_cast<uint8_t>(status));
  writer.WriteBytes(origin_key.bytes);
  WriteTime(origin_time, writer);
  writer.WriteU24(static_cast<uint32_t>(interval / 1ms));
  writer.WriteU8(static_cast<uint8_t>(origin_state));
  writer.WriteU32(static_cast<uint32_t>(counts.reader_count));
  writer.WriteU32(static_cast<uint32_t>(counts.holder_count));
  writer.WriteUnsigned(median_missing_size, 5);
  writer.WriteU8(grant ? 1 : 0);
  if (grant) {
    WriteGrant(*grant, writer);
  }
  writer.WriteU8(static_cast<uint8_t>(candidates.size()));
  for (const Candidate& candidate : candidates) {
    writer.WriteU64(static_cast<uint64_t>(candidate.id));
    WriteRate(candidate.expected_rate, writer);
    writer.WriteU8(candidate.needs_relay ? 1 : 0);
  }
  writer.WriteU8(version_swarm ? 1 : 0);
  if (version_swarm) {
    writer.WriteBytes(*version_swarm);
    writer.WriteU8(static_cast<uint8_t>(version_origin_state));
  }
  return payload;
}

Result<Subscription> Subscription::Decode(ByteView payload) {
  ByteReader reader(payload);
  const Subscription result{reader.ReadArray<sizeof(SwarmId)>(), ReadGrant(reader)};
  return CheckDecoding(reader, "subscription", result);
}

Bytes Subscription::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteBytes(swarm);
  WriteGrant(grant, writer);
  return payload;
}

Result<PieceMessage> PieceMessage::Decode(ByteView payload) {
  ByteReader reader(payload);
  const PieceMessage result{reader.ReadU24(), reader.ReadRemaining()};
  return CheckDecoding(reader, "piece message", result);
}

Bytes PieceMessage::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU24(index);
  writer.WriteBytes(data);
  return payload;
}

Bytes EncodeIndices(std::span<const PieceIndex> indices) {
  Bytes payload;
  ByteWriter writer(payload);
  for (PieceIndex next_index = 0; const PieceIndex index : indices) {
    writer.WriteVarint(index - std::exchange(next_index, index + 1));
  }
  return payload;
}

Result<std::vector<PieceIndex>> DecodeIndices(ByteView payload) {
  ByteReader reader(payload);
  std::vector<PieceIndex> indices;
  for (uint64_t index = 0; !reader.IsEmpty(); ++index) {
    index += reader.ReadVarint();
    if (index >= kMaxPieceCount) {
      reader.Invalidate();
    }
    indices.push_back(static_cast<PieceIndex>(index));
  }
  return CheckDecoding(reader, "piece list", std::move(indices));
}

}  // namespace vantage::swarm
