#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/state_store.h"
#include "directory/control_context.h"
#include "member_log/member_log.h"
#include "membership/stored_items.h"
#include "wire/directory_message.h"

namespace vantage {

using OfficeSet = std::map<NodeId, Certificate>;

// This node's copy of the directory: indexes and digests of the MemberStore, and its saved state.
class Replica {
 public:
  Replica(const ControlContext& context, StateStore& state_store, MemberLog& log);
  // Saves the remaining changes.
  ~Replica();

  // Adds the saved revocations and records to the MemberStore, and saves later changes. At an
  // office, loads the log, and records there the certificate of each later record.
  void Load();
  // Starts to save every revocation in the MemberStore. Fails if the saved ones are unreadable.
  Result<SaveReceipt> SaveRevocations();
  // True at an office from a Load() that finds the saved revocations absent, or restored from a
  // copy, until MarkRevocationsComplete(), also across restarts.
  bool HasLostRevocations() const { return has_lost_revocations_; }
  // Takes effect on disk with the next SaveRevocations().
  void MarkRevocationsComplete();

  MemberLog& GetLog() const { return log_; }

  // The XOR of the fingerprints of the items that `scope` adds to the revocations.
  uint64_t GetDigest(DirectoryScope scope) const;
  // The offices that must store a revocation: each name with an office certificate, in the log or
  // in a record, that is neither revoked nor expired. `includes_unused` adds those that
  // the CA has issued, but that are not known to have run.
  OfficeSet ListMeshOffices(bool includes_unused = false) const;
  // The offices whose record is held, and which can therefore be contacted, except this node.
  const std::set<NodeId>& GetOffices() const { return offices_; }
  std::vector<NodeId> ListLinkedOffices() const;
  // True at an office whose log began after the office of `signer`, and so lacks what that signed.
  bool PredatesLog(const IntermediateCertificate& signer) const;
  // True for an office that can sign certificates.
  bool IsSigner(NodeId member) const;
  // True if an office other than `excluded`, which may be this node, can sign certificates.
  bool HasOtherSigner(NodeId excluded) const;

  // Revocations come first.
  std::vector<uint64_t> ListFingerprints(DirectoryScope scope) const;
  // Returns the first `max_count` items whose fingerprint satisfies `filter`.
  DirectoryItems CollectItems(DirectoryScope scope, const std::function<bool(uint64_t)>& filter,
                              size_t max_count) const;

 private:
  Result<> AddStoredItems(const StoredItems& items);
  void HandleRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current);
  void RecordCertificate(const MemberRecord& record);
  // Adds `record` to the indexes and digests, or removes it.
  void IndexRecord(const MemberRecord& record, bool is_present);
  void VisitRecords(DirectoryScope scope,
                    const std::function<void(const MemberRecord&)>& visit) const;
  void SaveRecords();
  void ScheduleExpiry(const Certificate& certificate);
  void RemoveExpiredRecords();

  const ControlContext& context_;
  StateStore& state_store_;
  MemberLog& log_;
  std::set<NodeId> offices_;
  std::set<NodeId> public_members_;
  uint64_t public_digest_ = 0;
  uint64_t full_digest_ = 0;
  bool has_lost_revocations_ = false;
  // Of the latest save of the revocations. The receipt is null before the first.
  SaveReceipt revocation_receipt_;
  uint64_t saved_revocation_digest_ = 0;
  Instant revocation_save_time_;
  // Null before the first save of the records.
  SaveReceipt record_receipt_;
  Instant next_record_save_time_ = kDistantPast;
  Timer revocation_save_timer_;
  Timer record_save_timer_;
  Timer record_retry_timer_;
  Timer expiry_timer_;
};

}  // namespace vantage
