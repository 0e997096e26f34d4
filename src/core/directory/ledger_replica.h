#pragma once

#include <vector>

#include "base/state_store.h"
#include "directory/control_context.h"
#include "membership/enrolment_ledger.h"
#include "membership/stored_items.h"
#include "wire/directory_message.h"

namespace vantage {

// A stored ledger with the reservations from `vantage ca issue`. They are apart from the others
// because the new office may run release 0.2.0, which rejects a ledger that holds one.
inline constexpr std::string_view kReservationsStateName = "reservations";

Bytes EncodeStoredLedger(const EnrolmentLedger& ledger, bool is_intact);
// Adds the entries of `saved` to `ledger`. Returns whether it was saved as intact.
Result<bool> MergeStoredLedger(ByteView saved, EnrolmentLedger& ledger);

// An office's copy of the EnrolmentLedger, and its saved state. It adds the certificate of every
// record that reaches the MemberStore. It stays empty at a home.
class LedgerReplica {
 public:
  // Bounds the names, and the entries, of one request.
  static constexpr size_t kMaxBatchSize = 32;
  // Bounds the entries that a response has for one name.
  static constexpr size_t kMaxReportedCertificateCount = 32;

  LedgerReplica(const ControlContext& context, StateStore& state_store);
  // Saves the remaining changes.
  ~LedgerReplica();

  void Load();
  const EnrolmentLedger& Get() const { return ledger_; }

  // Fails if the saved ledger is unreadable, so that no change can be saved.
  Result<> CheckWritable() const;
  // False from the loss or restore of the saved ledger until MarkIntact(), also across restarts.
  bool IsIntact() const { return is_intact_; }
  void MarkIntact();

  // Verifies and stores an encoded entry, and saves it soon.
  Result<> AddEntry(ByteView encoded);
  // Stores a verified entry, and saves it soon.
  Result<> Insert(const LedgerEntry& entry);
  // As Insert(), but saves at once. The receipt is null if no save was needed.
  Result<SaveReceipt> InsertAndSave(const LedgerEntry& entry);
  void RemoveExpiredInvitations();

  // A claim is a certificate that this office has signed, and neither handed out nor withdrawn.
  void AddPendingClaim(const Certificate& claim) { pending_claims_.push_back(claim); }
  void RemovePendingClaim(const Certificate& claim) { std::erase(pending_claims_, claim); }
  bool HasPendingClaim(uint64_t invitation_id, std::string_view name) const;

  // Leaves `is_current` and the offices' certificates to the caller.
  Result<LedgerResponse> Respond(const LedgerRequest& request);

 private:
  // Turns the certificates of a ledger that no daemon has saved yet into reservations.
  void ConvertIssuedCertificates();
  void ReportUses(const LedgerRequest& request, LedgerResponse& response) const;
  void ReportName(std::string_view name, LedgerResponse& response) const;
  void ScheduleSave();
  // Does nothing if the ledger is known to be on disk.
  void Save();

  const ControlContext& context_;
  StateStore& state_store_;
  EnrolmentLedger ledger_;
  std::vector<Certificate> pending_claims_;
  bool is_intact_ = false;
  bool has_unsaved_changes_ = false;
  // Of the latest save, if any.
  SaveReceipt receipt_;
  Instant next_save_time_ = kDistantPast;
  Timer save_timer_;
};

}  // namespace vantage
