#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "base/bytes.h"

namespace vantage {

inline constexpr size_t kMaxDnsMessageSize = 65'535;

// Returns the IPv4 address of a lower-case name without a final dot, in host byte order.
using AddressLookup = std::function<std::optional<uint32_t>(std::string_view name)>;

// Returns the reply to a DNS query (RFC 1035), or nothing for a message that is no query. A name
// without an address is refused.
std::optional<Bytes> AnswerDnsQuery(ByteView query, const AddressLookup& find_address);
// `reply` is a result of AnswerDnsQuery().
bool IsDnsRefusal(ByteView reply);
// True if two results of AnswerDnsQuery() refuse the same question.
bool HasSameQuestion(ByteView first_refusal, ByteView second_refusal);
bool HasSameId(ByteView first_message, ByteView second_message);
bool IsDnsTruncated(ByteView reply);
// Returns `reply` to `query` as that to `other_query`, if the two differ only in their IDs.
std::optional<Bytes> ReuseDnsReply(ByteView reply, ByteView query, ByteView other_query);

// Returns `message` after its length, as on TCP.
Bytes FrameDnsMessage(ByteView message);
// Removes the first such message from `input`, if it is complete.
std::optional<Bytes> TakeDnsMessage(Bytes& input);

}  // namespace vantage
