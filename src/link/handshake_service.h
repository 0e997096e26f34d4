#pragma once

#include <memory>
#include <string_view>

#include "base/timer.h"
#include "congestion/token_bucket.h"
#include "crypto/noise.h"
#include "link/link_context.h"
#include "membership/member_store.h"
#include "membership/setup_key_ring.h"

namespace vantage {

// Runs this node's side of the Noise handshakes of links and sessions, and bounds the share of the
// event loop that incoming ones take.
class HandshakeService {
 public:
  struct Acceptance {
    NoiseResponder noise;
    std::shared_ptr<const Certificate> certificate;
  };

  HandshakeService(LinkContext& context, SetupKeyRing& setup_keys, const MemberStore& members)
      : context_(context), setup_keys_(setup_keys), members_(members) {}

  // Builds message 1, with this node's credential as its payload.
  Result<NoiseInitiator> Initiate(const DhPublicKey& responder_key, ByteView prologue);

  // Authenticates message 1 and the member that sent it. Fails with kPeerRestarted if `hint` names
  // no usable key, kOverloaded if the budget is spent, kDenied if the member's certificate is not
  // acceptable, and kInvalidArgument if the message is not authentic.
  Result<Acceptance> Accept(SetupKeyHint hint, ByteView prologue, ByteView message);

  // Charges the budget for a signature, made or checked, that an unauthenticated datagram causes.
  [[nodiscard]] bool TryConsumeBudget();

  // False once the certificate is revoked. Expiry does not end live links and sessions, whose
  // member may have renewed meanwhile.
  bool IsStillAuthorized(const Certificate& certificate) const;

  SetupKeyRing& GetSetupKeys() { return setup_keys_; }

 private:
  bool TryConsume(double handshake_count);
  Bandwidth GetRateLimit() const;

  LinkContext& context_;
  SetupKeyRing& setup_keys_;
  const MemberStore& members_;
  // Counts operations instead of bytes.
  TokenBucket budget_;
};

}  // namespace vantage
