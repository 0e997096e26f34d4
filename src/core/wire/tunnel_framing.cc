#include "wire/tunnel_framing.h"

#include <string_view>

#include "base/datagram_sink.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

// The digit is the version of the framing. The datagrams carry that of the protocol.
constexpr std::string_view kMagic = "VTGTCP1";
constexpr size_t kFrameHeaderSize = 2;

}  // namespace

Bytes EncodeTunnelGreeting(const TunnelGreeting& greeting) {
  Bytes payload = CopyBytes(AsBytes(kMagic));
  ByteWriter writer(payload);
  writer.WriteU8(greeting.is_reply ? 1 : 0);
  writer.WriteU8(static_cast<uint8_t>(greeting.lane));
  writer.WriteBytes(greeting.key);
  return payload;
}

std::optional<TunnelGreeting> ParseTunnelGreeting(ByteView payload) {
  ByteReader reader(payload);
  const bool has_magic = AsText(reader.ReadBytes(kMagic.size())) == kMagic;
  const TunnelGreeting greeting{.is_reply = reader.ReadBoundedU8(1) != 0,
                                .lane = static_cast<Lane>(reader.ReadBoundedU8(1)),
                                .key = reader.ReadArray<sizeof(TunnelKey)>()};
  return has_magic && reader.IsValid() ? std::optional(greeting) : std::nullopt;
}

void AppendTunnelFrame(ByteView payload, Bytes& output) {
  ByteWriter(output).WriteU16(static_cast<uint16_t>(payload.size()));
  output.insert(output.end(), payload.begin(), payload.end());
}

Result<MutableByteView> TakeTunnelFrame(MutableByteView& input) {
  if (input.size() < kFrameHeaderSize) {
    return MutableByteView();
  }
  const size_t size = ByteReader(input).ReadU16();
  if (size == 0 || size > kMaxDatagramSize) {
    return MakeError(ErrorCode::kInvalidArgument, "a frame has size={}, expected 1 to {}", size,
                     kMaxDatagramSize);
  }
  if (input.size() < kFrameHeaderSize + size) {
    return MutableByteView();
  }
  const MutableByteView payload = input.subspan(kFrameHeaderSize, size);
  input = input.subspan(kFrameHeaderSize + size);
  return payload;
}

}  // namespace vantage
