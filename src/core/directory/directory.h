#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "directory/attestation_exchange.h"
#include "directory/backoff_timer.h"
#include "directory/broadcaster.h"
#include "directory/clock_monitor.h"
#include "directory/clone_prober.h"
#include "directory/health_exchange.h"
#include "directory/log_transport.h"
#include "directory/own_record.h"
#include "directory/policy_replica.h"
#include "directory/replica.h"
#include "directory/synchronizer.h"

namespace vantage {

// Spreads records and revocations, and decides when this node is ready. Changes are pushed
// unreliably. Status messages carry digests, and a mismatch starts anti-entropy.
class Directory {
 public:
  Directory(const ControlContext& context, SetupKeyRing& setup_keys, StateStore& state_store,
            Rpc& rpc);

  // CatchUpMonitor::Start() describes `startup_callback`.
  void Start(std::function<void()> startup_callback);
  bool IsReady() const { return catch_up_.IsReady(); }
  // True at an office that is ready, and whose log has everything that was committed before its
  // start.
  bool IsLogCurrent() const { return IsReady() && log_.IsCurrent(); }
  // True while members may still be fetching changes of groups that were too many to flood.
  bool IsSpreadingChanges() const { return context_.GetNow() < spreading_end_time_; }
  // True if this office is also linked to half of the voters, and so learns of every later entry.
  bool IsLogComplete() const;
  // True if the public records are known to include every change that was made before `time`.
  bool HasPublicRecords(Instant time) const;
  // Compares the public records with those of other offices, unless that was just done.
  void RequestRecordComparison();
  // True if `peer` is a home whose revocation this node may have missed. Waiting would not expose
  // a revoked office, which can itself make this node ready, unless its revocation was signed
  // offline.
  bool MayBeRevoked(NodeId peer) const;
  // True at an office that has caught up, and knows no valid certificate of `member`.
  bool CanDenyMember(NodeId member) const;
  // Fails if this node's certificate is revoked or expired. It then cannot know the mesh's offices.
  Result<> CheckOwnMembership() const;
  // The least version of a change of a group or of the policy that outranks every earlier one.
  uint32_t GetMinChangeVersion() const {
    return static_cast<uint32_t>(catch_up_.GetRepairTime().time_since_epoch() / 1s);
  }
  CatchUpMonitor& GetCatchUpMonitor() { return catch_up_; }
  size_t GetMemberCount() const;

  AttestationExchange& GetAttestations() { return attestations_; }
  const ClockMonitor& GetClockMonitor() const { return clocks_; }
  // Stays empty at a home.
  MemberLog& GetLog() { return log_; }
  CloneProber& GetCloneProber() { return clone_prober_; }
  OwnRecord& GetOwnRecord() { return own_record_; }
  const OwnRecord& GetOwnRecord() const { return own_record_; }
  PolicyReplica& GetPolicy() { return policy_; }
  HealthExchange& GetHealthExchange() { return health_exchange_; }
  Replica& GetReplica() { return replica_; }
  const Replica& GetReplica() const { return replica_; }
  // Answers the synchronization requests of the "_directory" service.
  Result<DirectoryMessage> Respond(const DirectoryMessage& request);

  // The offices that a home publishes its record to and follows, nearest first.
  void SetRendezvousOffices(std::vector<NodeId> offices);
  const std::vector<NodeId>& GetRendezvousOffices() const { return rendezvous_offices_; }
  // Stores an encoded revocation and, if it is new, sends it to every neighbour.
  Result<> AddRevocation(ByteView encoded);

  // Call on every turn of the event loop.
  void DetectPause();
  void HandleLinkUp(NodeId peer);
  // The link to `peer` went down, or was replaced.
  void HandleLinkChange(NodeId peer);
  void Handle(NodeId peer, const StatusMessage& status);
  void Handle(NodeId peer, const RecordMessage& message);
  void Handle(NodeId peer, const RevocationMessage& message);
  void Handle(NodeId peer, const HealthReport& report) { health_exchange_.Handle(peer, report); }

 private:
  StatusMessage CreateStatus() const;
  void SendStatus(NodeId peer, bool requests_reply);
  void PublishGroupChanges();
  void RecordOwnAddition(const Revocation& entry);
  void PollStatus();
  void CompareStatus(NodeId peer, const StatusMessage& status);
  void ContactMembers();
  void AnnounceReadiness();
  void PublishOwnRecord();
  void AnnouncePublicRecords();
  void ScheduleDigestAnnouncements(Duration delay);
  void AnnounceDigests();

  const ControlContext& context_;
  RpcLogTransport log_transport_;
  MemberLog log_;
  Replica replica_;
  ClockMonitor clocks_{context_};
  OwnRecord own_record_;
  CloneProber clone_prober_{context_, replica_, own_record_};
  PolicyReplica policy_{context_, replica_};
  CatchUpMonitor catch_up_;
  RevocationImporter importer_{context_, replica_, catch_up_};
  AttestationExchange attestations_;
  Synchronizer synchronizer_;
  Broadcaster broadcaster_;
  std::optional<SocketAddress> join_address_;
  // Peers that asked for the status before this office was ready, and need it to be.
  std::set<NodeId> waiting_peers_;
  std::vector<NodeId> rendezvous_offices_;
  HealthExchange health_exchange_{context_, replica_, catch_up_.GetLease(), rendezvous_offices_};
  size_t reported_member_count_ = 0;
  // Of the log's group changes, at the latest PublishGroupChanges().
  size_t published_change_count_ = 0;
  Instant spreading_end_time_ = kDistantPast;
  Instant start_time_ = context_.GetNow();
  // When another office last reported the same public records.
  Instant record_match_time_ = kDistantPast;
  Instant next_record_comparison_time_ = kDistantPast;
  Instant next_record_synchronization_time_ = kDistantPast;
  // Public records that an office has not yet sent to its homes.
  std::set<NodeId> unannounced_members_;
  // True if one of them changes an office's addresses.
  bool has_office_moved_ = false;
  size_t pending_digest_announcement_count_ = 0;
  BackoffTimer status_timer_;
  BackoffTimer contact_timer_;
  Timer record_announcement_timer_;
  Timer digest_announcement_timer_;
};

}  // namespace vantage
