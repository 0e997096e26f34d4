#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <compare>
#include <cstdint>
#include <string>
#include <tuple>

namespace vantage {

// An IPv6 address, or an IPv4 address in IPv4-mapped form. All zeros means unspecified.
using IpAddress = std::array<uint8_t, 16>;

struct SocketAddress {
  IpAddress ip{};
  uint16_t port = 0;

  // `ip` is in host byte order.
  static SocketAddress FromIpv4(uint32_t ip, uint16_t port);

  bool IsIpv4() const;
  // Returns "192.0.2.1:7400" or "[2001:db8::1]:7400".
  std::string ToString() const;

  // The order is that of the members. The default would call memcmp() for each step of a lookup.
  std::strong_ordering operator<=>(const SocketAddress& other) const {
    return GetSortKey() <=> other.GetSortKey();
  }
  bool operator==(const SocketAddress& other) const { return GetSortKey() == other.GetSortKey(); }

 private:
  std::tuple<uint64_t, uint64_t, uint16_t> GetSortKey() const {
    return {boost::endian::load_big_u64(ip.data()), boost::endian::load_big_u64(&ip[8]), port};
  }
};

// Names a tunnel, which carries datagrams over TCP, on one node. Zero names none.
using TunnelId = uint32_t;

// The two ends of a datagram, as seen from this node.
struct AddressPair {
  SocketAddress remote;
  // The address that the peer dialled, which replies must leave from. Unspecified lets the host
  // choose.
  IpAddress local{};
  TunnelId tunnel = 0;

  auto operator<=>(const AddressPair&) const = default;
};

}  // namespace vantage
