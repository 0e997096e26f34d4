#include "directory/catch_up_monitor.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// A revoked home can report anything, so the requester does not count.
constexpr size_t kRequiredHomeCount = 2;
// Exceeds the required count, because some may turn out to be revoked.
constexpr size_t kMaxReadyHomeCount = 16;
constexpr Duration kMinSaveCheckInterval = 10ms;
constexpr Duration kMaxSaveCheckInterval = 10s;

using Peers = OfficeState::Peers;

// The ledger of a new office is intact, but lacks every home that has joined.
bool HasEstablishedLedger(const ReplicaHealth& health) {
  return health.has_intact_ledger && !health.is_new;
}

}  // namespace

CatchUpMonitor::CatchUpMonitor(const ControlContext& context, Replica& replica,
                               StateStore& state_store, std::function<void()> ready_callback)
    : context_(context),
      replica_(replica),
      state_store_(state_store),
      ready_callback_(std::move(ready_callback)),
      collection_timer_(context.runtime,
                        [this] {
                          is_collection_complete_ = true;
                          UpdateState();
                        }),
      startup_timer_(context.runtime, [this] { FinishStartup(); }),
      update_timer_(context.runtime, [this] { UpdateState(); }),
      save_retry_timer_(context.runtime, [this] { SaveOfficeState(); }) {}

CatchUpMonitor::~CatchUpMonitor() {
  if (save_retry_timer_.IsArmed()) {
    SaveOfficeState();
  }
}

void CatchUpMonitor::Start(std::function<void()> startup_callback) {
  startup_callback_ = std::move(startup_callback);
  state_store_.Load(OfficeState::kStateName, [this](ByteView saved) {
    return OfficeState::Decode(saved).map(
        [this](const OfficeState& state) { office_state_ = state; });
  });
  if (office_state_.peers == Peers::kIssued) {
    offline_revocations_.Load(state_store_);
    needs_offline_revocations_ = offline_revocations_.HasUnresolved();
  }
  // A restore of the revocations that goes undetected must not hide their loss.
  if (replica_.HasLostRevocations() && std::exchange(office_state_.has_intact_revocations, false)) {
    *receipt_ = state_store_.Save(OfficeState::kStateName, office_state_.Encode()).has_value();
  }
  context_.members.AddRecordCallback(
      [this](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
        HandleRecordChange(previous, current);
      });
  context_.members.AddRevocationCallback([this](const Revocation& revocation) {
    ready_homes_.erase(GetNodeId(revocation.name));
    // The mesh may have one office fewer. The caller may have further revocations to add.
    update_timer_.ArmAfter(Duration::zero());
  });
  collection_timer_.ArmAfter(kCollectionTime);
  startup_timer_.ArmAfter(kStartupTime);
  UpdateState();
}

void CatchUpMonitor::SetSeeds(const SeedSummary& seeds) {
  if (std::exchange(seeds_, seeds) != seeds) {
    UpdateState();
  }
}

Result<> CatchUpMonitor::CheckRequester(NodeId requester) const {
  if (requester == context_.self) {
    return {};
  }
  if (!context_.IsOffice(requester) && !lease_.IsValid()) {
    return MakeError(
        ErrorCode::kUnreachable,
        "{} has not heard from an office that is ready for {} s, and may lack a revocation; start "
        "an office, or run \"vantage force-ready\" there",
        context_.GetName(context_.self), ToSeconds(OfficeLease::kDuration));
  }
  if (is_ready_ || (is_collection_complete_ &&
                    ready_homes_.size() - ready_homes_.count(requester) >= kRequiredHomeCount)) {
    return {};
  }
  return MakeError(ErrorCode::kUnreachable,
                   "{} has not caught up with the mesh's revocations; run \"vantage doctor\" there",
                   context_.GetName(context_.self));
}

bool CatchUpMonitor::NeedsLedgerComparison(NodeId office) const {
  const auto comparison = ledger_comparisons_.find(office);
  return context_.is_office && !is_ledger_compared_ &&
         (comparison == ledger_comparisons_.end() || comparison->second != DiskState::kIntact);
}

// An office that cannot vote yet may still have merged the ledger of one that does.
bool CatchUpMonitor::KnowsJoinedHomes() const {
  return HasEstablishedLedger(GetHealth()) ||
         std::ranges::any_of(ledger_comparisons_, [](const auto& comparison) {
           return comparison.second == DiskState::kIntact;
         });
}

bool CatchUpMonitor::KnowsHomesOf(NodeId office) const {
  return replica_.GetLedger().IsIntact() && KnowsJoinedHomes() &&
         !replica_.GetUncomparedOffices().ContainsOffice(office);
}

