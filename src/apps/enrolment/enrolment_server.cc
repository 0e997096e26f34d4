#include "enrolment/enrolment_server.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Within the time for which `vantage join` repeats its request.
constexpr Duration kConflictTimeout = 10s;
constexpr Duration kConflictPollInterval = 50ms;
// A claim of an earlier process can arrive from another office at any time.
constexpr Duration kOrphanCheckInterval = 2s;
// The joins with one token that may be pending at all signers but its own. Half as many while its
// own can serve them too.
constexpr size_t kMaxFallbackJoinCount = 4 * LedgerReplica::kMaxBatchSize;
// By default, a token has the addresses of at most this many other offices.
constexpr size_t kMaxFallbackSignerCount = 4;

}  // namespace

EnrolmentServer::EnrolmentServer(Runtime& runtime, const Identity& identity,
                                 const MemberStore& members, Directory& directory,
                                 LedgerClient& client)
    : runtime_(runtime),
      identity_(identity),
      members_(members),
      directory_(directory),
      ledger_(directory.GetReplica().GetLedger()),
      client_(client),
      signer_(runtime, identity, members, ledger_.Get()),
      read_timer_(runtime,
                  [this] {
                    for (PendingJoin* join : std::exchange(waiting_joins_, {})) {
                      ReadOffices(*join);
                    }
                  }),
      orphan_timer_(runtime, [this] {
        WithdrawOrphanedClaims();
        orphan_timer_.ArmAfter(kOrphanCheckInterval);
      }) {
  orphan_timer_.ArmAfter(kOrphanCheckInterval);
}

void EnrolmentServer::CreateInvitation(InvitationTerms terms,
                                       std::function<void(Result<Secret>)> callback) {
  const auto secret = runtime_.GetRandom().DrawBytes<sizeof(Secret)>();
  const Result<Invitation> invitation =
      ledger_.CheckWritable()
          .and_then([&] { return signer_.SignInvitation(secret, std::move(terms)); })
          .and_then([this](const Invitation& value) {
            return ledger_.Insert(value).map([&] { return value; });
          });
  if (!invitation) {
    callback(tl::unexpected(invitation.error()));
    return;
  }
  client_.SendRequest(
      {.entry = EncodeLedgerEntry(*invitation)},
      [](const Outcome& outcome) {
        return outcome.CheckMajority(outcome.synchronized).has_value();
      },
      [this, secret, id = invitation->id, callback = std::move(callback)](const Outcome& outcome) {
        const Result<> stored = outcome.CheckMajority(outcome.synchronized).and_then([&] {
          return CheckOfficesKnown();
        });
        if (!stored) {
          CancelInvitation(id, [](const Result<Outcome>&) {});
        }
        callback(stored.map([&] { return secret; }));
      });
}

void EnrolmentServer::CancelInvitation(
    uint64_t id, std::function<void(Result<LedgerClient::Outcome>)> callback) {
  std::optional<Invitation> invitation = ledger_.Get().FindInvitation(id);
  if (!invitation) {
    callback(CheckLedger().and_then([&]() -> Result<Outcome> {
      return MakeError(ErrorCode::kInvalidArgument,
                       "no invitation has the ID {:016x}; \"vantage ca invitations\" lists them",
                       id);
    }));
    return;
  }
  // An office that has not caught up stores the cancellation, but may not know every office.
  invitation->is_cancelled = true;
  client_.SendRequest(
      {.entry = EncodeLedgerEntry(Invitation::Sign(identity_.issuer.value(), *invitation))},
      [](const Outcome&) { return false; },
      [this, callback = std::move(callback)](const Outcome& outcome) {
        callback(
            directory_.CheckOwnMembership().and_then([this] { return CheckLedger(); }).map([&] {
              return outcome;
            }));
      });
}

void EnrolmentServer::WithdrawPendingClaims() {
  for (auto& [key, join] : joins_) {
    WithdrawClaim(join);
  }
}

