#include "transfer/peer_protocol.h"

#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {

std::filesystem::path GetPeerSocketPath(const std::filesystem::path& api_socket_path) {
  return std::filesystem::path(api_socket_path)
      .replace_extension(".peers" + api_socket_path.extension().string());
}

Result<JoinRequest> JoinRequest::Decode(ByteView payload) {
  ByteReader reader(payload);
  const uint8_t protocol_version = reader.ReadU8();
  JoinRequest request{std::string(reader.ReadText()),
                      std::string(reader.ReadText()),
                      reader.ReadArray<sizeof(Version)>(),
                      reader.ReadVarint(),
                      reader.ReadVarint(),
                      reader.ReadBoundedU8(1) != 0,
                      reader.ReadBoundedU8(1) != 0};
  if (!reader.IsValid() || protocol_version != kPeerProtocolVersion) {
    return MakeProtocolError("malformed request to join a swarm");
  }
  return request;
}

Bytes JoinRequest::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(kPeerProtocolVersion);
  writer.WriteText(origin);
  writer.WriteText(share);
  writer.WriteBytes(version);
  writer.WriteVarint(file_count);
  writer.WriteVarint(total_size);
  writer.WriteU8(replaces_holding ? 1 : 0);
  writer.WriteU8(is_manifest ? 1 : 0);
  return payload;
}

Bytes EncodeChunks(std::span<const PieceChunk> chunks) {
  Bytes payload;
  ByteWriter writer(payload);
  for (const PieceChunk& located : chunks) {
    writer.WriteU32(located.chunk.size);
    writer.WriteBytes(located.chunk.digest);
    writer.WriteU32(located.file_index);
    writer.WriteVarint(located.offset);
  }
  return payload;
}

Result<> DecodeChunks(ByteView payload, PieceLayout& layout) {
  for (ByteReader reader(payload); !reader.IsEmpty();) {
    const PieceChunk located{{reader.ReadU32(), reader.ReadArray<sizeof(Sha256Digest)>()},
                             reader.ReadU32(),
                             reader.ReadVarint()};
    RETURN_IF_ERROR(reader.IsValid() ? layout.AddChunk(located)
                                     : MakeProtocolError("malformed chunk list"));
  }
  return {};
}

void EncodeNeed(swarm::PieceIndex index, const swarm::PieceNeed& need, Bytes& payload) {
  ByteWriter writer(payload);
  writer.WriteU24(index);
  writer.WriteU24(need.size);
  writer.WriteBlob(need.selection);
}

Result<> DecodeNeeds(ByteView payload, std::vector<swarm::PieceNeed>& needs) {
  for (ByteReader reader(payload); !reader.IsEmpty();) {
    const swarm::PieceIndex index = reader.ReadU24();
    swarm::PieceNeed need{reader.ReadU24(), CopyBytes(reader.ReadBlob())};
    if (!reader.IsValid() || index >= needs.size() || need.size > swarm::kMaxPayloadSize ||
        need.selection.size() > swarm::kMaxSelectionSize) {
      return MakeProtocolError("malformed list of needed pieces");
    }
    needs[index] = std::move(need);
  }
  return {};
}

Bytes EncodeNumbers(std::initializer_list<uint64_t> numbers) {
  Bytes payload;
  ByteWriter writer(payload);
  for (const uint64_t number : numbers) {
    writer.WriteVarint(number);
  }
  return payload;
}

}  // namespace vantage::transfer