// The disk of a new office holds only what the CA knew when it issued that office. A copy of the CA
// may not even have known that other offices exist.
ReplicaHealth CatchUpMonitor::GetHealth() const {
  const bool is_from_copy = office_state_.peers == Peers::kIssuedByCopy;
  // An expired record is held until the next cleanup.
  const auto other_count = std::ranges::count_if(replica_.GetOffices(), [this](NodeId office) {
    const MemberRecordPtr record = context_.members.FindRecord(office);
    return record && record->GetCertificate().CheckExpiry(context_.runtime.GetWallTime());
  });
  return {.is_ready = is_ready_,
          .has_intact_revocations =
              context_.is_office
                  ? HasIntactRevocations() && office_state_.peers != Peers::kIssued && !is_from_copy
                  : lease_.IsFromOffice(),
          .has_intact_ledger = replica_.GetLedger().IsIntact() && !is_from_copy,
          .office_count = static_cast<uint32_t>(other_count) + (context_.is_office ? 1 : 0),
          .is_new = IsNew()};
}

std::vector<std::string> CatchUpMonitor::ListUnresolvedOffices() const {
  std::vector<std::string> names;
  for (const auto& [id, certificate] : ListRevocationSources()) {
    if (id != context_.self && offline_revocations_.IsUnresolved(id)) {
      names.push_back(certificate.name);
    }
  }
  return names;
}

bool CatchUpMonitor::MayBeRevokedOffline(NodeId peer) const {
  return offline_revocations_.HasUnresolved() &&
         (!context_.IsOffice(peer) || offline_revocations_.IsUnresolved(peer));
}

void CatchUpMonitor::HandleRevocationComparison(NodeId peer, const ReplicaHealth& peer_health,
                                                std::optional<Instant> attested_time) {
  const bool is_office = context_.IsOffice(peer);
  // A home may have its readiness and its lease from a revoked office.
  if (MayBeRevokedOffline(peer)) {
    return;
  }
  if (is_office && peer_health.is_ready && attested_time) {
    lease_.Renew(*attested_time);
  } else if (is_office && peer_health.is_ready) {
    lease_.ConfirmLink(peer);
  }
  if (is_ready_ ? is_office || peer == office_count_source_
                : peer_health.office_count >= reported_office_count_) {
    office_count_source_ = peer;
    if (std::exchange(reported_office_count_, peer_health.office_count) >
        peer_health.office_count) {
      UpdateState();
    }
  }
  if (is_ready_) {
    return;
  }
  if (!is_office && peer_health.is_ready && IsReplacementFromCopy()) {
    unverified_homes_.insert(peer);
    return;
  }
  // Only a mesh that has been founded has a ready member, or an office that vouches for its disk.
  if (office_state_.peers == Peers::kIssuedByCopy &&
      (peer_health.is_ready || peer_health.has_intact_revocations)) {
    office_state_.peers = Peers::kIssued;
    receipt_ = state_store_.SaveInBackground(OfficeState::kStateName, office_state_.Encode());
  }
  if (is_office) {
    has_ready_office_ |= peer_health.is_ready;
    has_stale_source_ |= MayHaveLostOfficeRevocation();
    const DiskState state = peer_health.is_new ? DiskState::kNew : DiskState::kLost;
    revocation_comparisons_[peer] = peer_health.has_intact_revocations ? DiskState::kIntact : state;
  } else if (peer_health.is_ready && ready_homes_.size() < kMaxReadyHomeCount &&
             (!context_.is_office || GetHealth().has_intact_revocations ||
              (HasIntactRevocations() && peer_health.has_intact_revocations))) {
    ready_homes_.insert(peer);
  }
  UpdateState();
}

// A lease may be from an office that still runs.
void CatchUpMonitor::HandleIdenticalReplica(NodeId peer, const ReplicaHealth& peer_health) {
  if (!peer_health.has_intact_revocations && unverified_homes_.erase(peer) > 0) {
    UpdateState();
  }
}

void CatchUpMonitor::HandleLedgerComparison(NodeId peer, const ReplicaHealth& peer_health) {
  if (HasEstablishedLedger(peer_health)) {
    replica_.GetUncomparedOffices().RemoveOffice(peer);
  }
  if (NeedsLedgerComparison(peer) && !offline_revocations_.IsUnresolved(peer)) {
    const DiskState state = peer_health.is_new ? DiskState::kNew : DiskState::kIntact;
    ledger_comparisons_[peer] = peer_health.has_intact_ledger ? state : DiskState::kLost;
    UpdateState();
  }
}

