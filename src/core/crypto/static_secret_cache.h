#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "crypto/keys.h"

namespace vantage {

// Remembers the X25519 secrets between static keys, which a peer's link and all its sessions share.
// No packet key follows from one without an ephemeral secret. Thread-safe.
class StaticSecretCache {
 public:
  // The local key, and the peer's.
  using KeyPair = std::pair<DhPublicKey, DhPublicKey>;

  StaticSecretCache() = default;
  StaticSecretCache(const StaticSecretCache&) = delete;
  StaticSecretCache& operator=(const StaticSecretCache&) = delete;
  ~StaticSecretCache() { Clear(); }

  std::optional<Secret> FindSecret(const KeyPair& keys) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = secrets_.find(keys);
    return entry != secrets_.end() ? std::optional(entry->second) : std::nullopt;
  }

  void InsertSecret(const KeyPair& keys, const Secret& secret) {
    const std::scoped_lock lock(mutex_);
    if (secrets_.size() >= kMaxSecretCount) {
      Clear();
    }
    secrets_.emplace(keys, secret);
  }

 private:
  // About 2 MB.
  static constexpr size_t kMaxSecretCount = 16'384;

  void Clear() {
    for (auto& [keys, secret] : secrets_) {
      EraseSecret(secret);
    }
    secrets_.clear();
  }

  mutable std::mutex mutex_;
  std::map<KeyPair, Secret> secrets_;
};

}  // namespace vantage
