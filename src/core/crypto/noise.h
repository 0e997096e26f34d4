#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "base/random.h"
#include "crypto/hash.h"
#include "crypto/keys.h"
#include "crypto/noise_state.h"
#include "crypto/static_secret_cache.h"

// Noise_IK_25519_AESGCM_SHA256 (The Noise Protocol Framework, revision 34):
//   <- s
//   ...
//   -> e, es, s, ss    message 1
//   <- e, ee, se       message 2
//
// Both sides export two secrets, from which the caller derives keys with DeriveSecret():
// - The early secret is a function of message 1 and the responder's static key. A replay of
//   message 1 yields the same value, so the responder must not restart nonces under it. It is
//   confidential until the responder's static key is disclosed.
// - The final secret also depends on the responder's ephemeral key, and has forward secrecy.

namespace vantage {

// Message size minus payload size.
inline constexpr size_t kNoiseMessage1Overhead = 96;
inline constexpr size_t kNoiseMessage2Overhead = 48;

struct NoiseCompletion {
  // Message 2 from the responder; its decrypted payload from the initiator.
  Bytes output;
  Secret final_secret{};
};

class NoiseInitiator {
 public:
  // Builds message 1. Fails if `responder_key` has low order.
  static Result<NoiseInitiator> Create(const DhKeyPair& static_key,
                                       const DhPublicKey& responder_key, ByteView prologue,
                                       ByteView payload, RandomSource& random);

  const Bytes& GetMessage1() const { return message1_; }
  const Secret& GetEarlySecret() const { return early_secret_; }
  // Identifies message 1, and equals the responder's value. Not secret.
  const Sha256Digest& GetHandshakeHash() const { return state_.GetHash(); }

  // Changes no state, so a forged message does not prevent reading the genuine one.
  Result<NoiseCompletion> ReadMessage2(ByteView message) const;

 private:
  NoiseInitiator(const DhKeyPair& static_key, const DhKeyPair& ephemeral_key, ByteView prologue)
      : static_key_(static_key), ephemeral_key_(ephemeral_key), state_(prologue) {}

  DhKeyPair static_key_;
  DhKeyPair ephemeral_key_;
  NoiseSymmetricState state_;
  Bytes message1_;
  Secret early_secret_{};
};

class NoiseResponder {
 public:
  // Authenticates and decrypts message 1. The caller must then authorize GetInitiatorKey().
  // `cache`, if any, saves one X25519 operation for an initiator that it has seen.
  static Result<NoiseResponder> ReadMessage1(const DhKeyPair& static_key, ByteView prologue,
                                             ByteView message, StaticSecretCache* cache = nullptr);

  const DhPublicKey& GetInitiatorKey() const { return initiator_key_; }
  const Bytes& GetPayload() const { return payload_; }
  const Secret& GetEarlySecret() const { return early_secret_; }
  const Sha256Digest& GetHandshakeHash() const { return state_.GetHash(); }

  // `ephemeral_key` must be new: call once and retransmit the same bytes.
  NoiseCompletion WriteMessage2(ByteView payload, const DhKeyPair& ephemeral_key) const;

 private:
  explicit NoiseResponder(ByteView prologue) : state_(prologue) {}

  NoiseSymmetricState state_;
  DhPublicKey initiator_key_;
  DhPublicKey initiator_ephemeral_key_;
  Bytes payload_;
  Secret early_secret_{};
};

}  // namespace vantage