void EnrolmentServer::HandleRequest(const JoinRequest& request, ReplyCallback reply) {
  const bool is_addressed = request.office == identity_.certificate.GetId();
  if ((!is_addressed && !CanAdmitFallback(request)) || joins_.contains(request.key) ||
      !batcher_.CanAdmitJoin(request.invitation_id, joins_.size()) ||
      !request_budget_.TryConsume(runtime_.GetNow())) {
    return;
  }
  const Result<Invitation> invitation = AuthenticateJoin(request);
  // A refusal that depends on neither the clock nor a claim costs the other offices nothing.
  if (const Result<> valid = CheckLedger().and_then([&] {
        return invitation ? signer_.CheckTerms(request, *invitation, WallTime()) : Result<>();
      });
      !valid) {
    reply({request.key, tl::unexpected(valid.error())});
    return;
  }
  if (invitation || unknown_token_budget_.TryConsume(runtime_.GetNow())) {
    PendingJoin& join = joins_[request.key];
    join = {request, std::move(reply), runtime_.GetNow() + kConflictTimeout,
            invitation.has_value()};
    ReadOffices(join);
  }
}

void EnrolmentServer::HandleRequest(const RenewalRequest& request, const ReplyCallback& reply) {
  // Until the node is ready it may lack a revocation. Requesters retransmit. An expired
  // office cannot become ready, and its own renewal outlasts no revocation.
  if ((directory_.IsReady() || request.certificate == identity_.certificate) && !IsRetired() &&
      renewal_budget_.TryConsume(runtime_.GetNow())) {
    const Result<Certificate> certificate = signer_.SignRenewal(request);
    if (certificate) {
      std::ignore = ledger_.Insert(*certificate);
    }
    reply({request.certificate.key, certificate});
  }
}

// A machine that gets no answer asks several signers at once, and each repeats the whole join. They
// share one limit, because their calls would otherwise time each other out.
bool EnrolmentServer::CanAdmitFallback(const JoinRequest& request) const {
  if (!request.accepts_any_office || IsRetired() || !directory_.CheckOwnMembership()) {
    return false;
  }
  const Replica& replica = directory_.GetReplica();
  std::vector<NodeId> signers = replica.ListLinkedOffices();
  std::erase_if(signers, [&](NodeId office) { return !replica.IsSigner(office); });
  const bool is_addressee_active = std::erase(signers, request.office) > 0;
  const size_t max_join_count = kMaxFallbackJoinCount / (is_addressee_active ? 2 : 1) /
                                std::min(signers.size() + 1, kMaxFallbackSignerCount);
  const size_t join_count = std::ranges::count_if(joins_, [&](const auto& join) {
    return join.second.request.invitation_id == request.invitation_id;
  });
  return join_count < max_join_count;
}

// A signer of release 0.2.0 counts the uses by their indexes, and sees no withdrawn one.
bool EnrolmentServer::CanWithdraw() const {
  return !directory_.GetReplica().HasSignerOfRelease020();
}

// An office of release 0.2.0 stores no claim, so the others must be a majority.
bool EnrolmentServer::CanStoreClaim(const Outcome& outcome) const {
  std::set<NodeId> voters = outcome.current;
  std::erase_if(voters, [this](NodeId office) {
    const MemberRecordPtr record = members_.FindRecord(office);
    return record && record->IsRelease020();
  });
  return CanWithdraw() && outcome.CheckMajority(voters);
}

bool EnrolmentServer::IsRetired() const {
  return members_.GetRevocations().IsRetired(identity_.issuer.value().intermediate);
}

