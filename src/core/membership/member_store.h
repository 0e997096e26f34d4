#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/node_id.h"
#include "base/units.h"
#include "membership/certificate.h"
#include "membership/member_record.h"
#include "membership/revocation.h"
#include "membership/verification_cache.h"

namespace vantage {

// The newest verified record of each known member, and the revocations. Performs no I/O.
class MemberStore {
 public:
  static constexpr size_t kDefaultMaxRecordCount = 131072;

  // Only the CA can choose the keys, which are hashes of names.
  using RecordMap = boost::unordered_flat_map<NodeId, MemberRecordPtr>;
  // `previous` is null for a new member, and `current` is null for a removed one.
  using RecordCallback =
      std::function<void(const MemberRecordPtr& previous, const MemberRecordPtr& current)>;
  using RevocationCallback = std::function<void(const Revocation& revocation)>;
  using GroupLossCallback = std::function<void(const std::set<std::string>& members)>;

  MemberStore(const VerifyingKey& ca_key, std::shared_ptr<VerificationCache> cache,
              size_t max_record_count = kDefaultMaxRecordCount)
      : ca_key_(ca_key), cache_(std::move(cache)), max_record_count_(max_record_count) {}

  // Callbacks run after the change, in order of registration, and may modify the records. They
  // cannot be removed, so what they capture must outlive the last modification.
  void AddRecordCallback(RecordCallback callback);
  // One revocation can affect many members: recheck each live peer with CheckCertificate().
  void AddRevocationCallback(RevocationCallback callback);

  // Gets the names of the members that one change or revocation may have removed from a group.
  void AddGroupLossCallback(GroupLossCallback callback);

  // Checks signatures, expiry and revocation without storing the record.
  Result<MemberRecordPtr> VerifyRecord(ByteView encoded, WallTime now) const;
  // Stores a result of VerifyRecord() or of MemberRecord::Sign(). Returns false if the stored
  // record is the same or newer. Fails if the member is revoked or the store is full.
  Result<bool> InsertRecord(const MemberRecordPtr& record);
  // VerifyRecord(), then InsertRecord().
  Result<bool> AddRecord(ByteView encoded, WallTime now);
  void RemoveRecord(NodeId id);
  void RemoveExpiredRecords(WallTime now);

  // Both return null for an unknown member. `name` may be in any case.
  MemberRecordPtr FindRecord(NodeId id) const;
  MemberRecordPtr FindRecord(std::string_view name) const;
  // False for an unknown member.
  bool IsOffice(NodeId id) const;
  const RecordMap& GetRecords() const { return records_; }

  // Verifies and stores a revocation and removes the records that it revokes. Returns false if it
  // was already stored.
  Result<bool> AddRevocation(ByteView encoded,
                             RevocationSet::Source source = RevocationSet::Source::kAnyMember);
  const RevocationSet& GetRevocations() const { return revocations_; }

  // Checks the signatures of the payload of Noise message 1 against the handshake's static keys.
  // CheckCertificate() must follow. The only method that other threads may call.
  Result<Certificate> AuthenticateCredential(ByteView encoded, const HandshakeKeys& keys) const;
  // Fails with kDenied if an already verified certificate is expired or revoked.
  Result<> CheckCertificate(const Certificate& certificate, WallTime now) const;
  // True if the links, sessions and streams that `certificate` authenticated may continue. They
  // outlast the expiry of a renewable certificate, and the revocation of an office that the
  // member's record shows it to have left.
  bool IsStillAuthorized(const Certificate& certificate, WallTime now) const;

  const VerifyingKey& GetCaKey() const { return ca_key_; }
  VerificationCache& GetCache() const { return *cache_; }

 private:
  std::set<std::string> ListGroupLosses(const Revocation& revocation) const;
  Result<> CheckRevocation(const Certificate& certificate) const;
  void RemoveRecordsIf(const std::function<bool(const Certificate&)>& predicate);
  void NotifyRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current);

  VerifyingKey ca_key_;
  std::shared_ptr<VerificationCache> cache_;
  size_t max_record_count_;
  RecordMap records_;
  RevocationSet revocations_;
  std::vector<RecordCallback> record_callbacks_;
  std::vector<RevocationCallback> revocation_callbacks_;
  std::vector<GroupLossCallback> group_loss_callbacks_;
};

}  // namespace vantage
