#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "network/scenario.h"

namespace vantage::testbed {

// An IPv4 address and port, in host byte order.
struct UdpEndpoint {
  uint32_t ip = 0;
  uint16_t port = 0;

  auto operator<=>(const UdpEndpoint&) const = default;
};

// A NAT in front of one UDP socket. It admits a datagram only from an endpoint that the socket has
// sent to; the entry expires after 30 s without traffic in either direction.
class Nat {
 public:
  static constexpr Duration kMappingTimeout = 30s;

  // A port-restricted NAT uses one external port while any entry lives, a symmetric NAT one per
  // remote endpoint.
  explicit Nat(NatKind kind) : is_symmetric_(kind == NatKind::kSymmetric) {}

  // Returns the external source port.
  uint16_t TranslateOutbound(UdpEndpoint remote, Duration now);
  bool AdmitInbound(UdpEndpoint remote, uint16_t external_port, Duration now);
  void Clear();

 private:
  struct Mapping {
    uint16_t external_port = 0;
    Duration expiry = -kNever;
  };

  bool is_symmetric_;
  std::map<UdpEndpoint, Mapping> mappings_;
  uint16_t last_port_ = 20'000;
  Duration last_expiry_ = -kNever;
};

}  // namespace vantage::testbed