Result<> EnrolmentServer::CheckLedger() const {
  const std::string& office = identity_.certificate.name;
  if (!ledger_.CheckWritable()) {
    return MakeError(ErrorCode::kUnreachable,
                     "office {} cannot read its invitations; run \"vantage doctor\" there", office);
  }
  if (const CatchUpMonitor& catch_up = directory_.GetCatchUpMonitor();
      !catch_up.IsLedgerCurrent() || catch_up.HasUnknownOffice()) {
    return MakeError(
        ErrorCode::kUnreachable,
        "office {} has not compared its invitations with half of the offices since it started; "
        "start more of them, revoke those that are gone, or run \"vantage force-ready\" there",
        office);
  }
  return {};
}

// With a new or lost ledger, this office knows the others only once it is ready.
Result<> EnrolmentServer::CheckOfficesKnown() const {
  const CatchUpMonitor& catch_up = directory_.GetCatchUpMonitor();
  const ReplicaHealth health = catch_up.GetHealth();
  const bool may_lack_office = (health.is_new || !health.has_intact_ledger) &&
                               (!health.is_ready || catch_up.HasUnknownOffice());
  return may_lack_office ? CheckLedger() : Result<>();
}

Result<Invitation> EnrolmentServer::AuthenticateJoin(const JoinRequest& request) const {
  return CheckLedger().and_then([&]() -> Result<Invitation> {
    std::optional<Invitation> invitation = ledger_.Get().FindInvitation(request.invitation_id);
    if (!invitation || !request.IsSignedBy(invitation->key)) {
      return MakeError(ErrorCode::kDenied, "the token is unknown; ask for a new one");
    }
    return std::move(*invitation);
  });
}

void EnrolmentServer::QueryOffices(PendingJoin& join, Bytes entry,
                                   LedgerClient::Callback callback) {
  batcher_.SendStep({.entry = std::move(entry),
                     .invitation_id = join.request.invitation_id,
                     .name = join.request.name},
                    [this, &join, callback = std::move(callback)](const Outcome& outcome) {
                      if (const Result<> majority = outcome.CheckMajority(outcome.current)) {
                        callback(outcome);
                      } else {
                        FinishJoin(join, tl::unexpected(majority.error()));
                      }
                    });
}

void EnrolmentServer::ReadOffices(PendingJoin& join) {
  QueryOffices(join, {}, [this, &join](const Outcome& outcome) { AdvanceJoin(join, outcome); });
}

void EnrolmentServer::ScheduleRead(PendingJoin& join) {
  waiting_joins_.push_back(&join);
  read_timer_.ArmNoLaterThan(runtime_.GetNow() +
                             runtime_.GetRandom().DrawInterval(kConflictPollInterval));
}

void EnrolmentServer::AdvanceJoin(PendingJoin& join, const Outcome& outcome) {
  WithdrawOrphanedClaims();
  const JoinRequest& request = join.request;
  const EnrolmentLedger& ledger = ledger_.Get();
  const std::optional<Invitation> held = ledger.FindInvitation(request.invitation_id);
  const Result<Invitation> invitation =
      held && join.is_authenticated ? *held : AuthenticateJoin(request);
  join.is_authenticated = invitation.has_value();
  if (const Result<> valid = invitation.and_then([&](const Invitation& value) {
        return signer_.CheckTerms(request, value, outcome.wall_time).and_then([&] {
          return signer_.CheckConflicts(request, value, /*includes_claims=*/false);
        });
      });
      !valid) {
    FinishJoin(join, tl::unexpected(valid.error()));
  } else if (const Result<> available =
                 signer_.CheckConflicts(request, *invitation, /*includes_claims=*/true);
             !available && !signer_.IsEnrolled(request)) {
    ResolveConflict(join, outcome, available.error());
  } else if (!join.certificate) {
    const std::optional<Certificate> previous = signer_.FindOwnEnrolment(request);
    StoreCertificate(join, previous ? *previous : signer_.SignEnrolment(request, *invitation),
                     !previous && CanStoreClaim(outcome));
  } else if (join.is_claim) {
    ledger_.RemovePendingClaim(*join.certificate);
    StoreCertificate(join, *join.certificate, /*is_claim=*/false);
  } else if (!CanWithdraw() &&
             ledger.GetNextUseIndex(invitation->id) < ledger.GetUseCount(invitation->id)) {
    // An office of release 0.2.0 takes the highest use index for the number of uses.
    StoreCertificate(join, signer_.SignEnrolment(request, *invitation), /*is_claim=*/false);
  } else {
    if (const std::optional<Revocation> takeover = signer_.SignTakeover(*join.certificate)) {
      std::ignore = directory_.AddRevocation(takeover->Encode());
    }
    FinishJoin(join, *join.certificate);
  }
}

