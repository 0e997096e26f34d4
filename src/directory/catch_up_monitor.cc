#include "directory/catch_up_monitor.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// A revoked home can report anything, so the requester does not count.
constexpr size_t kRequiredHomeCount = 2;
// Exceeds the required count, because some may turn out to be revoked.
constexpr size_t kMaxReadyHomeCount = 16;
constexpr Duration kSaveRetryInterval = 10s;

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
      save_retry_timer_(context.runtime, [this] { SaveOfficeState(); }) {}

void CatchUpMonitor::Start(std::function<void()> startup_callback) {
  startup_callback_ = std::move(startup_callback);
  state_store_.Load(OfficeState::kStateName, [this](ByteView saved) {
    return OfficeState::Decode(saved).map(
        [this](const OfficeState& state) { office_state_ = state; });
  });
  context_.members.AddRecordCallback(
      [this](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
        HandleRecordChange(previous, current);
      });
  context_.members.AddRevocationCallback(
      [this](const Revocation& revocation) { ready_homes_.erase(GetNodeId(revocation.name)); });
  collection_timer_.ArmAfter(kCollectionTime);
  startup_timer_.ArmAfter(kStartupTime);
  UpdateState();
}

void CatchUpMonitor::SetSeeds(uint64_t digest, bool may_name_office) {
  if (digest != seed_digest_ || may_name_office != may_seed_name_office_) {
    seed_digest_ = digest;
    may_seed_name_office_ = may_name_office;
    UpdateState();
  }
}

Result<> CatchUpMonitor::CheckRequester(NodeId requester) const {
  if (is_ready_ || requester == context_.self ||
      (is_collection_complete_ &&
       ready_homes_.size() - ready_homes_.count(requester) >= kRequiredHomeCount)) {
    return {};
  }
  return MakeError(ErrorCode::kUnreachable,
                   "{} has not caught up with the mesh's revocations; run \"vantage doctor\" there",
                   context_.GetName(context_.self));
}

ReplicaHealth CatchUpMonitor::GetHealth() const {
  return {.is_ready = is_ready_,
          .has_intact_revocations = HasIntactRevocations(),
          .has_intact_ledger = replica_.GetLedger().IsIntact(),
          .office_count = CountOffices()};
}

void CatchUpMonitor::HandleRevocationComparison(NodeId peer, const ReplicaHealth& peer_health) {
  const bool is_office = context_.IsOffice(peer);
  if (is_ready_) {
    reported_office_count_ = is_office ? peer_health.office_count : reported_office_count_;
    return;
  }
  reported_office_count_ = std::max(reported_office_count_, peer_health.office_count);
  if (is_office) {
    has_ready_office_ |= peer_health.is_ready;
    // A home that relied on such an office could in turn make that office ready.
    has_intact_office_ |= context_.is_office && peer_health.has_intact_revocations;
  } else if (peer_health.is_ready && ready_homes_.size() < kMaxReadyHomeCount) {
    ready_homes_.insert(peer);
  }
  UpdateState();
}

void CatchUpMonitor::HandleLedgerComparison(const ReplicaHealth& peer_health) {
  if (peer_health.has_intact_ledger && !std::exchange(is_ledger_compared_, true)) {
    UpdateState();
  }
}

void CatchUpMonitor::ForceReady() {
  reported_office_count_ = 0;
  is_ledger_compared_ = true;
  UpdateState(true);
}

uint32_t CatchUpMonitor::CountOffices() const {
  return static_cast<uint32_t>(replica_.GetOffices().size()) + (context_.is_office ? 1 : 0);
}

bool CatchUpMonitor::HasIntactRevocations() const {
  return context_.is_office && office_state_.has_intact_revocations &&
         replica_.HasSavedRevocations();
}

bool CatchUpMonitor::IsOnlyOffice() const {
  return context_.is_office && replica_.GetOffices().empty() && !HasUnknownOffice();
}

// A seed that did not answer while this office ran alone names no office that it knows of.
bool CatchUpMonitor::CanTrustDisk() const {
  using Peers = OfficeState::Peers;
  const Peers peers = office_state_.peers;
  return IsOnlyOffice() && HasIntactRevocations() && peers != Peers::kPresent &&
         (!may_seed_name_office_ || peers == Peers::kNotIssued ||
          (peers == Peers::kAbsent && office_state_.seed_digest == seed_digest_));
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
  is_ready_ = is_ready_ || is_forced || has_ready_office_ ||
              (is_collection_complete_ &&
               (has_intact_office_ || ready_homes_.size() > kRequiredHomeCount || CanTrustDisk()));
  if (context_.is_office) {
    LedgerReplica& ledger = replica_.GetLedger();
    is_ledger_compared_ |= is_ready_ && IsOnlyOffice() && ledger.IsIntact();
    if (is_ledger_compared_) {
      ledger.MarkIntact();
    }
    SaveOfficeState();
  }
  if (is_ready_ && !was_ready) {
    ready_callback_();
    FinishStartup();
  }
}

void CatchUpMonitor::SaveOfficeState() {
  OfficeState state = office_state_;
  if (!replica_.GetOffices().empty()) {
    state = {.peers = OfficeState::Peers::kPresent};
  } else if (is_ready_ && IsOnlyOffice()) {
    state = {.peers = OfficeState::Peers::kAbsent, .seed_digest = seed_digest_};
  }
  // The state must not claim more than the saved revocations support.
  const bool are_revocations_saved = is_ready_ && replica_.SaveRevocations();
  state.has_intact_revocations = are_revocations_saved || (office_state_.has_intact_revocations &&
                                                           !replica_.AreSavedRevocationsAbsent());
  if (state == office_state_ || state_store_.Save(OfficeState::kStateName, state.Encode())) {
    office_state_ = state;
  }
  if (state != office_state_ || is_ready_ != are_revocations_saved) {
    save_retry_timer_.ArmAfter(kSaveRetryInterval);
  }
}

void CatchUpMonitor::FinishStartup() {
  startup_timer_.Cancel();
  if (startup_callback_) {
    std::exchange(startup_callback_, {})();
  }
}

}  // namespace vantage
