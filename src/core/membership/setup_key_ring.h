#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/random.h"
#include "base/units.h"
#include "crypto/hash.h"
#include "crypto/keys.h"
#include "membership/identity.h"

namespace vantage {

// The first 8 bytes of a setup public key, big-endian. Tells the responder which key to use.
enum class SetupKeyHint : uint64_t {};
SetupKeyHint GetSetupKeyHint(const DhPublicKey& key);

enum class SetupAdmission : uint8_t {
  // First occurrence: the caller may create a session.
  kAccepted,
  // Accepted before: the caller must not create a session.
  kRepeated,
  // Recorded by RefuseSetup().
  kRefused,
  // Not recorded, because the key's table is full. Every later copy gets the same result for as
  // long as the key is usable, so this refusal is final.
  kTableFull,
  kKeyUnusable,
};

// Every session setup that was accepted under the keys of `key_hints`.
struct AcceptedSetups {
  std::vector<SetupKeyHint> key_hints;
  // The first 4 bytes of the digest of each message 1, big-endian.
  std::vector<uint32_t> digest_prefixes;
};

struct SetupKeyRingOptions {
  // The mean; each interval is drawn within 25% of it.
  Duration rotation_interval = 6h;
  // Limits early rotation, so that peers have time to learn the next key.
  Duration min_rotation_interval = 1min;
  // A key is rotated early when its table is half full.
  size_t max_setups_per_key = 262144;
  size_t max_retired_key_count = 256;
};

// The Noise static keys of one process, and the session setups accepted under them. The keys exist
// only in memory, so no setup can be accepted both before and after a restart. The next, current
// and previous keys are usable; a rotation retires the previous one.
class SetupKeyRing {
 public:
  // `now` must not precede the time at which this process locked its state directory. `random`
  // must outlive the ring.
  SetupKeyRing(Identity identity, RandomSource& random, Instant now,
               const SetupKeyRingOptions& options = {});

  // References and pointers are valid until the next rotation.
  const DhKeyPair& GetCurrentKey() const { return keys_[1].key_pair; }
  const DhKeyPair& GetNextKey() const { return keys_[0].key_pair; }
  // Returns null unless the key is usable.
  const DhKeyPair* FindKey(SetupKeyHint hint) const;
  // The encoded Credential for a handshake from the current key to `responder_key`.
  Bytes SignCredential(const DhPublicKey& responder_key) const;

  const Identity& GetIdentity() const { return identity_; }
  // Installs a renewed certificate for the same signing key.
  void SetCertificate(Certificate certificate);

  // Records a session setup, identified by the `digest` of its message 1. It can move
  // GetRotationDeadline() earlier.
  SetupAdmission AdmitSetup(SetupKeyHint hint, const Sha256Digest& digest);
  // Records that an unauthenticated setup must never be accepted, and returns the number of such
  // calls for it. Returns 0 if a refusal would not be final: the setup was accepted, the key is
  // unusable, or its table is half full.
  uint64_t RefuseSetup(SetupKeyHint hint, const Sha256Digest& digest);
  bool IsRefused(SetupKeyHint hint, const Sha256Digest& digest) const;
  // Makes the tables full, so that no further setup is accepted. Lists those of the usable keys.
  AcceptedSetups SealSetups();

  // Returns a lower bound on the time for which no process of this identity could accept a setup
  // for `hint`: zero for a usable key.
  Duration GetUnusableDuration(SetupKeyHint hint, Instant now) const;

  // The owner calls RotateKeys() at this time, which may be in the past, and publishes a record.
  Instant GetRotationDeadline() const;
  void RotateKeys(Instant now);

 private:
  // 128 bits of the digest.
  using SetupId = std::array<uint8_t, 16>;

  struct UsableKey {
    DhKeyPair key_pair;
    // The number of refusals of each setup, which is 0 for an accepted one.
    std::map<SetupId, uint64_t> setups;
  };
  struct RetiredKey {
    SetupKeyHint hint{};
    Instant retired_at;
  };

  // Returns keys_.size() if no usable key matches.
  size_t FindKeyIndex(SetupKeyHint hint) const;

  Identity identity_;
  RandomSource& random_;
  SetupKeyRingOptions options_;
  // Next, current and, after the first rotation, previous.
  std::deque<UsableKey> keys_;
  std::deque<RetiredKey> retired_keys_;
  // No key outside `keys_` and `retired_keys_` was usable after this time.
  Instant unknown_keys_unusable_since_;
  Instant last_rotation_;
  Instant scheduled_rotation_;
};

}  // namespace vantage
