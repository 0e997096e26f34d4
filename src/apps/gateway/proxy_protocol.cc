#include "gateway/proxy_protocol.h"

#include <fmt/format.h>

#include <string_view>

#include "wire/byte_io.h"

namespace vantage {
namespace {

using std::string_view_literals::operator""sv;

constexpr std::string_view kSignature = "\r\n\r\n\0\r\nQUIT\n"sv;
constexpr uint8_t kVersion2ProxyCommand = 0x21;
constexpr uint8_t kTcpOverIpv6 = 0x21;
// A unique local prefix (RFC 4193): fd, then "vantage" in ASCII.
constexpr uint64_t kAddressPrefix = 0xfd76'616e'7461'6765;
// The first types of the range for applications.
constexpr uint8_t kMemberType = 0xe0;
constexpr uint8_t kGroupsType = 0xe1;

void WriteSizedValue(ByteWriter& writer, ByteView value) {
  writer.WriteU16(static_cast<uint16_t>(value.size()));
  writer.WriteBytes(value);
}

}  // namespace

Bytes EncodeProxyHeader(const Certificate& member, uint16_t port, bool has_groups) {
  Bytes body;
  ByteWriter body_writer(body);
  for (const uint64_t interface_id : {static_cast<uint64_t>(member.GetId()), uint64_t{1}}) {
    body_writer.WriteU64(kAddressPrefix);
    body_writer.WriteU64(interface_id);
  }
  // Some servers reject a source port of zero, so it repeats the destination's.
  body_writer.WriteU16(port);
  body_writer.WriteU16(port);
  body_writer.WriteU8(kMemberType);
  WriteSizedValue(body_writer, AsBytes(member.name));
  if (has_groups) {
    body_writer.WriteU8(kGroupsType);
    WriteSizedValue(body_writer, AsBytes(fmt::format("{}", fmt::join(member.groups, ","))));
  }

  Bytes header = CopyBytes(AsBytes(kSignature));
  ByteWriter writer(header);
  writer.WriteU8(kVersion2ProxyCommand);
  writer.WriteU8(kTcpOverIpv6);
  WriteSizedValue(writer, body);
  return header;
}

}  // namespace vantage
