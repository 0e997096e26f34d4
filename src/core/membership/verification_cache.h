#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "crypto/hash.h"
#include "crypto/keys.h"

namespace vantage {

class MemberRecord;

// Remembers valid signatures, and verified records that are still in use. It affects speed only, so
// any number of nodes may share an instance, with the same CA or not. Thread-safe.
class VerificationCache {
 public:
  // Holds at most 2 * `generation_size` entries.
  explicit VerificationCache(size_t generation_size = 8192) : generation_size_(generation_size) {}

  bool VerifySignature(const VerifyingKey& key, std::string_view label, ByteView message,
                       const Signature& signature);

  static Sha256Digest GetRecordDigest(const VerifyingKey& ca_key, ByteView encoded);
  // Returns null on a miss.
  std::shared_ptr<const MemberRecord> FindRecord(const Sha256Digest& digest);
  void InsertRecord(const Sha256Digest& digest, const std::shared_ptr<const MemberRecord>& record);

  // Returns the number of Ed25519 verifications performed.
  size_t GetMissCount() const { return miss_count_; }

 private:
  // A signature's entry is an empty pointer.
  using Entry = std::weak_ptr<const MemberRecord>;

  std::optional<Entry> FindEntry(const Sha256Digest& digest);
  void InsertEntry(const Sha256Digest& digest, Entry entry);

  size_t generation_size_;
  // Guards both generations. FindEntry() inserts while it holds it.
  std::recursive_mutex mutex_;
  boost::unordered_flat_map<Sha256Digest, Entry> young_;
  boost::unordered_flat_map<Sha256Digest, Entry> old_;
  std::atomic<size_t> miss_count_ = 0;
};

}  // namespace vantage
