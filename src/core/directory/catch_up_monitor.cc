#include "directory/catch_up_monitor.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// A revoked home can report anything, so the requester does not count.
constexpr size_t kRequiredHomeCount = 2;
// Exceeds the required count, because some may turn out to be revoked.
constexpr size_t kMaxReadyHomeCount = 16;
// An office follows the age of its lease and the expiry of offices at the first interval, and a
// save of its revocations at the second.
constexpr Duration kUpdateInterval = 5s;
constexpr Duration kSaveCheckInterval = 50ms;
// Exceeds the transit time of a report, so that offices cannot extend each other's leases.
constexpr Duration kLeaseAgeMargin = 2s;
constexpr std::chrono::years kMaxLeaseAge{1};
// A restart can shorten a lease by its duration divided by this.
constexpr int kSavesPerLease = 64;

using Stage = OfficeState::Stage;

}  // namespace

CatchUpMonitor::CatchUpMonitor(const ControlContext& context, const Certificate& own_certificate,
                               Replica& replica, PolicyReplica& policy, StateStore& state_store,
                               std::function<void()> ready_callback)
    : context_(context),
      own_certificate_(own_certificate),
      replica_(replica),
      policy_(policy),
      state_store_(state_store),
      barrier_(context, policy, std::bind_front(&CatchUpMonitor::CountComparison, this)),
      ready_callback_(std::move(ready_callback)),
      collection_timer_(context.runtime,
                        [this] {
                          is_collection_complete_ = true;
                          UpdateState();
                        }),
      startup_timer_(context.runtime, [this] { FinishStartup(); }),
      update_timer_(context.runtime, [this] { UpdateState(); }) {}

CatchUpMonitor::~CatchUpMonitor() {
  if (context_.is_office && is_ready_) {
    SaveOfficeState();
  }
}

void CatchUpMonitor::Start(std::function<void()> startup_callback) {
  startup_callback_ = std::move(startup_callback);
  if (context_.is_office) {
    state_store_.Load(OfficeState::kStateName, [this](ByteView saved) {
      return OfficeState::Decode(saved, context_.self).map([this](OfficeState state) {
        office_state_ = std::move(state);
        repair_time_ = office_state_.repair_time;
      });
    });
    if (IsNew()) {
      offline_revocations_.Load(state_store_);
    }
    RestoreLease();
    context_.members.AddRecordCallback(
        [this](const MemberRecordPtr&, const MemberRecordPtr& record) {
          if (record && !record->IsOffice()) {
            HandleReportedRecord(*record);
          }
        });
    barrier_.Start();
    policy_.AddChangeCallback([this] { update_timer_.ArmAfter(Duration::zero()); });
    replica_.GetLog().AddChangeCallback([this] { update_timer_.ArmAfter(Duration::zero()); });
  }
  context_.members.AddRevocationCallback([this](const Revocation& revocation) {
    if (!revocation.group_change) {
      ready_homes_.erase(GetNodeId(revocation.name));
    }
    // The mesh may have one office fewer. The caller may have further revocations to add.
    update_timer_.ArmAfter(Duration::zero());
  });
  collection_timer_.ArmAfter(kCollectionTime);
  startup_timer_.ArmAfter(kStartupTime);
  UpdateState();
}

// The time since the saved start counts, also while the office was off. A start that is missing or
// in the future proves nothing, so other offices must renew the lease.
void CatchUpMonitor::RestoreLease() {
  lease_.SetOffices(office_state_.offices);
  UpdateOffices();
  const std::chrono::seconds age = context_.runtime.GetWallTime() - office_state_.lease_start_time;
  lease_.Clear();
  if (office_state_.lease_start_time != WallTime() && age >= 0s && age < kMaxLeaseAge) {
    lease_.Renew(context_.GetNow() - age);
    restored_lease_start_.emplace(context_.GetNow() - age, office_state_.lease_start_time);
  }
}

// A machine without a hardware clock starts with the time of its stop, and learns only later how
// long it was off.
void CatchUpMonitor::AgeRestoredLease() {
  if (!restored_lease_start_ || lease_.GetRenewalTime() != restored_lease_start_->first) {
    restored_lease_start_.reset();
    return;
  }
  auto& [start_instant, start_time] = *restored_lease_start_;
  const std::chrono::seconds age = std::clamp<std::chrono::seconds>(
      context_.runtime.GetWallTime() - start_time, 0s, kMaxLeaseAge);
  if (context_.GetNow() - age + kLeaseAgeMargin < start_instant) {
    start_instant = context_.GetNow() - age;
    lease_.Clear();
    lease_.Renew(start_instant);
  }
}

