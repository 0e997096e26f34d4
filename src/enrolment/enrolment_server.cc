#include "enrolment/enrolment_server.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Each holds one call to every office.
constexpr size_t kMaxPendingJoinCount = 32;

// The office that created the invitation breaks a tie.
bool HasQuorum(const Invitation& invitation, const LedgerClient::Outcome& outcome) {
  const size_t creator_count = outcome.current.count(GetNodeId(invitation.office));
  if (!invitation.needs_majority) {
    return creator_count > 0;
  }
  return (2 * outcome.current.size()) + creator_count >
         outcome.stored.size() + outcome.not_stored.size();
}

tl::unexpected<Error> MakeQuorumError(const Invitation& invitation,
                                      const LedgerClient::Outcome& outcome) {
  if (!invitation.needs_majority) {
    return MakeError(ErrorCode::kUnreachable,
                     "office {} has not recorded the token's use; check that it runs and can write "
                     "its state_dir",
                     invitation.office);
  }
  return MakeError(
      ErrorCode::kUnreachable,
      "only {} of {} offices can record the token's use; it needs more than half, or half with {}",
      outcome.current.size(), outcome.stored.size() + outcome.not_stored.size(), invitation.office);
}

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
      signer_(runtime, identity, members, ledger_.Get()) {}

void EnrolmentServer::CreateInvitation(InvitationTerms terms,
                                       std::function<void(Result<Secret>)> callback) {
  const NodeId self = identity_.certificate.GetId();
  const auto secret = runtime_.GetRandom().DrawBytes<sizeof(Secret)>();
  const Result<Bytes> entry =
      ledger_.CheckWritable()
          .and_then([&] {
            return signer_.SignInvitation(secret, std::move(terms),
                                          directory_.GetReplica().HasOtherSigner(self));
          })
          .map(EncodeLedgerEntry)
          .and_then([this](const Bytes& encoded) {
            return ledger_.AddEntry(encoded).map([&] { return encoded; });
          });
  if (!entry) {
    callback(tl::unexpected(entry.error()));
    return;
  }
  client_.SendRequest(
      {.entry = *entry}, [](const LedgerClient::Outcome&) { return true; },
      [self, secret, callback = std::move(callback)](const LedgerClient::Outcome& outcome) {
        callback(
            outcome.stored.contains(self)
                ? Result<Secret>(secret)
                : MakeError(ErrorCode::kIo,
                            "the office has not saved the invitation; check its disk and its log"));
      });
}

void EnrolmentServer::CancelInvitation(
    uint64_t id, std::function<void(Result<LedgerClient::Outcome>)> callback) {
  std::optional<Invitation> invitation = ledger_.Get().FindInvitation(id);
  if (const Result<> current = CheckLedger(); !current) {
    callback(tl::unexpected(current.error()));
  } else if (!invitation) {
    callback(MakeError(ErrorCode::kInvalidArgument,
                       "no invitation has the ID {:016x}; \"vantage ca invitations\" lists them",
                       id));
  } else {
    invitation->is_cancelled = true;
    client_.SendRequest(
        {.entry = EncodeLedgerEntry(Invitation::Sign(identity_.issuer.value(), *invitation))},
        [](const LedgerClient::Outcome&) { return false; }, std::move(callback));
  }
}

void EnrolmentServer::HandleRequest(const JoinRequest& request, ReplyCallback reply) {
  const bool is_addressed = request.office == identity_.certificate.GetId();
  if ((!is_addressed && (!request.accepts_any_office || IsRetired())) ||
      joins_.contains(request.key) || joins_.size() >= kMaxPendingJoinCount ||
      !request_budget_.TryConsume(runtime_.GetNow())) {
    return;
  }
  const Result<Invitation> invitation = AuthenticateJoin(request);
  if (!invitation && !is_addressed) {
    return;
  }
  // A request that the local ledger refuses costs the other offices nothing.
  if (const Result<Certificate> trial =
          invitation.and_then([&](const Invitation&) { return signer_.SignEnrolment(request); });
      !trial) {
    reply({request.key, trial});
    return;
  }
  joins_.emplace(request.key, PendingJoin{request, *invitation, std::move(reply)});
  QueryOffices(request.key, std::nullopt);
}

void EnrolmentServer::HandleRequest(const RenewalRequest& request, const ReplyCallback& reply) {
  // Until the node is ready it may lack a revocation. Requesters retransmit.
  if (directory_.IsReady() && !IsRetired() && request_budget_.TryConsume(runtime_.GetNow())) {
    reply({request.certificate.key, signer_.SignRenewal(request)});
  }
}

bool EnrolmentServer::IsRetired() const {
  return members_.GetRevocations().IsRetired(identity_.issuer.value().intermediate);
}

Result<> EnrolmentServer::CheckLedger() const {
  const std::string& office = identity_.certificate.name;
  if (!ledger_.CheckWritable()) {
    return MakeError(ErrorCode::kDenied,
                     "office {} cannot read its invitations; run \"vantage doctor\" there", office);
  }
  if (const CatchUpMonitor& catch_up = directory_.GetCatchUpMonitor();
      !catch_up.IsLedgerCurrent() || catch_up.HasUnknownOffice()) {
    return MakeError(
        ErrorCode::kUnreachable,
        "office {} has not compared its invitations with another office since it started; "
        "start one, or run \"vantage force-ready\" there",
        office);
  }
  return {};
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

void EnrolmentServer::QueryOffices(const VerifyingKey& key,
                                   const std::optional<Certificate>& certificate) {
  const PendingJoin& join = joins_.at(key);
  const Invitation& invitation = join.invitation;
  LedgerRequest request{.invitation_id = invitation.id, .name = join.request.name};
  if (certificate) {
    request.entry = EncodeLedgerEntry(*certificate);
    request.min_use_index = certificate->invitation_use.value().index;
  } else {
    request.min_use_index = static_cast<uint16_t>(ledger_.Get().GetUseCount(invitation.id));
  }
  client_.SendRequest(std::move(request), std::bind_front(HasQuorum, invitation),
                      [this, key, invitation, certificate](const LedgerClient::Outcome& outcome) {
                        if (HasQuorum(invitation, outcome)) {
                          AdvanceJoin(key, certificate);
                        } else {
                          FinishJoin(key, MakeQuorumError(invitation, outcome));
                        }
                      });
}

// Each repetition takes a higher use index, so the token's uses bound their number.
void EnrolmentServer::AdvanceJoin(const VerifyingKey& key,
                                  const std::optional<Certificate>& stored_certificate) {
  const Result<Certificate> certificate =
      signer_.SignEnrolment(joins_.at(key).request).and_then([this](const Certificate& value) {
        return ledger_.AddEntry(EncodeLedgerEntry(value)).map([&] { return value; });
      });
  if (!certificate ||
      (stored_certificate && stored_certificate->invitation_use == certificate->invitation_use)) {
    FinishJoin(key,
               certificate.map([&](const Certificate&) { return stored_certificate.value(); }));
  } else {
    QueryOffices(key, *certificate);
  }
}

void EnrolmentServer::FinishJoin(const VerifyingKey& key, const Result<Certificate>& certificate) {
  joins_.extract(key).mapped().reply({key, certificate});
}

}  // namespace vantage
