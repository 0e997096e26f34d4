#include "simulator/nat.h"

namespace vantage::testbed {

uint16_t Nat::TranslateOutbound(UdpEndpoint remote, Duration now) {
  Mapping& mapping = mappings_[remote];
  if (mapping.expiry <= now) {
    if (is_symmetric_ || last_expiry_ <= now) {
      // A prime stride makes the next port hard to guess and visits the whole range.
      last_port_ = static_cast<uint16_t>(10'000 + ((last_port_ - 10'000 + 7919) % 50'000));
    }
    mapping.external_port = last_port_;
  }
  last_expiry_ = mapping.expiry = now + kMappingTimeout;
  return mapping.external_port;
}

bool Nat::AdmitInbound(UdpEndpoint remote, uint16_t external_port, Duration now) {
  const auto found = mappings_.find(remote);
  if (found == mappings_.end() || found->second.expiry <= now ||
      found->second.external_port != external_port) {
    return false;
  }
  last_expiry_ = found->second.expiry = now + kMappingTimeout;
  return true;
}

void Nat::Clear() {
  mappings_.clear();
  last_expiry_ = -kNever;
}

}  // namespace vantage::testbed