void CatchUpMonitor::SetSilentSeed(bool has_silent_seed) {
  if (std::exchange(has_silent_seed_, has_silent_seed) != has_silent_seed) {
    UpdateState();
  }
}

bool CatchUpMonitor::IsNew() const {
  return !is_ready_ &&
         (office_state_.stage == Stage::kFirst || office_state_.stage == Stage::kIssued);
}

Result<> CatchUpMonitor::CheckRequester(NodeId requester) const {
  if (requester == context_.self) {
    return {};
  }
  if (context_.is_office && is_ready_ && !lease_.IsValid()) {
    return MakeError(ErrorCode::kUnreachable,
                     "{} has been cut off from most offices for max_isolation_s={}, and may lack a "
                     "revocation; run \"vantage doctor\" there",
                     context_.GetName(context_.self), lease_.GetDuration() / 1s);
  }
  if (!context_.is_office && !context_.IsOffice(requester) && !lease_.IsValid()) {
    return MakeError(
        ErrorCode::kUnreachable,
        "{} has not heard from an office that is ready for {} s, and may lack a revocation; start "
        "an office, or run \"vantage force-ready\" there",
        context_.GetName(context_.self), lease_.GetDuration() / 1s);
  }
  if (is_ready_ || (is_collection_complete_ && !barrier_.IsBlocking() &&
                    CountHomeWitnesses() >= kRequiredHomeCount + ready_homes_.count(requester))) {
    return {};
  }
  return MakeError(ErrorCode::kUnreachable,
                   "{} has not caught up with the mesh's revocations; run \"vantage doctor\" there",
                   context_.GetName(context_.self));
}

ReplicaHealth CatchUpMonitor::GetHealth() const {
  ReplicaHealth health{.is_ready = is_ready_};
  if (context_.is_office) {
    // A new office has had no lease, and reports how long it has waited for one.
    Duration age = IsNew() ? context_.GetNow() - start_instant_ : lease_.GetAge();
    // The clock may yet be set, and a peer's copy of this lease would not age with it.
    if (restored_lease_start_ && lease_.GetRenewalTime() == restored_lease_start_->first) {
      age = kMaxLeaseAge;
    }
    health = {.is_ready = is_ready_ && lease_.IsValid(),
              .is_intact = is_ready_ || IsIntact(),
              .is_new = IsNew(),
              .lease_age_seconds =
                  static_cast<uint32_t>(std::chrono::ceil<std::chrono::seconds>(age).count()),
              .is_continuous = !is_ready_ && IsContinuous()};
  }
  health.policy_version = policy_.GetRank().version;
  health.policy_fingerprint = policy_.GetRank().fingerprint;
  return health;
}

void CatchUpMonitor::HandleComparison(NodeId peer, const ReplicaHealth& peer_health,
                                      std::optional<Instant> attested_time) {
  if (!context_.is_office) {
    CountComparison(peer, peer_health, attested_time);
  } else if (!is_ready_ || context_.IsOffice(peer)) {
    barrier_.AddComparison(peer, peer_health, attested_time.value_or(context_.GetNow()));
  }
}

void CatchUpMonitor::CountComparison(NodeId peer, const ReplicaHealth& peer_health,
                                     std::optional<Instant> attested_time) {
  if (MayBeRevokedOffline(peer)) {
    return;
  }
  const bool is_office = context_.IsOffice(peer);
  if (is_office) {
    RenewLease(peer, peer_health, attested_time);
  }
  if (is_ready_) {
    return;
  }
  if (is_office) {
    compared_offices_[peer] = peer_health;
  } else if (peer_health.is_ready && ready_homes_.size() < kMaxReadyHomeCount &&
             (!context_.is_office || IsIntact())) {
    ready_homes_.insert(peer);
  }
  UpdateState();
}

