#include "gateway/dns_message.h"

#include <algorithm>
#include <string>

#include "membership/name.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr size_t kIdSize = 2;
constexpr size_t kHeaderSize = 12;
constexpr size_t kMaxEncodedNameSize = 255;
constexpr uint16_t kResponseFlag = 0x8000;
constexpr uint16_t kOpcodeMask = 0x7800;
constexpr uint16_t kAuthoritativeFlag = 0x0400;
constexpr uint16_t kRecursionDesiredFlag = 0x0100;
constexpr uint16_t kRecursionAvailableFlag = 0x0080;
constexpr uint16_t kResponseCodeMask = 0x000f;
constexpr uint16_t kAddressType = 1;
constexpr uint16_t kAnyType = 255;
constexpr uint16_t kInternetClass = 1;
constexpr uint16_t kPointerToQuestion = 0xc000 | kHeaderSize;
// A name's address never changes, so this only delays its return to the public DNS.
constexpr uint32_t kTimeToLiveSeconds = 5;

enum class ResponseCode : uint8_t {
  kNoError = 0,
  kFormatError = 1,
  kNotImplemented = 4,
  kRefused = 5,
};

// Returns an empty name if a label could not be part of a host name. A compression pointer is
// invalid, because nothing precedes the first question.
std::string ReadQuestionName(ByteReader& reader) {
  std::string name;
  bool is_hostname = true;
  size_t encoded_size = 1;
  while (const size_t size = reader.ReadBoundedU8(kMaxNameSize)) {
    const Result<std::string> label = NormalizeName(AsText(reader.ReadBytes(size)));
    is_hostname = is_hostname && label;
    name += (name.empty() ? "" : ".") + label.value_or("");
    encoded_size += 1 + size;
    if (encoded_size > kMaxEncodedNameSize) {
      reader.Invalidate();
    }
  }
  return is_hostname ? name : "";
}

Bytes BuildReply(uint16_t id, uint16_t query_flags, ResponseCode code, ByteView question = {},
                 std::optional<uint32_t> address = std::nullopt) {
  Bytes reply;
  ByteWriter writer(reply);
  writer.WriteU16(id);
  writer.WriteU16(kResponseFlag | (query_flags & (kOpcodeMask | kRecursionDesiredFlag)) |
                  kRecursionAvailableFlag | static_cast<uint16_t>(code) |
                  (code == ResponseCode::kNoError ? kAuthoritativeFlag : 0));
  writer.WriteU16(question.empty() ? 0 : 1);
  writer.WriteU16(address ? 1 : 0);
  writer.WriteU32(0);  // No authority or additional records.
  writer.WriteBytes(question);
  if (address) {
    writer.WriteU16(kPointerToQuestion);
    writer.WriteU16(kAddressType);
    writer.WriteU16(kInternetClass);
    writer.WriteU32(kTimeToLiveSeconds);
    writer.WriteU16(sizeof(*address));
    writer.WriteU32(*address);
  }
  return reply;
}

}  // namespace

std::optional<Bytes> AnswerDnsQuery(ByteView query, const AddressLookup& find_address) {
  ByteReader reader(query);
  const uint16_t id = reader.ReadU16();
  const uint16_t flags = reader.ReadU16();
  const uint16_t question_count = reader.ReadU16();
  reader.ReadBytes(3 * sizeof(uint16_t));
  if (!reader.IsValid() || (flags & kResponseFlag) != 0) {
    return std::nullopt;
  }
  if ((flags & kOpcodeMask) != 0) {
    return BuildReply(id, flags, ResponseCode::kNotImplemented);
  }
  const std::string name = ReadQuestionName(reader);
  const uint16_t type = reader.ReadU16();
  const uint16_t record_class = reader.ReadU16();
  if (question_count != 1 || !reader.IsValid()) {
    return BuildReply(id, flags, ResponseCode::kFormatError);
  }
  const ByteView question =
      query.subspan(kHeaderSize, query.size() - kHeaderSize - reader.PeekRemaining().size());
  const std::optional<uint32_t> address =
      record_class == kInternetClass ? find_address(name) : std::nullopt;
  // An empty answer for the other types keeps a client from the name's public IPv6 address.
  return BuildReply(id, flags, address ? ResponseCode::kNoError : ResponseCode::kRefused, question,
                    type == kAddressType || type == kAnyType ? address : std::nullopt);
}

bool IsDnsRefusal(ByteView reply) {
  const uint16_t flags = ByteReader(reply.subspan(sizeof(uint16_t))).ReadU16();
  return (flags & kResponseCodeMask) == static_cast<uint16_t>(ResponseCode::kRefused);
}

bool HasSameQuestion(ByteView first_refusal, ByteView second_refusal) {
  return std::ranges::equal(first_refusal.subspan(kHeaderSize),
                            second_refusal.subspan(kHeaderSize));
}

bool HasSameId(ByteView first_message, ByteView second_message) {
  return std::min(first_message.size(), second_message.size()) >= kIdSize &&
         std::ranges::equal(first_message.first(kIdSize), second_message.first(kIdSize));
}

bool IsDnsTruncated(ByteView reply) {
  constexpr uint8_t kTruncatedBit = 0x02;
  return reply.size() > 2 && (reply[2] & kTruncatedBit) != 0;
}

std::optional<Bytes> ReuseDnsReply(ByteView reply, ByteView query, ByteView other_query) {
  if (std::min({reply.size(), query.size(), other_query.size()}) < kIdSize ||
      !std::ranges::equal(query.subspan(kIdSize), other_query.subspan(kIdSize))) {
    return std::nullopt;
  }
  Bytes other_reply = CopyBytes(reply);
  std::ranges::copy(other_query.first(kIdSize), other_reply.begin());
  return other_reply;
}

Bytes FrameDnsMessage(ByteView message) {
  Bytes frame;
  ByteWriter writer(frame);
  writer.WriteU16(static_cast<uint16_t>(message.size()));
  writer.WriteBytes(message);
  return frame;
}

std::optional<Bytes> TakeDnsMessage(Bytes& input) {
  ByteReader reader(input);
  Bytes message = CopyBytes(reader.ReadBytes(reader.ReadU16()));
  if (!reader.IsValid()) {
    return std::nullopt;
  }
  input.erase(input.begin(), input.end() - std::ssize(reader.PeekRemaining()));
  return message;
}

}  // namespace vantage
