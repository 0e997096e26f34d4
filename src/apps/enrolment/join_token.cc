#include "enrolment/join_token.h"

#include <sodium/utils.h>

#include "membership/common_fields.h"

namespace vantage {
namespace {

// Holds the format's version.
constexpr std::string_view kPrefix = "vantage1-";
constexpr int kEncoding = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
constexpr const char* kWhiteSpace = " \t\r\n";
constexpr size_t kChecksumSize = sizeof(uint64_t);

// Returns no bytes if `text` is malformed.
Bytes DecodeText(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhiteSpace), text.size()));
  if (!text.starts_with(kPrefix)) {
    return {};
  }
  text.remove_prefix(kPrefix.size());
  Bytes bytes(text.size() + 1);
  size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), kWhiteSpace, &size,
                        nullptr, kEncoding) != 0) {
    return {};
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace

Result<JoinToken> JoinToken::Parse(std::string_view text) {
  const Bytes bytes = DecodeText(text);
  ByteReader reader(bytes);
  JoinToken token{.ca_key = {reader.ReadArray<kPublicKeySize>()},
                  .secret = reader.ReadArray<sizeof(Secret)>(),
                  .office = ReadName(reader),
                  .name = std::string(reader.ReadText())};
  for (size_t count = reader.ReadBoundedU8(kMaxAddressCount); count > 0; --count) {
    if (Result<HostPort> address = HostPort::Parse(reader.ReadText())) {
      token.addresses.push_back(std::move(*address));
    } else {
      reader.Invalidate();
    }
  }
  token.tcp_port = reader.PeekRemaining().size() > kChecksumSize ? reader.ReadU16() : 0;
  const uint64_t checksum = reader.ReadU64();
  if (!reader.IsComplete() ||
      checksum != ComputeFingerprint(ByteView(bytes).first(bytes.size() - kChecksumSize))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the token is incomplete or mistyped; copy all of it, starting at \"{}\"",
                     kPrefix);
  }
  return token;
}

std::string JoinToken::ToString() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.WriteBytes(ca_key.bytes);
  writer.WriteBytes(secret);
  writer.WriteText(office);
  writer.WriteText(name);
  writer.WriteU8(static_cast<uint8_t>(addresses.size()));
  for (const HostPort& address : addresses) {
    writer.WriteText(address.ToString());
  }
  if (tcp_port != 0) {
    writer.WriteU16(tcp_port);
  }
  writer.WriteU64(ComputeFingerprint(bytes));
  std::vector<char> text(sodium_base64_encoded_len(bytes.size(), kEncoding));
  return std::string(kPrefix) +
         sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), kEncoding);
}

}  // namespace vantage
