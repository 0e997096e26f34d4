#include "enrolment/enrolment_server.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// An office enrols a home through the log, but the root issues certificates outside the mesh.
bool IsUncommittedHome(const Certificate& certificate, const Registry& committed) {
  return certificate.role == Role::kHome && !certificate.intermediate &&
         std::ranges::none_of(
             committed.ListCertificates(certificate.name),
             [&](const Certificate& other) { return other.IsSameEnrolment(certificate); });
}

}  // namespace

EnrolmentServer::EnrolmentServer(Runtime& runtime, const Identity& identity,
                                 const MemberStore& members, Directory& directory)
    : runtime_(runtime),
      identity_(identity),
      directory_(directory),
      log_(directory.GetLog()),
      signer_(runtime, identity, members, log_.GetRegistry()) {}

void EnrolmentServer::CreateInvitation(InvitationTerms terms,
                                       std::function<void(Result<Secret>)> callback) {
  const auto secret = runtime_.GetRandom().DrawBytes<sizeof(Secret)>();
  const Result<Invitation> invitation =
      log_.CheckWritable()
          .and_then([this] { return directory_.GetClockMonitor().GetAgreedTime(); })
          .and_then([&](WallTime) { return signer_.SignInvitation(secret, std::move(terms)); });
  if (!invitation) {
    callback(tl::unexpected(invitation.error()));
    return;
  }
  log_.Submit(AddInvitation{*invitation},
              [secret, callback = std::move(callback)](const Result<>& committed) {
                callback(committed.map([&] { return secret; }));
              });
}

void EnrolmentServer::CancelInvitation(uint64_t id, MemberLog::Callback callback) {
  if (const Result<> membership = directory_.CheckOwnMembership(); !membership) {
    callback(membership);
    return;
  }
  // An office that has not caught up stores the cancellation too, for its repair.
  if (const std::optional<Invitation> invitation = log_.FindProposedInvitation(id)) {
    RecordCancellation(*invitation);
    log_.Submit(std::nullopt, std::move(callback));
    return;
  }
  log_.Submit(std::nullopt, [this, id, callback = std::move(callback)](const Result<>& current) {
    if (!current) {
      callback(current);
    } else if (log_.GetRegistry().FindInvitation(id)) {
      CancelInvitation(id, callback);
    } else {
      callback(MakeError(ErrorCode::kInvalidArgument,
                         "no invitation has the ID {:016x}; \"vantage ca invitations\" lists them",
                         id));
    }
  });
}

void EnrolmentServer::RecordCancellation(Invitation invitation) {
  invitation.is_cancelled = true;
  std::ignore = log_.Record(InvitationFact{Invitation::Sign(identity_.issuer.value(), invitation)});
  log_.Save();
}

void EnrolmentServer::HandleRequest(const JoinRequest& request, ReplyCallback reply) {
  const bool is_addressed =
      request.office == identity_.certificate.GetId() ||
      (request.accepts_any_office && !IsRetired() && directory_.CheckOwnMembership());
  if (is_addressed && !joining_keys_.contains(request.key) &&
      request_budget_.TryConsume(runtime_.GetNow())) {
    joining_keys_.insert(request.key);
    AdvanceJoin({request, std::move(reply)});
  }
}

void EnrolmentServer::HandleRequest(const RenewalRequest& request, const ReplyCallback& reply) {
  // Until the node is ready it may lack a revocation. Requesters retransmit. An expired
  // office cannot become ready, and its own renewal outlasts no revocation.
  if ((directory_.IsReady() || request.certificate == identity_.certificate) && !IsRetired() &&
      renewal_budget_.TryConsume(runtime_.GetNow())) {
    const auto finish = [this, previous = request.certificate,
                         reply](const Result<Certificate>& renewed) {
      if (renewed) {
        std::ignore = log_.Record(CertificateFact{*renewed});
        std::ignore = log_.Record(log_.GetRegistry().CreateStoredFact(previous));
      }
      reply({previous.key, renewed});
    };
    const Result<Certificate> renewed = signer_.SignRenewal(request);
    if (!renewed || !IsUncommittedHome(request.certificate, log_.GetState().registry)) {
      finish(renewed);
      return;
    }
    // If this office is lost with its renewal, the others need the root's certificate to repeat it.
    std::ignore = log_.Record(CertificateFact{request.certificate});
    log_.Submit(std::nullopt, [finish, renewed](const Result<>& committed) {
      finish(committed ? renewed : tl::unexpected(committed.error()));
    });
  }
}

bool EnrolmentServer::IsRetired() const { return signer_.IsRetired(); }

// A log that this office has lost, or has yet to receive, supports no final refusal.
Result<> EnrolmentServer::CheckReady() const {
  if (!log_.CheckWritable() || log_.HasLostDisk() || !directory_.IsReady()) {
    return log_.CheckCurrent();
  }
  return {};
}

// Each refusal that follows from the registry is final, because nothing leaves it. The log refuses
// a certificate that was signed from a stale registry.
void EnrolmentServer::AdvanceJoin(const Join& join) {
  const JoinRequest& request = join.request;
  const Result<WallTime> now =
      CheckReady().and_then([this] { return directory_.GetClockMonitor().GetAgreedTime(); });
  if (!now) {
    FinishJoin(join, tl::unexpected(now.error()));
    return;
  }
  const std::optional<Invitation> invitation =
      log_.GetRegistry().FindInvitation(request.invitation_id);
  if (!invitation && !join.is_log_current) {
    if (unknown_token_budget_.TryConsume(runtime_.GetNow())) {
      log_.Submit(std::nullopt, [this, join](const Result<>& current) {
        current ? RepeatJoin(join) : FinishJoin(join, tl::unexpected(current.error()));
      });
    } else {
      joining_keys_.erase(request.key);
    }
    return;
  }
  if (!invitation || !request.IsSignedBy(invitation->key)) {
    FinishJoin(join, MakeError(ErrorCode::kDenied, "the token is unknown; ask for a new one"));
    return;
  }
  const Result<ClaimName> claim = signer_.SignEnrolment(request, *invitation, *now);
  if (!claim) {
    FinishJoin(join, tl::unexpected(claim.error()));
    return;
  }
  log_.Submit(*claim, [this, join, invitation = *invitation, now = *now,
                       name_digest = claim->name_digest](const Result<>& committed) {
    if (committed) {
      // This office may only now know that the token has a revoked user.
      FinishJoin(join, signer_.SignEnrolment(join.request, invitation, now)
                           .map([](const ClaimName& stored) { return stored.certificate; }));
    } else if (committed.error().code == ErrorCode::kDenied &&
               (!join.is_log_current ||
                log_.GetRegistry().GetNameDigest(join.request.name) != name_digest)) {
      // The certificate that this office did not know may be revoked, or be this machine's.
      RepeatJoin(join);
    } else {
      FinishJoin(join, tl::unexpected(committed.error()));
    }
  });
}

void EnrolmentServer::RepeatJoin(Join join) {
  join.is_log_current = true;
  AdvanceJoin(join);
}

void EnrolmentServer::FinishJoin(const Join& join, const Result<Certificate>& certificate) {
  if (const std::optional<Revocation> takeover =
          certificate ? signer_.SignTakeover(*certificate) : std::nullopt) {
    std::ignore = directory_.AddRevocation(takeover->Encode());
  }
  joining_keys_.erase(join.request.key);
  join.reply({join.request.key, certificate});
}

}  // namespace vantage
