#include "base/address.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/native_socket.h"

namespace vantage {
namespace {

constexpr std::array<uint8_t, 12> kIpv4MappedPrefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

SocketAddress SocketAddress::FromIpv4(uint32_t ip, uint16_t port) {
  SocketAddress address{.port = port};
  std::ranges::copy(kIpv4MappedPrefix, address.ip.begin());
  for (size_t index = 0; index < 4; ++index) {
    address.ip[12 + index] = static_cast<uint8_t>(ip >> (24 - (8 * index)));
  }
  return address;
}

bool SocketAddress::IsIpv4() const {
  return std::equal(kIpv4MappedPrefix.begin(), kIpv4MappedPrefix.end(), ip.begin());
}

std::string SocketAddress::ToString() const {
  if (IsIpv4()) {
    return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  }
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(AF_INET6, ip.data(), text.data(), text.size());
  return fmt::format("[{}]:{}", text.data(), port);
}

}  // namespace vantage
