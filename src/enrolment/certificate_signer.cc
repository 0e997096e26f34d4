#include "enrolment/certificate_signer.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

Result<> CheckOpen(InvitationState state, const InvitationTerms& terms) {
  switch (state) {
    case InvitationState::kOpen:
      break;
    case InvitationState::kUsedUp:
      return MakeError(ErrorCode::kDenied, "the token has been used up: uses={}",
                       terms.max_use_count);
    case InvitationState::kExpired:
      return MakeError(ErrorCode::kDenied, "the token expired at {}",
                       FormatWallTime(terms.expires_at));
    case InvitationState::kCancelled:
      return MakeError(ErrorCode::kDenied, "the token has been cancelled; ask for a new one");
    case InvitationState::kRevoked:
      return MakeError(ErrorCode::kDenied,
                       "the token has been cancelled by the revocation of its office or of a "
                       "member that used it; ask for a new one");
  }
  return {};
}

}  // namespace

InvitationState GetInvitationState(const Invitation& invitation, const EnrolmentLedger& ledger,
                                   const RevocationSet& revocations, WallTime now) {
  if (invitation.is_cancelled) {
    return InvitationState::kCancelled;
  }
  if (revocations.IsRevoked(invitation.intermediate) ||
      std::ranges::any_of(ledger.ListUses(invitation.id),
                          [&](const Certificate& use) { return revocations.IsRevoked(use); })) {
    return InvitationState::kRevoked;
  }
  if (now >= invitation.terms.expires_at) {
    return InvitationState::kExpired;
  }
  return ledger.GetUseCount(invitation.id) < invitation.terms.max_use_count
             ? InvitationState::kOpen
             : InvitationState::kUsedUp;
}

Result<Invitation> CertificateSigner::SignInvitation(const Secret& secret, InvitationTerms terms,
                                                     bool needs_majority) const {
  if (terms.max_use_count == 0 || terms.max_use_count > InvitationTerms::kMaxUseCount) {
    return MakeError(ErrorCode::kInvalidArgument, "uses={}: expected 1 to {}", terms.max_use_count,
                     InvitationTerms::kMaxUseCount);
  }
  // A trial certificate validates and normalizes the names.
  return NormalizeNewMemberName(terms.name.empty() ? "home" : terms.name)
      .and_then([&](const std::string& name) {
        return SignClaims({.name = name, .groups = terms.groups, .issued_at = WallTime::max()});
      })
      .map([&](const Certificate& trial) {
        terms.groups = trial.groups;
        terms.name = terms.name.empty() ? "" : trial.name;
        return Invitation::Sign(identity_.issuer.value(),
                                {.id = GetInvitationId(secret),
                                 .key = GetInvitationKey(secret).GetVerifyingKey(),
                                 .terms = std::move(terms),
                                 .office = identity_.certificate.name,
                                 .needs_majority = needs_majority});
      });
}

Result<Certificate> CertificateSigner::SignEnrolment(const JoinRequest& request) const {
  const std::optional<Invitation> invitation = ledger_.FindInvitation(request.invitation_id);
  if (!invitation) {
    return MakeError(ErrorCode::kDenied, "the token expired");
  }
  const WallTime now = runtime_.GetWallTime();
  const RevocationSet& revocations = members_.GetRevocations();
  const std::optional<Certificate> previous = FindEnrolment(request);
  const InvitationState state = GetInvitationState(*invitation, ledger_, revocations, now);
  const bool is_repeatable =
      state == InvitationState::kUsedUp || state == InvitationState::kExpired;
  return CheckOpen(previous && is_repeatable ? InvitationState::kOpen : state, invitation->terms)
      .and_then([&] { return CheckName(request, invitation->terms); })
      .and_then([&] {
        const InvitationUse use{invitation->id,
                                static_cast<uint16_t>(ledger_.GetUseCount(invitation->id))};
        return previous ? *previous
                        : SignClaims({.name = request.name,
                                      .groups = invitation->terms.groups,
                                      .key = request.key,
                                      .issued_at = revocations.GetNextIssueTime(request.name, now),
                                      .invitation_use = use});
      });
}