void CatchUpMonitor::ForceReady() {
  if (context_.is_office && !KnowsJoinedHomes()) {
    std::set<NodeId> offices;
    for (const auto& [id, certificate] : replica_.ListMeshOffices()) {
      offices.insert(id);
    }
    // These include the expired ones, whose homes can still renew.
    for (const auto& [key, certificate] : replica_.GetLedger().Get().GetReservedOffices()) {
      offices.insert(key.first);
    }
    offices.erase(context_.self);
    replica_.GetUncomparedOffices().AddOffices(offices);
  }
  // This office cannot tell which of the CA's other offices have run.
  if (IsNew()) {
    for (const auto& [id, certificate] : ListRevocationSources()) {
      std::ignore = replica_.GetLedger().Insert(certificate);
    }
  }
  lease_.Override();
  reported_office_count_ = 0;
  UpdateState(true);
}

CatchUpMonitor::OfficeCounts CatchUpMonitor::CountOffices(const Comparisons& comparisons,
                                                          const OfficeSet& offices) const {
  OfficeCounts counts{.total_count = std::max<size_t>(offices.size(), reported_office_count_)};
  for (const auto& [office, state] : comparisons) {
    counts.new_count += state == DiskState::kNew ? offices.count(office) : 0;
    counts.intact_count += state == DiskState::kIntact ? offices.count(office) : 0;
  }
  return counts;
}

// Until a new office has compared its ledger, any office that its CA issued may have run.
OfficeSet CatchUpMonitor::ListRevocationSources() const {
  return replica_.ListMeshOffices(/*includes_reserved=*/IsNew());
}

bool CatchUpMonitor::MayHaveLostOfficeRevocation() const {
  return offline_revocations_.HasUnresolved() &&
         std::ranges::any_of(ListUnresolvedOffices(), [this](const std::string& name) {
           return offline_revocations_.MayBeLost(GetNodeId(name), replica_.GetLedger().Get());
         });
}

bool CatchUpMonitor::IsNew() const {
  return office_state_.peers == Peers::kIssued || office_state_.peers == Peers::kNotVoted;
}

bool CatchUpMonitor::IsFirst() const {
  return office_state_.peers == Peers::kNotIssued || office_state_.peers == Peers::kIssuedByCopy;
}

// True for a first office from a copy of the CA that has revoked earlier offices. A ready home is
// then no evidence of an office that the copy does not know.
bool CatchUpMonitor::IsReplacementFromCopy() const {
  return office_state_.peers == Peers::kIssuedByCopy &&
         std::ranges::any_of(replica_.GetLedger().Get().GetReservedOffices(),
                             [this](const auto& entry) {
                               return context_.members.GetRevocations().IsRevoked(entry.second);
                             });
}

// True for a CA's first office until it is ready, or meets an office that has been.
bool CatchUpMonitor::MayFoundMesh() const {
  return IsFirst() && std::ranges::all_of(revocation_comparisons_, [](const auto& comparison) {
           return comparison.second == DiskState::kNew;
         });
}

bool CatchUpMonitor::CanFoundMesh() const {
  if (!is_collection_complete_ || !MayFoundMesh() || !HasIntactRevocations() ||
      (office_state_.peers == Peers::kIssuedByCopy && seeds_.has_silent_seed)) {
    return false;
  }
  const OfficeCounts counts = CountOffices(revocation_comparisons_, ListRevocationSources());
  if (IsReplacementFromCopy()) {
    return unverified_homes_.empty() && counts.new_count + 1 == counts.total_count;
  }
  return 2 * (counts.new_count + 1) > counts.total_count;
}

// A home that relied on offices that are not ready could in turn make them ready. An office that
// has lost revocations may have lost that of its source, so it needs two.
bool CatchUpMonitor::CanTrustOtherDisks() const {
  if (!context_.is_office) {
    return false;
  }
  const OfficeCounts counts = CountOffices(revocation_comparisons_, ListRevocationSources());
  return counts.HasCoveringSet() && (HasIntactRevocations() || counts.intact_count > 1);
}

bool CatchUpMonitor::HasCompleteLedger() const {
  const OfficeCounts counts = CountOffices(ledger_comparisons_, replica_.ListMeshOffices());
  const bool is_mesh_new = IsFirst() && counts.new_count + 1 == counts.total_count;
  return counts.HasCoveringSet() || (is_ready_ && replica_.GetLedger().IsIntact() &&
                                     (IsOnlyOffice() || is_mesh_new || CanFoundMesh()));
}

bool CatchUpMonitor::HasIntactRevocations() const {
  return context_.is_office && office_state_.has_intact_revocations &&
         state_store_.CheckWritable(kRevocationsStateName);
}

