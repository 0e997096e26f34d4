#include "config/ip_network.h"

#include <algorithm>
#include <charconv>

#include "base/text.h"
#include "io/socket_address.h"

namespace vantage {
namespace {

constexpr size_t kIpv4BitCount = 32;
constexpr size_t kIpv6BitCount = 128;

IpAddress KeepPrefix(IpAddress ip, size_t prefix_length) {
  for (uint8_t& byte : ip) {
    const size_t bit_count = std::min<size_t>(prefix_length, 8);
    byte &= static_cast<uint8_t>(0xff00 >> bit_count);
    prefix_length -= bit_count;
  }
  return ip;
}

}  // namespace

Result<IpNetwork> IpNetwork::Parse(std::string_view text) {
  const std::string host(text.substr(0, text.find('/')));
  const std::optional<SocketAddress> address = ParseIpAddress(host, /*port=*/0);
  const size_t bit_count = host.find(':') == std::string::npos ? kIpv4BitCount : kIpv6BitCount;
  size_t length = bit_count;
  bool is_valid = address && host.find('\0') == std::string::npos;
  if (host.size() < text.size()) {
    const auto [end, error] = std::from_chars(text.begin() + host.size() + 1, text.end(), length);
    is_valid &= error == std::errc() && end == text.end() && length <= bit_count;
  }
  if (!is_valid) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"({} is not an IP address or a network, such as "10.1.0.0/16")",
                     QuoteText(text));
  }
  const IpNetwork network{address.value_or(SocketAddress()).ip, kIpv6BitCount - bit_count + length};
  if (KeepPrefix(network.ip, network.prefix_length) != network.ip) {
    return MakeError(ErrorCode::kInvalidArgument, "{} has address bits beyond its prefix",
                     QuoteText(text));
  }
  return network;
}

bool IpNetwork::Contains(const SocketAddress& address) const {
  return SocketAddress{ip}.IsIpv4() == address.IsIpv4() &&
         KeepPrefix(address.ip, prefix_length) == ip;
}

}  // namespace vantage