std::optional<Certificate> CertificateSigner::FindEnrolment(const JoinRequest& request) const {
  for (const Certificate& certificate : ledger_.ListCertificates(request.name)) {
    const std::optional<InvitationUse>& use = certificate.invitation_use;
    const auto is_conflict = [&](const Certificate& other) {
      return other.invitation_use == use &&
             (other.key != request.key || other.name != request.name);
    };
    if (certificate.key == request.key && use && use->invitation_id == request.invitation_id &&
        std::ranges::none_of(ledger_.ListUses(use->invitation_id, use->index), is_conflict)) {
      return certificate;
    }
  }
  return std::nullopt;
}

// An allow list may still hold the name of an expired or revoked certificate, so only a token for
// that name can take it over.
Result<> CertificateSigner::CheckName(const JoinRequest& request,
                                      const InvitationTerms& terms) const {
  if (const Result<std::string> name = NormalizeNewMemberName(request.name); !name) {
    return MakeError(ErrorCode::kDenied, "{}", name.error().message);
  }
  if (!terms.name.empty() && request.name != terms.name) {
    return MakeError(ErrorCode::kDenied, "the token is for the name {} only", terms.name);
  }
  const std::vector<Certificate> certificates = ledger_.ListCertificates(request.name);
  if (std::ranges::any_of(certificates, [&](const Certificate& other) {
        return (other.key != request.key || !other.invitation_use) &&
               !members_.GetRevocations().IsRevoked(other) &&
               (terms.name.empty() || other.CheckExpiry(runtime_.GetWallTime()));
      })) {
    return MakeError(ErrorCode::kDenied,
                     "the name {} is taken; choose another with --name, or have it revoked",
                     request.name);
  }
  const RevocationSet& revocations = members_.GetRevocations();
  if (terms.name.empty() && (revocations.HasRevokedName(request.name) ||
                             std::ranges::any_of(certificates, [&](const Certificate& other) {
                               return revocations.IsRevoked(other);
                             }))) {
    return MakeError(ErrorCode::kDenied,
                     "the name {0} was revoked; choose another with --name, or ask for a token "
                     "from \"vantage ca invite --name {0}\"",
                     request.name);
  }
  return {};
}

Result<Certificate> CertificateSigner::SignRenewal(const RenewalRequest& request) const {
  const Certificate& certificate = request.certificate;
  if (!request.IsAuthentic()) {
    return MakeError(ErrorCode::kDenied, "the request is not signed by the certificate's key");
  }
  if (Result<> chain = certificate.VerifyChain(members_.GetCaKey(), members_.GetCache()); !chain) {
    return tl::unexpected(chain.error());
  }
  if (members_.GetRevocations().IsRevoked(certificate)) {
    return MakeError(ErrorCode::kDenied, "the certificate of {} is revoked", certificate.name);
  }
  if (!certificate.is_renewable) {
    return MakeError(ErrorCode::kDenied, "the certificate of {} is not renewable",
                     certificate.name);
  }
  if (runtime_.GetWallTime() >= certificate.expires_at + kRenewalGracePeriod) {
    return MakeError(ErrorCode::kDenied,
                     "the certificate of {} expired more than {} days ago; join with a new token",
                     certificate.name, kRenewalGracePeriod.count());
  }
  if (std::ranges::any_of(
          ledger_.ListCertificates(certificate.name), [&](const Certificate& other) {
            return other.key != certificate.key && other.issued_at > certificate.issued_at;
          })) {
    return MakeError(ErrorCode::kDenied, "the name {} now belongs to another machine",
                     certificate.name);
  }
  return SignClaims(certificate);
}

Result<Certificate> CertificateSigner::SignClaims(CertificateClaims claims) const {
  const Issuer& issuer = identity_.issuer.value();
  if (members_.GetRevocations().IsRetired(issuer.intermediate)) {
    return MakeError(ErrorCode::kUnreachable, "office {} is retired, and signs no certificates",
                     identity_.certificate.name);
  }
  const WallTime now = runtime_.GetWallTime();
  // The expiry orders a member's certificates.
  claims.expires_at = std::max(now + kDefaultCertificateLifetime, claims.expires_at + 1s);
  return IssueCertificate(issuer, std::move(claims)).and_then([&](const Certificate& certificate) {
    // Fails if the intermediate is revoked or expired.
    return members_.CheckCertificate(certificate, now).map([&] { return certificate; });
  });
}

}  // namespace vantage
