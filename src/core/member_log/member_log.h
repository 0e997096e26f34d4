#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "member_log/coordinator.h"

namespace vantage {

// An office's part in the membership log: it holds a copy, submits changes, and votes if the log
// names it. It sends nothing while no office has a change. Performs no I/O.
class MemberLog {
 public:
  static constexpr Duration kSubmitTimeout = 6s;

  using Callback = std::function<void(Result<> result)>;
  using Precondition = std::function<bool()>;

  // The arguments must outlive this object. `identity` may be renewed meanwhile.
  MemberLog(Runtime& runtime, const Identity& identity, const MemberStore& members,
            StateStore& state_store, LogTransport& transport);

  // Call once, after the revocations and records are in the MemberStore. An office that ran with an
  // intact ledger of release 0.2 founds the log from it, as each of the others does, unless it
  // `is_new`: it has never been ready, so it may not know them.
  void Load(bool is_new) { log_.Load(is_new); }
  // Creates the genesis, whose only voter is this office. Does nothing if there is a log, or if
  // HasLostDisk().
  void Found() { log_.Found(); }
  // Starts to submit. Call once the node has the mesh's revocations. It votes even before.
  void Activate();
  // Stops submitting until the next Activate().
  void Deactivate();
  // The administrator's statement that the reachable voters' disks are current. A majority is
  // still needed. If no valid voter is known, founds a log of the offices known to have run.
  void ForceCurrent();
  // Call after ForceCurrent(). Fails, and names the voters, if the log needs the override of one.
  Result<> CheckOverride() const;

  // True once this process has seen a change of its own committed, and the imports are complete.
  // The registry then has everything that was committed before the process started.
  bool IsCurrent() const;
  // Fails with kUnreachable, and names the voters that are missing, unless IsCurrent().
  Result<> CheckCurrent() const;
  // Fails with kUnreachable unless IsCurrent(), and most voters have a link or have just sent a
  // message.
  Result<> CheckQuorum() const;
  // If only the latter is lacking, exchanges heads with the missing voters, so that those behind a
  // relay count. Commits nothing.
  void ProbeMissingVoters();
  // Fails if the stored log is unreadable. This office then neither votes nor submits.
  Result<> CheckWritable() const { return log_.CheckWritable(); }
  // True from the loss or restore of the stored log until it is confirmed, also across restarts.
  bool HasIncarnationInLog() const { return log_.HasIncarnationInLog(); }
  bool HasLostDisk() const { return log_.GetTrust() == DiskTrust::kLost; }
  // Also finds one in the entry that this office has accepted, and may yet commit.
  std::optional<Invitation> FindProposedInvitation(uint64_t id) const {
    return log_.FindProposedInvitation(id);
  }
  // The committed facts, and those that this office has yet to commit.
  const Registry& GetRegistry() const { return log_.GetRegistry(); }
  const LogState& GetState() const { return log_.GetState(); }
  const LogHead& GetHead() const { return GetState().GetHead(); }
  // Empty without a log. Omits those that are revoked or finally expired.
  std::vector<Voter> GetVoters() const;
  // True if most voters are revoked or finally expired. They may have continued the log without
  // this office, so only ForceCurrent() or a later head lets it commit.
  bool HasLostMajority() const { return log_.GetElectorate().HasLostMajority(); }
  // Call before the revocation of `office`, which can then vote for its own removal. Returns false
  // if it is no voter, or if no other voters have a majority.
  bool RemoveVoter(NodeId office);
  // `callback` runs soon after each change of GetHead() or IsCurrent().
  void AddChangeCallback(std::function<void()> callback) {
    change_callbacks_.push_back(std::move(callback));
  }

  // Adds a verified fact to GetRegistry(), saves it soon, and submits it until it is committed.
  Result<> Record(const Fact& fact);
  // Saves the recorded facts at once.
  SaveReceipt Save() { return log_.Save(); }
  // Commits the recorded facts and then `operation`. Without one, this is a read barrier.
  // `callback` runs once, after this call has returned. It gets kDenied if the log refused the
  // operation, and kUnreachable within kSubmitTimeout, although the operation may yet take effect.
  // `precondition` holds now, and only a revocation can falsify it.
  void Submit(std::optional<Operation> operation, Callback callback,
              Precondition precondition = {});
  // Call after each new revocation that ends an office's changes. Fails each request whose
  // precondition is false with kDenied. Its operation takes effect only if it is already proposed.
  void RecheckPreconditions();

  // Call with the LogHead::GetFingerprint() that another office reports. If it differs, the office
  // with the lesser head catches up.
  void HandlePeerDigest(NodeId office, uint64_t fingerprint);
  // Answers the LogTransport::Call() of another office, which the caller has authenticated.
  Result<LogReply> HandleRequest(NodeId office, ByteView encoded);

 private:
  struct Request {
    std::optional<Operation> operation;
    Callback callback;
    Instant deadline;
    Precondition precondition;
  };

  void HandleCommit(const LogState::Outcomes& outcomes);
  Result<> AcceptBatch(NodeId office, Batch batch, const LogHead& head);
  bool NeedsBatch() const;
  void ScheduleBatch();
  void DiscardBatch();
  void CreateBatch();
  void SendBatch();
  void RetryBatch();
  // Returns false if the coordinator of the batch answers, and the log advances.
  bool AvoidStalledCoordinator();
  NodeId SelectCoordinator() const;
  void FinishRequest(Request& request, Result<> result);
  void CompleteRequests();
  void CheckVoters();
  Error DescribeMissingQuorum() const;

  LogContext context_;
  LocalLog log_;
  LogPeers peers_;
  Coordinator coordinator_;
  std::vector<std::function<void()>> change_callbacks_;
  bool is_active_ = false;
  // ForceCurrent() has run, and waives the imports that are outstanding.
  bool waives_imports_ = false;
  bool needs_voter_change_ = false;
  // When this office proposes a change of the voters that the coordinator has not.
  Instant voter_change_deadline_ = kDistantFuture;
  // In the order of their deadlines. The first `batched_count_` are in `batch_`.
  std::deque<Request> requests_;
  size_t batched_count_ = 0;
  // `batch_` also holds a request that has left `requests_`.
  bool has_expired_request_ = false;
  std::vector<std::pair<Callback, Result<>>> completions_;
  // At most one is in progress.
  std::optional<Batch> batch_;
  Instant next_batch_time_ = kDistantPast;
  NodeId batch_coordinator_{};
  Duration retry_interval_{};
  Instant answer_deadline_;
  Instant progress_deadline_;
  // Until when each voter is passed over as the coordinator.
  std::map<NodeId, Instant> avoided_voters_;
  Timer batch_timer_;
  Timer retry_timer_;
  Timer expiry_timer_;
  Timer voter_timer_;
  Timer change_timer_;
};

}  // namespace vantage
