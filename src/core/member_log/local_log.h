#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "member_log/log_context.h"
#include "member_log/log_format.h"

namespace vantage {

// One office's copy of the log: the state, the latest entries, its vote on the next one, and the
// facts that it has yet to commit. All but the entries are saved as one value, so its size depends
// on the members and not on the log's age.
class LocalLog {
 public:
  // Runs after each change of the head. A snapshot has no outcomes.
  using CommitCallback = std::function<void(const LogState::Outcomes& outcomes)>;

  LocalLog(const LogContext& context, CommitCallback commit_callback);
  // Saves the remaining changes.
  ~LocalLog();

  // MemberLog describes these three.
  void Load(bool is_new);
  void Found();
  void Force();
  Result<> CheckWritable() const { return context_.state_store.CheckWritable(kLogStateName); }
  SaveReceipt Save();

  const LogState& GetState() const { return state_; }
  const LogHead& GetHead() const { return state_.GetHead(); }
  Electorate GetElectorate() const;
  bool IsVoter() const;
  // True if this office holds facts from before the genesis, and the log waits for them.
  bool OwesImport() const;
  bool IsImportUnshared() const { return is_import_unshared_; }

  // The committed facts and the outbox.
  const Registry& GetRegistry() const { return registry_; }
  Result<> Record(const Fact& fact);
  bool MayHaveOutbox() const { return may_have_outbox_; }
  std::vector<Fact> ListOutbox();

  // Returns the incarnation, which is `nonce` unless this process has one already.
  uint64_t AcquireIncarnation(uint64_t nonce);
  // True if no vote of this office on the next entry can have been forgotten.
  bool HasIncarnationInLog() const;
  DiskTrust GetTrust() const;
  bool IsConfirmed() const { return trust_ == DiskTrust::kConfirmed; }
  // Call when the log holds a nonce of this process.
  void Confirm();

  // Fails if the request's entry is invalid. The caller must await Save() before it uses the vote.
  Result<Vote> CastVote(const VoteRequest& request);
  // Searches GetRegistry(), and then the accepted entry.
  std::optional<Invitation> FindProposedInvitation(uint64_t id) const;
  // Commits the entry that this office has accepted, if `head` shows that it was chosen.
  void CommitAcceptedEntry(const LogHead& head);
  // `encoded` is chosen. Does nothing unless it follows the head.
  Result<> CommitEntry(ByteView encoded);
  // Replaces the state if the snapshot's head is greater. Facts that it lacks go to the outbox, so
  // none is lost if the log had forked.
  Result<> AdoptSnapshot(ByteView encoded);
  // Adds to `response` what an office with the lesser `head` lacks.
  void DescribeChanges(const LogHead& head, LogResponse& response);

 private:
  struct RecentEntry {
    LogHead previous;
    Bytes encoded;
  };

  Result<> LoadValue(ByteView value);
  // Returns true if a daemon has run with that ledger.
  Result<bool> LoadReleasedLedger(ByteView value);
  std::vector<Certificate> ListKnownOffices() const;
  // The founders are this office and the valid ones of `offices`.
  void CreateGenesis(uint64_t epoch, std::vector<Certificate> offices);
  void ReplaceState(LogState state);
  void HandleHeadChange();
  const Bytes& GetSnapshot();
  void ScheduleSave(Duration delay = {});

  const LogContext& context_;
  CommitCallback commit_callback_;
  LogState state_;
  // Of `state_`, or empty.
  Bytes snapshot_;
  Registry registry_;
  bool may_have_outbox_ = false;
  std::deque<RecentEntry> recent_entries_;
  size_t recent_size_ = 0;
  Vote vote_;
  DiskTrust trust_ = DiskTrust::kLost;
  // Shared by the processes of which each has provably loaded the last save of the one before.
  // Otherwise zero until the first batch.
  uint64_t incarnation_ = 0;
  Instant force_end_time_ = kDistantPast;
  bool has_import_ = false;
  bool is_import_unshared_ = false;
  bool has_unsaved_changes_ = false;
  // Of the latest save.
  SaveReceipt receipt_ = std::make_shared<std::atomic<bool>>(true);
  Instant next_save_time_ = kDistantPast;
  Timer save_timer_;
};

}  // namespace vantage
