#include "membership/host_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "base/text.h"
#include "crypto/hash.h"
#include "membership/common_fields.h"

namespace vantage {
namespace {

// The text form of a 255-byte DNS name (RFC 1035, section 2.3.4).
constexpr size_t kMaxDomainSize = 253;

std::vector<std::string> SplitText(std::string_view text, char separator) {
  std::vector<std::string> parts;
  boost::split(parts, text, [separator](char character) { return character == separator; });
  return parts;
}

bool IsValidRange(const PortRange& range) {
  return range.first != 0 && range.first <= range.last && range.GetSize() <= kMaxServicePortCount;
}

}  // namespace

Result<std::vector<PortRange>> ParsePortRanges(std::string_view text) {
  std::vector<PortRange> ranges;
  size_t port_count = 0;
  for (const std::string& item : SplitText(text, ',')) {
    const std::vector<std::string> ends = SplitText(item, '-');
    const PortRange range{ParsePort(boost::trim_copy(ends.front())),
                          ParsePort(boost::trim_copy(ends.back()))};
    if (ends.size() > 2 || range.first == 0 || range.first > range.last) {
      return MakeError(ErrorCode::kInvalidArgument,
                       R"({} is not a port or an ascending range, as in "80,443,27000-27009")",
                       QuoteText(item));
    }
    ranges.push_back(range);
    port_count += range.GetSize();
  }
  if (port_count > kMaxServicePortCount) {
    return MakeError(ErrorCode::kInvalidArgument, "{} ports exceed the limit of {}", port_count,
                     kMaxServicePortCount);
  }
  std::ranges::sort(ranges);
  const auto overlap = std::ranges::adjacent_find(
      ranges,
      [](const PortRange& left, const PortRange& right) { return right.first <= left.last; });
  if (overlap != ranges.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "port {} is listed twice",
                     std::next(overlap)->first);
  }
  return ranges;
}

std::string FormatPortRanges(const std::vector<PortRange>& ranges) {
  std::vector<std::string> items;
  items.reserve(ranges.size());
  for (const auto& [first, last] : ranges) {
    items.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
  }
  return fmt::format("{}", fmt::join(items, ","));
}

Result<std::string> NormalizeDomain(std::string_view text) {
  const std::string_view name = text.ends_with('.') ? text.substr(0, text.size() - 1) : text;
  std::vector<std::string> labels = SplitText(name, '.');
  for (std::string& label : labels) {
    label = NormalizeName(label).value_or("");
    if (label.empty() || name.size() > kMaxDomainSize) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "invalid DNS name {}: expected labels of letters, digits and interior "
                       "hyphens, and at most {} bytes",
                       QuoteText(text), kMaxDomainSize);
    }
  }
  return fmt::format("{}", fmt::join(labels, "."));
}

Result<std::string> NormalizeHostname(std::string_view text) {
  return NormalizeDomain(text).and_then([&](std::string name) -> Result<std::string> {
    const size_t dot = name.rfind('.');
    if (dot == std::string::npos || name[dot + 1] <= '9' || name.ends_with(kDomainSuffix) ||
        name.ends_with(".localhost") || name.starts_with("localhost.") ||
        name.starts_with("localhost4.") || name.starts_with("localhost6.")) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} cannot be claimed: expected a name with a domain, other than {} and "
                       ".localhost, and no IP address",
                       QuoteText(text), kDomainSuffix);
    }
    return name;
  });
}

bool IsInDomain(std::string_view name, std::string_view domain) {
  return name == domain || (name.ends_with(domain) && name[name.size() - domain.size() - 1] == '.');
}

Bytes EncodeHostTable(const HostTable& table) {
  Bytes encoded;
  ByteWriter writer(encoded);
  for (const HostClaim& claim : table) {
    writer.WriteText(claim.hostname);
    writer.WriteU8(static_cast<uint8_t>(claim.protocol));
    writer.WriteU16(claim.ports.first);
    writer.WriteU16(claim.ports.last);
    writer.WriteText(claim.service);
  }
  return encoded;
}

Result<HostTable> DecodeHostTable(ByteView encoded) {
  HostTable table;
  for (ByteReader reader(encoded); !reader.IsEmpty();) {
    const HostClaim& claim =
        table.emplace_back(HostClaim{.hostname = std::string(reader.ReadText()),
                                     .protocol = static_cast<Protocol>(reader.ReadBoundedU8(1)),
                                     .ports = {reader.ReadU16(), reader.ReadU16()},
                                     .service = ReadName(reader)});
    if (!reader.IsValid() || table.size() > kMaxHostClaimCount || !IsValidRange(claim.ports) ||
        NormalizeHostname(claim.hostname).value_or("") != claim.hostname) {
      return MakeDecodeError("host table", encoded);
    }
  }
  return table;
}

HostTableDigest ComputeHostTableDigest(ByteView encoded) {
  return ByteReader(ComputeSha256(encoded)).ReadArray<sizeof(HostTableDigest)>();
}

std::string GetHostSelector(std::string_view hostname, Protocol protocol) {
  const std::string_view label = protocol == Protocol::kTcp ? "tcp host" : "udp host";
  return fmt::format("@{:016x}", ComputeFingerprint(PrependLabel(label, AsBytes(hostname))));
}

ServiceAddress GetHostAddress(const std::string& hostname, Protocol protocol, uint16_t port) {
  ServiceAddress address = hostname.ends_with(kDomainSuffix)
                               ? ServiceAddress::Parse(hostname).value()
                               : ServiceAddress{GetHostSelector(hostname, protocol),
                                                std::string(kAnycastName), hostname};
  address.SetPort(port);
  return address;
}

}  // namespace vantage
