#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "directory/office_lease.h"
#include "directory/office_state.h"
#include "directory/offline_revocations.h"
#include "directory/replica.h"

namespace vantage {

struct SeedSummary {
  // Identifies the configured seeds.
  uint64_t digest = 0;
  // False once all seeds are known to be this node.
  bool may_name_office = true;
  bool has_silent_seed = true;

  bool operator==(const SeedSummary&) const = default;
};

// Decides when a node that has started knows the mesh's revocations and may accept streams, and
// when an office may vote. Its disk may be old, empty or damaged, so it must first compare the
// revocations with one of:
//
// - an office that is ready;
// - for an office, a covering set, so that all offices can restart at once;
// - two homes that are ready, other than the member that opens the stream. For a new office, they
//   must also hold a lease. They never vouch for an office that has lost its revocations.
//
// To vote, it must compare the ledger with a covering set: other offices with intact disks that are
// at least half of the offices, not counting those that report that they are new. Such a set
// intersects every majority.
//
// An office with an intact disk needs no comparison if it is the only one, or starts a new mesh.
// All but the first case wait for kCollectionTime. No timer makes a node ready by itself.
class CatchUpMonitor {
 public:
  // Gives every reachable member time to report a revocation.
  static constexpr Duration kCollectionTime = 2s;
  // A node is normally ready this long after its start.
  static constexpr Duration kStartupTime = 2800ms;

  // `ready_callback` runs once, when IsReady() becomes true.
  CatchUpMonitor(const ControlContext& context, Replica& replica, StateStore& state_store,
                 std::function<void()> ready_callback);
  // Records a save of the revocations that has completed since the last check.
  ~CatchUpMonitor();

  // Call after Replica::Load(). `startup_callback` runs once, when IsStarting() becomes false.
  void Start(std::function<void()> startup_callback);
  void SetSeeds(const SeedSummary& seeds);

  bool IsReady() const { return is_ready_; }
  // True until the node is ready, for at most kStartupTime.
  bool IsStarting() const { return startup_timer_.IsArmed(); }
  // Fails with kUnreachable if the node may lack a revocation of `requester`.
  Result<> CheckRequester(NodeId requester) const;
  // True if CheckRequester() fails only because the lease has ended. A round trip may renew it.
  bool IsAwaitingLease(NodeId requester) const { return is_ready_ && !CheckRequester(requester); }
  // True once this office may vote.
  bool IsLedgerCurrent() const { return is_ready_ && is_ledger_compared_; }
  // True if a comparison with the ledger of `office` may still help this office to vote.
  bool NeedsLedgerComparison(NodeId office) const;
  bool HasComparedLedger(NodeId office) const { return ledger_comparisons_.contains(office); }
  // False if this office's ledger may never have received the certificates that `office` signed.
  bool KnowsHomesOf(NodeId office) const;
  // True if a peer knows more offices than this node does. Its count may include an expired one.
  bool HasUnknownOffice() const {
    return reported_office_count_ >
           std::max<size_t>(replica_.ListMeshOffices().size(),
                            replica_.GetOffices().size() + (context_.is_office ? 1 : 0));
  }
  // The peer that HasUnknownOffice() relies on. Its next comparison replaces its count.
  NodeId GetOfficeCountSource() const { return office_count_source_; }
  OfficeLease& GetLease() { return lease_; }
  const OfficeLease& GetLease() const { return lease_; }
  ReplicaHealth GetHealth() const;
  // The offices from which this one may lack a revocation.
  OfficeSet ListRevocationSources() const;
  // The offices that this new office cannot catch up from, because they may have been revoked.
  std::vector<std::string> ListUnresolvedOffices() const;
  // True for such an office, and for any home while an offline revocation is unresolved.
  bool MayBeRevokedOffline(NodeId peer) const;

  // Notes that this node has every revocation that `peer` has now or, from an attestation, had at
  // `attested_time`.
  void HandleRevocationComparison(NodeId peer, const ReplicaHealth& peer_health,
                                  std::optional<Instant> attested_time = std::nullopt);
  // Notes that `peer` holds the same revocations and public records as this node.
  void HandleIdenticalReplica(NodeId peer, const ReplicaHealth& peer_health);
  // Notes that this office has every ledger entry of `peer`.
  void HandleLedgerComparison(NodeId peer, const ReplicaHealth& peer_health);
  // The administrator's statement that this node's revocations and ledger are complete.
  void ForceReady();

 private:
  enum class DiskState : uint8_t { kLost, kNew, kIntact };
  // What each office reported in its latest comparison.
  using Comparisons = std::map<NodeId, DiskState>;

  struct OfficeCounts {
    size_t total_count = 0;
    size_t new_count = 0;
    size_t intact_count = 0;

    bool HasCoveringSet() const {
      return intact_count > 0 && 2 * intact_count >= total_count - new_count;
    }
  };

  OfficeCounts CountOffices(const Comparisons& comparisons, const OfficeSet& offices) const;
  // True if no comparison can show that the revocation of an unresolved office is unpublished.
  bool MayHaveLostOfficeRevocation() const;
  bool KnowsJoinedHomes() const;
  bool IsNew() const;
  bool IsFirst() const;
  bool IsReplacementFromCopy() const;
  bool MayFoundMesh() const;
  bool CanFoundMesh() const;
  bool CanTrustOtherDisks() const;
  bool HasCompleteLedger() const;
  bool HasIntactRevocations() const;
  bool IsOnlyOffice() const;
  bool CanTrustDisk() const;
  bool HasRevocationSource() const;
  void HandleRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current);
  void UpdateState(bool is_forced = false);
  void ResolveOfflineRevocations();
  void SaveOfficeState();
  void FinishStartup();

  const ControlContext& context_;
  Replica& replica_;
  StateStore& state_store_;
  OfficeLease lease_{context_};
  std::function<void()> ready_callback_;
  std::function<void()> startup_callback_;
  OfficeState office_state_;
  // Empty once this office has been ready.
  OfflineRevocations offline_revocations_{context_.members};
  // True until the outcome of `offline_revocations_` is on disk.
  bool needs_offline_revocations_ = false;
  // True once an office that was compared has lacked a revocation that may have been lost.
  bool has_stale_source_ = false;
  // Of the latest save of `office_state_`.
  SaveReceipt receipt_ = std::make_shared<std::atomic<bool>>(true);
  Duration save_check_interval_{};
  SeedSummary seeds_;
  uint32_t reported_office_count_ = 0;
  NodeId office_count_source_{};
  // The peers with which the revocations have been compared.
  bool has_ready_office_ = false;
  Comparisons revocation_comparisons_;
  std::set<NodeId> ready_homes_;
  // While IsReplacementFromCopy(): the ready homes that may know an office that this one does not.
  std::set<NodeId> unverified_homes_;
  Comparisons ledger_comparisons_;
  bool is_collection_complete_ = false;
  bool is_ready_ = false;
  bool is_ledger_compared_ = false;
  Timer collection_timer_;
  Timer startup_timer_;
  Timer update_timer_;
  Timer save_retry_timer_;
};

}  // namespace vantage