// `conflict` rests on a claim that may yet be withdrawn, so it is no final refusal.
void EnrolmentServer::ResolveConflict(PendingJoin& join, const Outcome& outcome,
                                      const Error& conflict) {
  const JoinRequest& request = join.request;
  if (runtime_.GetNow() >= join.deadline ||
      (outcome.claimants.empty() &&
       !ledger_.HasPendingClaim(request.invitation_id, request.name))) {
    FinishJoin(join, MakeError(ErrorCode::kUnreachable, "unless another join in progress fails, {}",
                               conflict.message));
    return;
  }
  if (outcome.claimants.empty() || *outcome.claimants.begin() < identity_.certificate.GetId()) {
    WithdrawClaim(join);
  }
  ScheduleRead(join);
}

void EnrolmentServer::StoreCertificate(PendingJoin& join, const Result<Certificate>& certificate,
                                       bool is_claim) {
  const Result<LedgerEntry> entry = certificate.map([&](const Certificate& value) {
    return is_claim ? LedgerEntry(NameReservation{value}) : LedgerEntry(value);
  });
  if (const Result<> inserted =
          entry.and_then([this](const LedgerEntry& value) { return ledger_.Insert(value); });
      !inserted) {
    FinishJoin(join, tl::unexpected(inserted.error()));
    return;
  }
  // Once the use index is saturated, a claim can equal one that was withdrawn in the same second.
  if (!signer_.FindOwnEnrolment(join.request)) {
    FinishJoin(join, MakeError(ErrorCode::kUnreachable, "the request was repeated too soon"));
    return;
  }
  join.certificate = *certificate;
  join.is_claim = is_claim;
  if (is_claim) {
    ledger_.AddPendingClaim(*certificate);
  }
  QueryOffices(join, EncodeLedgerEntry(*entry),
               [this, &join](const Outcome&) { ReadOffices(join); });
}

void EnrolmentServer::WithdrawClaim(PendingJoin& join) {
  if (std::exchange(join.is_claim, false)) {
    ledger_.RemovePendingClaim(std::exchange(join.certificate, std::nullopt).value());
    WithdrawOrphanedClaims();
  }
}

// A withdrawal does not replace a plain certificate, so it is harmless even from an old disk.
void EnrolmentServer::WithdrawOrphanedClaims() {
  const Issuer& issuer = identity_.issuer.value();
  std::vector<Withdrawal> withdrawals;
  for (const auto& [fingerprint, claim] : ledger_.Get().GetClaims()) {
    if (const auto join = joins_.find(claim.key);
        claim.intermediate == issuer.intermediate &&
        (join == joins_.end() || join->second.certificate != claim)) {
      withdrawals.push_back(Withdrawal::Sign(issuer, claim));
    }
  }
  for (const Withdrawal& withdrawal : withdrawals) {
    std::ignore = ledger_.Insert(withdrawal);
    client_.SendRequest(
        {.entry = EncodeLedgerEntry(withdrawal)}, [](const Outcome&) { return true; },
        [](const Outcome&) {});
  }
}

void EnrolmentServer::FinishJoin(PendingJoin& join, const Result<Certificate>& certificate) {
  WithdrawClaim(join);
  const VerifyingKey key = join.request.key;
  joins_.extract(key).mapped().reply({key, certificate});
}

}  // namespace vantage