bool CatchUpMonitor::IsOnlyOffice() const {
  if (!context_.is_office || !replica_.GetOffices().empty() || reported_office_count_ > 1) {
    return false;
  }
  const OfficeSet offices = ListRevocationSources();
  return offices.size() == offices.count(context_.self);
}

// A seed that did not answer while this office ran alone names no office that it knows of.
bool CatchUpMonitor::CanTrustDisk() const {
  const Peers peers = office_state_.peers;
  return IsOnlyOffice() && HasIntactRevocations() &&
         (peers != Peers::kPresent || replica_.GetLedger().IsIntact()) &&
         (!seeds_.may_name_office || peers == Peers::kNotIssued ||
          (peers == Peers::kAbsent && office_state_.seed_digest == seeds_.digest));
}

bool CatchUpMonitor::HasRevocationSource() const {
  return has_ready_office_ ||
         (is_collection_complete_ && (ready_homes_.size() > kRequiredHomeCount || CanTrustDisk() ||
                                      CanFoundMesh() || CanTrustOtherDisks()));
}

void CatchUpMonitor::HandleRecordChange(const MemberRecordPtr& previous,
                                        const MemberRecordPtr& current) {
  const bool was_office = previous && previous->IsOffice();
  if (was_office != (current && current->IsOffice())) {
    reported_office_count_ -= was_office && reported_office_count_ > 0 ? 1 : 0;
    UpdateState();
  }
}

void CatchUpMonitor::UpdateState(bool is_forced) {
  const bool was_ready = is_ready_;
  is_ready_ = is_ready_ || is_forced || (HasRevocationSource() && !MayHaveLostOfficeRevocation());
  if (context_.is_office) {
    if (is_ready_ && !was_ready) {
      ResolveOfflineRevocations();
      replica_.MarkRevocationsComplete();
    }
    if (!is_ledger_compared_ && (is_forced || HasCompleteLedger())) {
      is_ledger_compared_ = true;
      replica_.GetLedger().MarkIntact();
    }
    SaveOfficeState();
  }
  if (is_ready_ && !was_ready) {
    ready_callback_();
    FinishStartup();
  }
}

// Without another office's word, each may have been published. That of a valid office is left to
// the administrator, because it would revoke that office's homes too.
void CatchUpMonitor::ResolveOfflineRevocations() {
  // A source may itself have caught up from an unresolved office.
  if ((!has_ready_office_ && !CanTrustOtherDisks()) || has_stale_source_ ||
      !ListUnresolvedOffices().empty()) {
    offline_revocations_.PublishExcept(ListRevocationSources());
  } else if (!offline_revocations_.HasResolved()) {
    // None was published, so the outcome does not depend on the save of the revocations.
    needs_offline_revocations_ = false;
  }
  offline_revocations_.Clear();
}

void CatchUpMonitor::SaveOfficeState() {
  OfficeState state = office_state_;
  if (IsNew() && !IsLedgerCurrent()) {
    state.peers = is_ready_ ? Peers::kNotVoted : state.peers;
  } else if (!IsOnlyOffice()) {
    const bool is_undecided = !is_ready_ && (MayFoundMesh() || state.peers == Peers::kIssuedByCopy);
    state = {.peers = is_undecided ? state.peers : Peers::kPresent};
  } else if (is_ready_) {
    state = {.peers = Peers::kAbsent, .seed_digest = seeds_.digest};
  }
  // The state must not claim more than the saved revocations support.
  const SaveReceipt revocation_receipt =
      is_ready_ ? replica_.SaveRevocations().value_or(nullptr) : nullptr;
  const bool are_revocations_saved = revocation_receipt && *revocation_receipt;
  state.has_intact_revocations = office_state_.has_intact_revocations || are_revocations_saved;
  needs_offline_revocations_ &= !are_revocations_saved;
  if (needs_offline_revocations_) {
    state = office_state_;
  }
  if (state != office_state_ || (!*receipt_ && !save_retry_timer_.IsArmed())) {
    office_state_ = state;
    receipt_ = state_store_.SaveInBackground(OfficeState::kStateName, state.Encode());
  }
  if (*receipt_ &&
      (!revocation_receipt || (state.has_intact_revocations && !needs_offline_revocations_))) {
    save_check_interval_ = {};
  } else if (!save_retry_timer_.IsArmed()) {
    save_check_interval_ =
        std::clamp(2 * save_check_interval_, kMinSaveCheckInterval, kMaxSaveCheckInterval);
    save_retry_timer_.ArmAfter(save_check_interval_);
  }
}

void CatchUpMonitor::FinishStartup() {
  startup_timer_.Cancel();
  if (startup_callback_) {
    std::exchange(startup_callback_, {})();
  }
}

}  // namespace vantage
