#include "link/handshake_service.h"

#include <utility>

namespace vantage {
namespace {

// In handshakes, each of which has five X25519 operations and a signature check.
constexpr double kSignatureCost = 0.2;
constexpr double kHandshakeBurst = 300;
// The part of the rate limit that remains while the event loop sheds load.
constexpr double kOverloadedFraction = 0.5;

}  // namespace

Result<NoiseInitiator> HandshakeService::Initiate(const DhPublicKey& responder_key,
                                                  ByteView prologue) {
  return NoiseInitiator::Create(setup_keys_.GetCurrentKey(), responder_key, prologue,
                                setup_keys_.GetCredential(), context_.runtime.GetRandom());
}

Result<HandshakeService::Acceptance> HandshakeService::Accept(SetupKeyHint hint, ByteView prologue,
                                                              ByteView message) {
  const DhKeyPair* key = setup_keys_.FindKey(hint);
  if (key == nullptr) {
    return MakeError(ErrorCode::kPeerRestarted, "the setup key is not usable");
  }
  if (!TryConsume(1)) {
    return MakeError(ErrorCode::kOverloaded, "handshake refused: max_handshakes_per_second={}",
                     GetRateLimit().ToBytesPerSecond());
  }
  Result<NoiseResponder> noise = NoiseResponder::ReadMessage1(*key, prologue, message);
  if (!noise) {
    return MakeError(ErrorCode::kInvalidArgument, "{}", noise.error().message);
  }
  Result<Certificate> certificate = members_.VerifyCredential(
      noise->GetPayload(), noise->GetInitiatorKey(), context_.runtime.GetWallTime());
  if (!certificate) {
    ++context_.counters.handshakes_refused;
    return MakeError(ErrorCode::kDenied, "{}", certificate.error().message);
  }
  return Acceptance{std::move(*noise),
                    std::make_shared<const Certificate>(std::move(*certificate))};
}

// Established sessions come first.
Bandwidth HandshakeService::GetRateLimit() const {
  const double fraction =
      context_.input_delay.ShouldShedLoad(context_.runtime.GetNow()) ? kOverloadedFraction : 1;
  return Bandwidth::FromBytesPerSecond(context_.get_limits().max_handshakes_per_second * fraction);
}

bool HandshakeService::TryConsumeBudget() { return TryConsume(kSignatureCost); }

bool HandshakeService::TryConsume(double handshake_count) {
  budget_.Refill(context_.runtime.GetNow(), GetRateLimit(), kHandshakeBurst);
  if (budget_.GetTokens() < handshake_count) {
    ++context_.counters.handshakes_refused;
    return false;
  }
  budget_.Consume(handshake_count);
  return true;
}

bool HandshakeService::IsStillAuthorized(const Certificate& certificate) const {
  return members_.CheckCertificate(certificate, WallTime()).has_value();
}

}  // namespace vantage