void CatchUpMonitor::RenewLease(NodeId office, const ReplicaHealth& health,
                                std::optional<Instant> attested_time) {
  const Instant time = attested_time.value_or(context_.GetNow());
  if (context_.is_office) {
    if (health.is_intact) {
      lease_.ConfirmOffice(office, time);
    }
    if (health.is_ready) {
      lease_.Renew(time - std::chrono::seconds(health.lease_age_seconds) - kLeaseAgeMargin);
    }
  } else if (!health.is_ready) {
    lease_.RemoveConfirmation(office);
  } else if (attested_time) {
    lease_.Renew(time);
  } else {
    lease_.ConfirmLink(office);
  }
}

void CatchUpMonitor::ForceReady() {
  state_before_founding_.reset();
  lease_.Override();
  if (context_.is_office) {
    MemberLog& log = replica_.GetLog();
    // Without a log, this office cannot tell which of the CA's other offices have run.
    if (log.GetVoters().empty()) {
      for (const auto& [id, office] : replica_.ListMeshOffices(/*includes_unused=*/true)) {
        std::ignore = log.Record(CertificateFact{office});
      }
    }
    log.ForceCurrent();
    if (log.GetVoters().size() == 1) {
      repair_time_ = context_.runtime.GetWallTime();
    }
  }
  if (!is_ready_) {
    BecomeReady(/*has_source=*/false);
  }
  UpdateState();
}

bool CatchUpMonitor::HasIntactRevocations() const {
  return !replica_.HasLostRevocations() && state_store_.CheckWritable(kRevocationsStateName);
}

bool CatchUpMonitor::IsIntact() const {
  return office_state_.stage == Stage::kEstablished && HasIntactRevocations();
}

bool CatchUpMonitor::IsContinuous() const {
  return IsIntact() && replica_.GetLog().HasIncarnationInLog();
}

// The homes may have been cut off together with this office.
size_t CatchUpMonitor::CountHomeWitnesses() const {
  return !context_.is_office || lease_.IsValid() ? ready_homes_.size() : 0;
}

// An office that has lost revocations may have lost that of its witness, so it needs two.
bool CatchUpMonitor::HasWitnesses() const {
  if (std::ranges::any_of(compared_offices_,
                          [](const auto& office) { return office.second.is_ready; })) {
    return true;
  }
  if (!is_collection_complete_) {
    return false;
  }
  const std::set<NodeId>& offices = lease_.GetOffices();
  const size_t intact_count = std::ranges::count_if(compared_offices_, [&](const auto& office) {
    return office.second.is_intact && offices.contains(office.first);
  });
  const size_t required_count =
      std::max<size_t>(lease_.IsOnlyOffice() ? 0 : (offices.size() + 1) / 2, IsIntact() ? 0 : 2);
  const size_t continuous_count = std::ranges::count_if(compared_offices_, [&](const auto& office) {
    return office.second.is_continuous && offices.contains(office.first);
  });
  return CountHomeWitnesses() > kRequiredHomeCount ||
         (!offices.empty() && IsContinuous() && 2 * (continuous_count + 1) > offices.size()) ||
         (!offices.empty() && intact_count >= required_count);
}

// True if each office that the CA issued before this one is known, and satisfies `predicate`.
bool CatchUpMonitor::CheckPredecessors(
    const std::function<bool(const Certificate&)>& predicate) const {
  return std::ranges::all_of(office_state_.predecessors, [&](NodeId office) {
    std::vector<Certificate> certificates =
        replica_.GetLog().GetRegistry().ListCertificates(office);
    std::erase_if(certificates, [this](const Certificate& certificate) {
      return certificate.key == own_certificate_.key;
    });
    return !certificates.empty() && std::ranges::all_of(certificates, predicate);
  });
}

bool CatchUpMonitor::MayReplaceMesh() const {
  return IsNew() && office_state_.stage != Stage::kFirst &&
         CheckPredecessors([this](const Certificate& office) {
           return !Voter::FromCertificate(office).IsValid(context_.members.GetRevocations(),
                                                          context_.runtime.GetWallTime());
         });
}

// A first office that is reinstalled from its issued files has the disk of a first start. An
// office that a member reports must therefore be asked, and a token shows that there has been a
// log.
bool CatchUpMonitor::SuggestsEarlierMesh(const MemberRecord& record) const {
  const NodeId id = record.GetId();
  const Certificate& certificate = record.GetCertificate();
  const MemberLog& log = replica_.GetLog();
  if (record.IsOffice()) {
    return id != context_.self && !compared_offices_.contains(id) && !context_.FindLink(id) &&
           std::ranges::count(log.GetState().offices, certificate.name, &Voter::name) == 0;
  }
  return certificate.invitation_use && certificate.issued_at <= start_time_ &&
         !log.GetRegistry().FindInvitation(certificate.invitation_use->invitation_id);
}

