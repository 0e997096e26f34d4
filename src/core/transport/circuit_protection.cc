#include "transport/circuit_protection.h"

namespace vantage {

PacketProtector& CircuitProtection::GetSealingProtector() {
  if (!send_protector_ && keys_.final_secret) {
    send_protector_ = DeriveProtector(*keys_.final_secret, identity_, is_opener_);
  }
  return send_protector_ ? *send_protector_ : GetEarlyProtector();
}

std::optional<ByteView> CircuitProtection::Open(const CircuitHeader& header, uint64_t packet_number,
                                                MutableByteView body) {
  PacketProtector* protector = GetOpeningProtector(header);
  if (protector == nullptr) {
    return std::nullopt;
  }
  return protector->Open(header.priority, packet_number, {}, body);
}

PacketProtector& CircuitProtection::GetEarlyProtector() {
  if (!early_protector_) {
    early_protector_ = DeriveProtector(keys_.early_secret, identity_, /*is_opener_sending=*/true);
  }
  return *early_protector_;
}

PacketProtector* CircuitProtection::GetOpeningProtector(const CircuitHeader& header) {
  if (!is_opener_ && header.setup && header.setup->IsEarly()) {
    return &GetEarlyProtector();
  }
  if (!receive_protector_ && keys_.final_secret) {
    receive_protector_ = DeriveProtector(*keys_.final_secret, identity_, !is_opener_);
  }
  return receive_protector_ ? &*receive_protector_ : nullptr;
}

}  // namespace vantage
