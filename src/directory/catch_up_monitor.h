#pragma once

#include <functional>
#include <set>

#include "directory/office_state.h"
#include "directory/replica.h"

namespace vantage {

// Decides when a node that has started knows the mesh's revocations, and may accept streams. Its
// disk may be old, empty or damaged, so it must first compare them with one of:
//
// - an office that is ready;
// - for an office, another office whose disk is intact, so that all offices can restart at once;
// - two homes that are ready, other than the member that opens the stream.
//
// An office with an intact disk that knows of no other office needs no comparison. All but the
// first case wait for kCollectionTime. No timer makes a node ready by itself.
class CatchUpMonitor {
 public:
  // Gives every reachable member time to report a revocation.
  static constexpr Duration kCollectionTime = 2s;
  // A node is normally ready this long after its start.
  static constexpr Duration kStartupTime = 2800ms;

  // `ready_callback` runs once, when IsReady() becomes true.
  CatchUpMonitor(const ControlContext& context, Replica& replica, StateStore& state_store,
                 std::function<void()> ready_callback);

  // Call after Replica::Load(). `startup_callback` runs once, when IsStarting() becomes false.
  void Start(std::function<void()> startup_callback);
  // `digest` identifies the configured seeds. `may_name_office` is false once all of them are known
  // to be this node.
  void SetSeeds(uint64_t digest, bool may_name_office);

  bool IsReady() const { return is_ready_; }
  // True until the node is ready, for at most kStartupTime.
  bool IsStarting() const { return startup_timer_.IsArmed(); }
  // Fails with kUnreachable if the node may lack a revocation of `requester`.
  Result<> CheckRequester(NodeId requester) const;
  // True once an office is ready and has compared its ledger with an intact one, or is the only
  // office and has an intact one.
  bool IsLedgerCurrent() const { return is_ready_ && is_ledger_compared_; }
  // True if a peer knows more offices than this node does.
  bool HasUnknownOffice() const { return reported_office_count_ > CountOffices(); }
  ReplicaHealth GetHealth() const;

  // Notes that this node has every revocation of `peer`.
  void HandleRevocationComparison(NodeId peer, const ReplicaHealth& peer_health);
  // Notes that this office has every ledger entry of another.
  void HandleLedgerComparison(const ReplicaHealth& peer_health);
  // The administrator's statement that this node's revocations and ledger are complete.
  void ForceReady();

 private:
  uint32_t CountOffices() const;
  bool HasIntactRevocations() const;
  bool IsOnlyOffice() const;
  bool CanTrustDisk() const;
  void HandleRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current);
  void UpdateState(bool is_forced = false);
  void SaveOfficeState();
  void FinishStartup();

  const ControlContext& context_;
  Replica& replica_;
  StateStore& state_store_;
  std::function<void()> ready_callback_;
  std::function<void()> startup_callback_;
  // As on disk.
  OfficeState office_state_;
  uint64_t seed_digest_ = 0;
  bool may_seed_name_office_ = true;
  uint32_t reported_office_count_ = 0;
  // The peers with which the revocations have been compared.
  bool has_ready_office_ = false;
  bool has_intact_office_ = false;
  std::set<NodeId> ready_homes_;
  bool is_collection_complete_ = false;
  bool is_ready_ = false;
  bool is_ledger_compared_ = false;
  Timer collection_timer_;
  Timer startup_timer_;
  Timer save_retry_timer_;
};

}  // namespace vantage
