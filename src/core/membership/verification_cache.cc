#include "membership/verification_cache.h"

#include <utility>

namespace vantage {

bool VerificationCache::VerifySignature(const VerifyingKey& key, std::string_view label,
                                        ByteView message, const Signature& signature) {
  const Sha256Digest digest =
      ComputeSha256({AsBytes("S"), key.bytes, signature, PrependLabel(label, message)});
  if (FindEntry(digest)) {
    return true;
  }
  ++miss_count_;
  if (!key.VerifySignature(label, message, signature)) {
    return false;
  }
  InsertEntry(digest, {});
  return true;
}

Sha256Digest VerificationCache::GetRecordDigest(const VerifyingKey& ca_key, ByteView encoded) {
  // The first byte keeps record digests disjoint from signature digests.
  return ComputeSha256({AsBytes("R"), ca_key.bytes, encoded});
}

std::shared_ptr<const MemberRecord> VerificationCache::FindRecord(const Sha256Digest& digest) {
  return FindEntry(digest).value_or(Entry()).lock();
}

void VerificationCache::InsertRecord(const Sha256Digest& digest,
                                     const std::shared_ptr<const MemberRecord>& record) {
  InsertEntry(digest, record);
}

std::optional<VerificationCache::Entry> VerificationCache::FindEntry(const Sha256Digest& digest) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = young_.find(digest); found != young_.end()) {
    return found->second;
  }
  const auto found = old_.find(digest);
  if (found == old_.end()) {
    return std::nullopt;
  }
  Entry entry = found->second;
  old_.erase(found);
  InsertEntry(digest, entry);
  return entry;
}

void VerificationCache::InsertEntry(const Sha256Digest& digest, Entry entry) {
  const std::scoped_lock lock(mutex_);
  if (young_.size() >= generation_size_) {
    old_ = std::exchange(young_, {});
  }
  young_.insert_or_assign(digest, std::move(entry));
}

}  // namespace vantage
