#include "crypto/noise.h"

#include <utility>

#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr std::string_view kEarlySecretLabel = "vantage early secret";
constexpr std::string_view kFinalSecretLabel = "vantage final secret";

tl::unexpected<Error> MakeAuthenticationError(int message_number, ByteView message) {
  return MakeError(ErrorCode::kDenied, "Noise message {} failed authentication: size={}",
                   message_number, message.size());
}

}  // namespace

Result<NoiseInitiator> NoiseInitiator::Create(const DhKeyPair& static_key,
                                              const DhPublicKey& responder_key, ByteView prologue,
                                              ByteView payload, RandomSource& random) {
  NoiseInitiator initiator(static_key, DhKeyPair::Generate(random), prologue);
  NoiseSymmetricState& state = initiator.state_;
  Bytes& message = initiator.message1_;
  state.MixHash(responder_key.bytes);

  message = CopyBytes(initiator.ephemeral_key_.GetPublicKey().bytes);
  state.MixHash(message);
  if (!state.MixSharedSecret(initiator.ephemeral_key_, responder_key)) {
    return MakeError(ErrorCode::kInvalidArgument, "responder_key {} has low order",
                     EncodeHex(responder_key.bytes));
  }
  state.EncryptAndHash(static_key.GetPublicKey().bytes, message);
  CheckInvariant(state.MixSharedSecret(static_key, responder_key), "responder_key was checked");
  state.EncryptAndHash(payload, message);

  initiator.early_secret_ = state.ExportSecret(kEarlySecretLabel);
  return initiator;
}

Result<NoiseCompletion> NoiseInitiator::ReadMessage2(ByteView message) const {
  if (message.size() < kNoiseMessage2Overhead) {
    return MakeAuthenticationError(2, message);
  }
  NoiseSymmetricState state = state_;
  ByteReader reader(message);
  const DhPublicKey responder_ephemeral_key{reader.ReadArray<kPublicKeySize>()};
  state.MixHash(responder_ephemeral_key.bytes);
  if (!state.MixSharedSecret(ephemeral_key_, responder_ephemeral_key) ||
      !state.MixSharedSecret(static_key_, responder_ephemeral_key)) {
    return MakeAuthenticationError(2, message);
  }
  std::optional<Bytes> payload = state.DecryptAndHash(reader.ReadRemaining());
  if (!payload) {
    return MakeAuthenticationError(2, message);
  }
  return NoiseCompletion{.output = std::move(*payload),
                         .final_secret = state.ExportSecret(kFinalSecretLabel)};
}

Result<NoiseResponder> NoiseResponder::ReadMessage1(const DhKeyPair& static_key, ByteView prologue,
                                                    ByteView message, StaticSecretCache* cache) {
  if (message.size() < kNoiseMessage1Overhead) {
    return MakeAuthenticationError(1, message);
  }
  NoiseResponder responder(prologue);
  NoiseSymmetricState& state = responder.state_;
  state.MixHash(static_key.GetPublicKey().bytes);

  ByteReader reader(message);
  responder.initiator_ephemeral_key_ = {reader.ReadArray<kPublicKeySize>()};
  state.MixHash(responder.initiator_ephemeral_key_.bytes);
  if (!state.MixSharedSecret(static_key, responder.initiator_ephemeral_key_)) {
    return MakeAuthenticationError(1, message);
  }
  const std::optional<Bytes> initiator_key =
      state.DecryptAndHash(reader.ReadBytes(kPublicKeySize + NoiseSymmetricState::kTagSize));
  if (!initiator_key) {
    return MakeAuthenticationError(1, message);
  }
  responder.initiator_key_ = {ByteReader(*initiator_key).ReadArray<kPublicKeySize>()};
  const StaticSecretCache::KeyPair keys(static_key.GetPublicKey(), responder.initiator_key_);
  const std::optional<Secret> cached_secret =
      cache != nullptr ? cache->FindSecret(keys) : std::nullopt;
  const std::optional<Secret> static_secret =
      cached_secret ? cached_secret : static_key.ComputeSharedSecret(responder.initiator_key_);
  if (!static_secret) {
    return MakeAuthenticationError(1, message);
  }
  state.MixKey(*static_secret);
  std::optional<Bytes> payload = state.DecryptAndHash(reader.ReadRemaining());
  if (!payload) {
    return MakeAuthenticationError(1, message);
  }
  if (cache != nullptr && !cached_secret) {
    cache->InsertSecret(keys, *static_secret);
  }
  responder.payload_ = std::move(*payload);
  responder.early_secret_ = state.ExportSecret(kEarlySecretLabel);
  return responder;
}

NoiseCompletion NoiseResponder::WriteMessage2(ByteView payload,
                                              const DhKeyPair& ephemeral_key) const {
  NoiseSymmetricState state = state_;
  Bytes message = CopyBytes(ephemeral_key.GetPublicKey().bytes);
  state.MixHash(message);
  CheckInvariant(state.MixSharedSecret(ephemeral_key, initiator_ephemeral_key_) &&
                     state.MixSharedSecret(ephemeral_key, initiator_key_),
                 "ReadMessage1 rejected low-order keys");
  state.EncryptAndHash(payload, message);
  return {.output = std::move(message), .final_secret = state.ExportSecret(kFinalSecretLabel)};
}

}  // namespace vantage
