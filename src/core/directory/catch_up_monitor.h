#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "directory/comparison_barrier.h"
#include "directory/office_lease.h"
#include "directory/office_state.h"
#include "directory/offline_revocations.h"
#include "directory/replica.h"

namespace vantage {

// Decides when a node may admit members: it must be ready, and hold its OfficeLease.
//
// After a start its disk may be old, empty or damaged. It is ready once it has compared its
// revocations, and at an office its policy, with one of these sets of witnesses:
//
// - one office that is ready;
// - three homes that are ready, unless it is an office without an intact disk and a lease;
// - for an office, half of the offices that the log names, other than itself and with intact disks.
//   They intersect every majority. With a disk that is not intact it needs at least two, and the
//   only office none;
// - for an office, a majority of those offices that includes itself, if none of them can have been
//   rolled back.
//
// A new office knows no other. It founds the mesh if its CA knew no earlier office, and no member's
// record suggests one. It is new again if such a record arrives while it is still the only office.
// All but the first case wait for kCollectionTime. No timer makes a node ready by itself.
class CatchUpMonitor {
 public:
  // Gives every reachable member time to report a revocation.
  static constexpr Duration kCollectionTime = 2s;
  // A node is normally ready this long after its start.
  static constexpr Duration kStartupTime = 2800ms;

  // `ready_callback` runs when IsReady() becomes true.
  CatchUpMonitor(const ControlContext& context, const Certificate& own_certificate,
                 Replica& replica, PolicyReplica& policy, StateStore& state_store,
                 std::function<void()> ready_callback);
  // Records a save of the revocations that has completed since the last check.
  ~CatchUpMonitor();

  // Call after Replica::Load(). `startup_callback` runs once, when IsStarting() becomes false.
  void Start(std::function<void()> startup_callback);
  // A configured seed that has not answered may be an office that the CA did not know.
  void SetSilentSeed(bool has_silent_seed);

  bool IsReady() const { return is_ready_; }
  // True until the node is ready, for at most kStartupTime.
  bool IsStarting() const { return startup_timer_.IsArmed(); }
  // True from a new office's readiness until it has saved that, and uses the log.
  bool IsSavingFirstStart() const { return is_ready_ && activation_deadline_ != kDistantPast; }
  // True at an office that has never been ready.
  bool IsNew() const;
  // True at a new office that is not surely its CA's first, once all known earlier ones are gone.
  // It must then learn of any other from the homes.
  bool MayReplaceMesh() const;
  // Fails with kUnreachable if the node may lack a revocation of `requester`.
  Result<> CheckRequester(NodeId requester) const;
  // True if CheckRequester() fails only because a home's lease has ended. A round trip may renew
  // it.
  bool IsAwaitingLease(NodeId requester) const {
    return is_ready_ && !context_.is_office && !CheckRequester(requester);
  }
  OfficeLease& GetLease() { return lease_; }
  const OfficeLease& GetLease() const { return lease_; }
  ReplicaHealth GetHealth() const;
  // When this office last continued without the mesh's log: as the only voter after ForceReady(),
  // or in place of all earlier offices. Otherwise zero. Members may hold changes from before that
  // time that its log lacks, so the versions of later ones start at that Unix time.
  WallTime GetRepairTime() const { return repair_time_; }
  // True at a new office if the CA has signed a revocation of `member` that may be unpublished.
  bool MayBeRevokedOffline(NodeId member) const {
    return offline_revocations_.IsUnresolved(member);
  }

  // Notes that this node has every revocation that `peer` has now or, from an attestation, had at
  // `attested_time`.
  void HandleComparison(NodeId peer, const ReplicaHealth& peer_health,
                        std::optional<Instant> attested_time = std::nullopt);
  // Call with a stored record that a member other than its owner has sent.
  void HandleReportedRecord(const MemberRecord& record);
  // The administrator's statement that this node's revocations and membership log are complete.
  void ForceReady();

 private:
  bool HasIntactRevocations() const;
  bool IsIntact() const;
  bool IsContinuous() const;
  size_t CountHomeWitnesses() const;
  bool HasWitnesses() const;
  bool CheckPredecessors(const std::function<bool(const Certificate&)>& predicate) const;
  bool SuggestsEarlierMesh(const MemberRecord& record) const;
  bool MayStartAlone() const;
  bool MayLackOfflineRevocation() const;
  void FoundMesh();
  void UpdateOffices();
  void RestoreLease();
  void AgeRestoredLease();
  void CountComparison(NodeId peer, const ReplicaHealth& peer_health,
                       std::optional<Instant> attested_time);
  void RenewLease(NodeId office, const ReplicaHealth& health, std::optional<Instant> attested_time);
  void UpdateState();
  // `has_source` is false if no other office has told this one which revocations were published.
  void BecomeReady(bool has_source);
  void SaveOfficeState();
  void ActivateLog();
  void FinishStartup();

  const ControlContext& context_;
  const Certificate& own_certificate_;
  Replica& replica_;
  PolicyReplica& policy_;
  StateStore& state_store_;
  // Unused at a home, whose policy gives no member access to it.
  ComparisonBarrier barrier_;
  OfficeLease lease_{context_};
  std::function<void()> ready_callback_;
  std::function<void()> startup_callback_;
  // As last loaded or saved.
  OfficeState office_state_;
  SaveReceipt state_receipt_;
  // Until then, a new office waits for `state_receipt_` before it uses the log.
  Instant activation_deadline_ = kDistantPast;
  // Set while the founding by this process can be undone.
  std::optional<OfficeState> state_before_founding_;
  Instant start_instant_ = context_.GetNow();
  WallTime start_time_ = context_.runtime.GetWallTime();
  WallTime repair_time_;
  // The start of the restored lease on both clocks. Empty once it has been renewed.
  std::optional<std::pair<Instant, WallTime>> restored_lease_start_;
  // The latest expiry of the offices that `lease_` omits because they have expired.
  WallTime omitted_office_expiry_;
  // Empty once this office has been ready.
  OfflineRevocations offline_revocations_{context_.members};
  // The latest report of each peer with which the revocations were compared before readiness.
  std::map<NodeId, ReplicaHealth> compared_offices_;
  std::set<NodeId> ready_homes_;
  // A witness has lacked an offline revocation that may have been published.
  bool has_stale_witness_ = false;
  bool has_silent_seed_ = true;
  bool is_collection_complete_ = false;
  bool is_ready_ = false;
  Timer collection_timer_;
  Timer startup_timer_;
  Timer update_timer_;
};

}  // namespace vantage
