#include "config/host_port.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "io/socket_address.h"
#include "membership/name.h"

namespace vantage {
namespace {

// The text form of a 255-byte DNS name (RFC 1035, section 2.3.4).
constexpr size_t kMaxHostNameSize = 253;

// A name of digits and dots only is a malformed IPv4 address.
bool IsHostName(std::string_view text) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '.' || character == '_';
  };
  return text.size() <= kMaxHostNameSize && std::ranges::all_of(text, is_name_character) &&
         text.find_first_not_of("0123456789.") != std::string_view::npos;
}

// `text` starts with `host`.
Result<HostPort> ParseHost(std::string_view text, std::string_view host, uint16_t port) {
  HostPort result{std::string(host), port};
  const bool has_brackets = result.host.starts_with('[') && result.host.ends_with(']');
  if (has_brackets) {
    result.host = result.host.substr(1, result.host.size() - 2);
  }
  const bool is_ipv6 = result.host.find(':') != std::string::npos;
  if (is_ipv6 != has_brackets || result.host.find('\0') != std::string::npos ||
      !(result.GetAddress() || IsHostName(result.host))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the host of {} is not a name, an IPv4 address or an [IPv6] address",
                     QuoteText(text));
  }
  return result;
}

}  // namespace

Result<HostPort> HostPort::Parse(std::string_view text) {
  const size_t separator = text.rfind(':');
  if (separator == std::string_view::npos) {
    return MakeError(ErrorCode::kInvalidArgument, "{} has no port: expected \"HOST:PORT\"",
                     QuoteText(text));
  }
  const uint16_t port = ParsePort(text.substr(separator + 1));
  if (port == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the port of {} is not between 1 and 65535",
                     QuoteText(text));
  }
  return ParseHost(text, text.substr(0, separator), port);
}

Result<HostPort> HostPort::ParseWithOptionalPort(std::string_view text) {
  return text.ends_with(']') || text.find(':') == std::string_view::npos ? ParseHost(text, text, 0)
                                                                         : Parse(text);
}

std::optional<SocketAddress> HostPort::GetAddress() const { return ParseIpAddress(host, port); }

std::string HostPort::ToString() const {
  const std::optional<SocketAddress> address = GetAddress();
  return address ? address->ToString() : fmt::format("{}:{}", host, port);
}

}  // namespace vantage