void CatchUpMonitor::HandleReportedRecord(const MemberRecord& record) {
  const bool may_undo_founding = state_before_founding_ && lease_.IsOnlyOffice();
  if ((!may_undo_founding && !IsNew()) || !SuggestsEarlierMesh(record)) {
    return;
  }
  if (may_undo_founding) {
    is_ready_ = false;
    ready_homes_.clear();
    replica_.GetLog().Deactivate();
    office_state_ = *std::exchange(state_before_founding_, std::nullopt);
  }
  if ((record.IsOffice() && office_state_.reported_offices.insert(record.GetId()).second) ||
      may_undo_founding) {
    std::ignore = state_store_.SaveInBackground(OfficeState::kStateName, office_state_.Encode());
  }
}

// A CA directory that was restored may lack an office. A silent seed may be that one, or a member
// may hold its record. A name that is issued again can have an `issued_at` that is 1 s ahead.
bool CatchUpMonitor::MayStartAlone() const {
  if (!IsNew() || !is_collection_complete_ || !HasIntactRevocations() ||
      lease_.GetOffices().size() > 1 ||
      !std::ranges::all_of(compared_offices_,
                           [](const auto& office) { return office.second.is_new; }) ||
      std::ranges::any_of(context_.members.GetRecords(), [this](const auto& entry) {
        return (!entry.second->IsOffice() ||
                office_state_.reported_offices.contains(entry.first)) &&
               SuggestsEarlierMesh(*entry.second);
      })) {
    return false;
  }
  return office_state_.stage == Stage::kFirst ||
         (MayReplaceMesh() && !has_silent_seed_ &&
          std::ranges::none_of(replica_.ListMeshOffices(), [this](const auto& office) {
            return office.second.issued_at + 1s < own_certificate_.issued_at;
          }));
}

// The homes of a predecessor that has merely expired are still members, and their names are
// unknown. The log is then left to ForceReady().
void CatchUpMonitor::FoundMesh() {
  state_before_founding_ = office_state_;
  lease_.SetOffices({context_.self});
  if (!office_state_.predecessors.empty()) {
    repair_time_ = context_.runtime.GetWallTime();
  }
  if (CheckPredecessors([this](const Certificate& office) {
        return context_.members.GetRevocations().IsRevoked(office);
      })) {
    replica_.GetLog().Found();
  }
  BecomeReady(/*has_source=*/false);
}

// An office that is gone may have been the only one to store the revocation of another. No witness
// can then show that this revocation is unpublished, because it may have caught up from that other.
bool CatchUpMonitor::MayLackOfflineRevocation() const {
  if (!IsNew()) {
    return false;
  }
  size_t unresolved_count = 0;
  size_t revoked_count = 0;
  for (const Certificate& office :
       replica_.GetLog().GetRegistry().ListOffices(/*includes_unused=*/true)) {
    if (context_.members.GetRevocations().IsRevoked(office)) {
      ++revoked_count;
    } else if (MayBeRevokedOffline(office.GetId())) {
      ++unresolved_count;
    }
  }
  return unresolved_count > 0 && unresolved_count + revoked_count > 1;
}

// Counts every office that the log names, because a few voters can fail together. One whose
// certificate has expired can hold no link, whether or not it is renewable.
void CatchUpMonitor::UpdateOffices() {
  const WallTime now = context_.runtime.GetWallTime();
  // The clock may be far ahead, and every other office then seems to have expired too.
  if (!own_certificate_.CheckExpiry(now)) {
    return;
  }
  const MemberLog& log = replica_.GetLog();
  const OfficeSet valid_offices = replica_.ListMeshOffices();
  // A log that is restored, or has just been fetched, may be old. It can only add offices.
  std::set<NodeId> offices = log.HasLostDisk() ? lease_.GetOffices() : std::set<NodeId>();
  for (const std::vector<Voter>& named : {log.GetVoters(), log.GetState().offices}) {
    for (const Voter& office : named) {
      if (office.GetId() == context_.self || valid_offices.contains(office.GetId())) {
        offices.insert(office.GetId());
      }
    }
  }
  // Before their revocation, these voters may have added offices that this log lacks.
  if (log.HasLostMajority()) {
    std::ranges::transform(log.GetState().voters, std::inserter(offices, offices.end()),
                           &Voter::GetId);
  }
  if (offices.empty()) {
    return;
  }
  lease_.SetOffices(offices);
  // The clock was ahead, so the lease may rest on too few offices.
  if (now < std::exchange(omitted_office_expiry_, {})) {
    lease_.Clear();
    lease_.SetOffices(offices);
  }
  for (const Certificate& office : log.GetRegistry().ListOffices()) {
    if (!offices.contains(office.GetId()) && !office.CheckExpiry(now) &&
        !context_.members.GetRevocations().IsRevoked(office)) {
      omitted_office_expiry_ = std::max(omitted_office_expiry_, office.expires_at);
    }
  }
}

