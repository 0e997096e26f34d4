#include "membership/setup_key_ring.h"

#include <algorithm>
#include <utility>

#include "wire/byte_io.h"

namespace vantage {
namespace {

// The next, current and previous key.
constexpr size_t kMaxUsableKeyCount = 3;
constexpr double kRotationSpread = 0.25;

}  // namespace

SetupKeyHint GetSetupKeyHint(const DhPublicKey& key) {
  return SetupKeyHint{ByteReader(key.bytes).ReadU64()};
}

SetupKeyRing::SetupKeyRing(Identity identity, RandomSource& random, Instant now,
                           const SetupKeyRingOptions& options)
    : identity_(std::move(identity)),
      random_(random),
      options_(options),
      unknown_keys_unusable_since_(now) {
  keys_.push_back({.key_pair = DhKeyPair::Generate(random_)});
  RotateKeys(now);
}

const DhKeyPair* SetupKeyRing::FindKey(SetupKeyHint hint) const {
  const size_t index = FindKeyIndex(hint);
  return index < keys_.size() ? &keys_[index].key_pair : nullptr;
}

void SetupKeyRing::SetCertificate(Certificate certificate) {
  CheckInvariant(certificate.key == identity_.certificate.key, "a renewal keeps the signing key");
  identity_.certificate = std::move(certificate);
}

SetupAdmission SetupKeyRing::AdmitSetup(SetupKeyHint hint, const Sha256Digest& digest) {
  const size_t index = FindKeyIndex(hint);
  if (index == keys_.size()) {
    return SetupAdmission::kKeyUnusable;
  }
  auto& setups = keys_[index].setups;
  const SetupId id = ByteReader(digest).ReadArray<sizeof(SetupId)>();
  if (const auto entry = setups.find(id); entry != setups.end()) {
    return entry->second > 0 ? SetupAdmission::kRefused : SetupAdmission::kRepeated;
  }
  if (setups.size() >= options_.max_setups_per_key) {
    return SetupAdmission::kTableFull;
  }
  setups.emplace(id, 0);
  return SetupAdmission::kAccepted;
}

uint64_t SetupKeyRing::RefuseSetup(SetupKeyHint hint, const Sha256Digest& digest) {
  const size_t index = FindKeyIndex(hint);
  if (index == keys_.size() || 2 * keys_[index].setups.size() >= options_.max_setups_per_key) {
    return 0;
  }
  const auto [entry, is_new] =
      keys_[index].setups.try_emplace(ByteReader(digest).ReadArray<sizeof(SetupId)>());
  return is_new || entry->second > 0 ? ++entry->second : 0;
}

bool SetupKeyRing::IsRefused(SetupKeyHint hint, const Sha256Digest& digest) const {
  const size_t index = FindKeyIndex(hint);
  if (index == keys_.size()) {
    return false;
  }
  const auto entry = keys_[index].setups.find(ByteReader(digest).ReadArray<sizeof(SetupId)>());
  return entry != keys_[index].setups.end() && entry->second > 0;
}

AcceptedSetups SetupKeyRing::SealSetups() {
  options_.max_setups_per_key = 0;
  AcceptedSetups accepted;
  for (const UsableKey& key : keys_) {
    accepted.key_hints.push_back(GetSetupKeyHint(key.key_pair.GetPublicKey()));
    for (const auto& [id, refusal_count] : key.setups) {
      if (refusal_count == 0) {
        accepted.digest_prefixes.push_back(ByteReader(id).ReadU32());
      }
    }
  }
  return accepted;
}

Duration SetupKeyRing::GetUnusableDuration(SetupKeyHint hint, Instant now) const {
  if (FindKey(hint) != nullptr) {
    return Duration::zero();
  }
  const auto retired = std::ranges::find(retired_keys_, hint, &RetiredKey::hint);
  return now -
         (retired == retired_keys_.end() ? unknown_keys_unusable_since_ : retired->retired_at);
}

Instant SetupKeyRing::GetRotationDeadline() const {
  // Peers may use either published key.
  const size_t setup_count = std::max(keys_[0].setups.size(), keys_[1].setups.size());
  if (2 * setup_count >= options_.max_setups_per_key) {
    return std::min(scheduled_rotation_, last_rotation_ + options_.min_rotation_interval);
  }
  return scheduled_rotation_;
}

void SetupKeyRing::RotateKeys(Instant now) {
  keys_.push_front({.key_pair = DhKeyPair::Generate(random_)});
  if (keys_.size() > kMaxUsableKeyCount) {
    retired_keys_.push_back(
        {.hint = GetSetupKeyHint(keys_.back().key_pair.GetPublicKey()), .retired_at = now});
    keys_.pop_back();
  }
  if (retired_keys_.size() > options_.max_retired_key_count) {
    unknown_keys_unusable_since_ = retired_keys_.front().retired_at;
    retired_keys_.pop_front();
  }
  last_rotation_ = now;
  scheduled_rotation_ = now + random_.DrawInterval(options_.rotation_interval, kRotationSpread);
}

size_t SetupKeyRing::FindKeyIndex(SetupKeyHint hint) const {
  const auto found = std::ranges::find(keys_, hint, [](const UsableKey& key) {
    return GetSetupKeyHint(key.key_pair.GetPublicKey());
  });
  return static_cast<size_t>(found - keys_.begin());
}

Bytes SetupKeyRing::SignCredential(const DhPublicKey& responder_key) const {
  return Credential::Create(identity_, {GetCurrentKey().GetPublicKey(), responder_key}).Encode();
}

}  // namespace vantage