void CatchUpMonitor::UpdateState() {
  if (context_.is_office) {
    AgeRestoredLease();
    UpdateOffices();
  }
  const bool may_become_ready = !is_ready_ && !barrier_.IsBlocking();
  if (may_become_ready && HasWitnesses()) {
    if (MayLackOfflineRevocation()) {
      has_stale_witness_ = true;
    } else {
      BecomeReady(/*has_source=*/!has_stale_witness_);
    }
  } else if (may_become_ready && MayStartAlone()) {
    FoundMesh();
  }
  if (context_.is_office) {
    update_timer_.ArmNoLaterThan(context_.GetNow() + kUpdateInterval);
    if (is_ready_) {
      SaveOfficeState();
      ActivateLog();
    }
  }
}

// The others count an office towards their majority once it is in the log. If it then restarted as
// a new one, it could not renew their leases, and they could not make it ready.
void CatchUpMonitor::ActivateLog() {
  if ((state_receipt_ && *state_receipt_) || context_.GetNow() >= activation_deadline_) {
    activation_deadline_ = kDistantPast;
    replica_.GetLog().Activate();
  } else {
    update_timer_.ArmNoLaterThan(context_.GetNow() + kSaveCheckInterval);
  }
}

// Without a source, each offline revocation may have been published. That of a valid office is left
// to the administrator, because it would revoke that office's homes too.
void CatchUpMonitor::BecomeReady(bool has_source) {
  if (IsNew() && has_source) {
    activation_deadline_ = context_.GetNow() + kUpdateInterval;
  }
  is_ready_ = true;
  compared_offices_.clear();
  if (context_.is_office) {
    if (!has_source) {
      const OfficeSet offices = replica_.ListMeshOffices(/*includes_unused=*/true);
      offline_revocations_.Publish([&](NodeId member) { return offices.contains(member); });
    }
    offline_revocations_.Clear();
    replica_.MarkRevocationsComplete();
  }
  ready_callback_();
  FinishStartup();
}

void CatchUpMonitor::SaveOfficeState() {
  // The state must not claim more than the saved revocations support.
  const SaveReceipt revocation_receipt = replica_.SaveRevocations().value_or(nullptr);
  const bool are_revocations_saved = revocation_receipt && *revocation_receipt;
  const bool is_established = office_state_.stage == Stage::kEstablished || are_revocations_saved;
  if (!is_established && revocation_receipt) {
    update_timer_.ArmNoLaterThan(context_.GetNow() + kSaveCheckInterval);
    return;
  }
  OfficeState state{.stage = is_established ? Stage::kEstablished : Stage::kLost,
                    .offices = lease_.GetOffices(),
                    .repair_time = repair_time_};
  if (lease_.IsValid()) {
    const WallTime start_time =
        context_.runtime.GetWallTime() - std::chrono::floor<std::chrono::seconds>(lease_.GetAge());
    // The two clocks are read at different phases of their seconds.
    const Duration tolerance = std::max<Duration>(lease_.GetDuration() / kSavesPerLease, 1s);
    const bool is_saved = std::chrono::abs(start_time - office_state_.lease_start_time) <=
                          std::chrono::floor<std::chrono::seconds>(tolerance);
    state.lease_start_time = is_saved ? office_state_.lease_start_time : start_time;
  }
  if (state != office_state_) {
    office_state_ = state;
    state_receipt_ = state_store_.SaveInBackground(OfficeState::kStateName, state.Encode());
  }
}

void CatchUpMonitor::FinishStartup() {
  startup_timer_.Cancel();
  if (startup_callback_) {
    std::exchange(startup_callback_, {})();
  }
}

}  // namespace vantage
