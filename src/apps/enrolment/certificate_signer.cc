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

// A token must not give other groups to a key that the root has certified.
bool IsHeldBy(const Certificate& certificate, const JoinRequest& request) {
  return certificate.key == request.key && certificate.invitation_use;
}

}  // namespace

InvitationState GetInvitationState(const Invitation& invitation, const Registry& registry,
                                   const RevocationSet& revocations, WallTime now) {
  if (invitation.is_cancelled) {
    return InvitationState::kCancelled;
  }
  if (revocations.IsRevoked(invitation.intermediate) ||
      registry.HasRevokedUser(invitation.id, revocations)) {
    return InvitationState::kRevoked;
  }
  if (now >= invitation.terms.expires_at) {
    return InvitationState::kExpired;
  }
  return registry.GetUseCount(invitation.id) < invitation.terms.max_use_count
             ? InvitationState::kOpen
             : InvitationState::kUsedUp;
}

Result<Invitation> CertificateSigner::SignInvitation(const Secret& secret,
                                                     InvitationTerms terms) const {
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
                                 .office = identity_.certificate.name});
      });
}

Result<> CertificateSigner::CheckTerms(const JoinRequest& request, const Invitation& invitation,
                                       WallTime now) const {
  const InvitationTerms& terms = invitation.terms;
  InvitationState state = GetInvitationState(invitation, registry_, members_.GetRevocations(), now);
  if ((state == InvitationState::kUsedUp || state == InvitationState::kExpired) &&
      !ListEnrolments(request).empty()) {
    state = InvitationState::kOpen;
  }
  return CheckOpen(state, terms).and_then([&]() -> Result<> {
    if (const Result<std::string> name = NormalizeNewMemberName(request.name); !name) {
      return MakeError(ErrorCode::kDenied, "{}", name.error().message);
    }
    if (!terms.name.empty() && request.name != terms.name) {
      return MakeError(ErrorCode::kDenied, "the token is for the name {} only", terms.name);
    }
    return {};
  });
}

Result<ClaimName> CertificateSigner::SignEnrolment(const JoinRequest& request,
                                                   const Invitation& invitation,
                                                   WallTime now) const {
  if (const Result<> valid = CheckTerms(request, invitation, now).and_then([&] {
        return CheckName(request, invitation.terms);
      });
      !valid) {
    return tl::unexpected(valid.error());
  }
  // CheckName() has found each of these holders to be revoked or expired.
  WallTime replaces_before;
  for (const Certificate& other : registry_.ListCertificates(request.name)) {
    if (!IsHeldBy(other, request)) {
      replaces_before = std::max(replaces_before, other.issued_at + 1s);
    }
  }
  const uint64_t name_digest = registry_.GetNameDigest(request.name);
  const std::vector<Certificate> enrolments = ListEnrolments(request);
  for (const Certificate& previous : enrolments) {
    if (members_.CheckCertificate(previous, now)) {
      return ClaimName{previous, replaces_before, name_digest};
    }
  }
  // A later `issued_at` would escape the revocations and the changes of groups since the first.
  if (!enrolments.empty()) {
    return MakeError(ErrorCode::kDenied,
                     "the certificate that {} got with this token has expired or is revoked; ask "
                     "for a new token",
                     request.name);
  }
  const WallTime issued_at =
      members_.GetRevocations().GetNextIssueTime(request.name, runtime_.GetWallTime());
  const uint32_t index = std::min<uint32_t>(registry_.GetUseCount(invitation.id), UINT16_MAX);
  return SignClaims({.name = request.name,
                     .groups = invitation.terms.groups,
                     .key = request.key,
                     .issued_at = std::max(issued_at, replaces_before),
                     .invitation_use = {{invitation.id, static_cast<uint16_t>(index)}},
                     .former_signers = ListFormerSigners({}, invitation.intermediate)})
      .map([&](Certificate certificate) {
        return ClaimName{std::move(certificate), replaces_before, name_digest};
      });
}

bool CertificateSigner::IsRetired() const {
  return members_.GetRevocations().IsRetired(identity_.issuer.value().intermediate);
}

std::optional<Revocation> CertificateSigner::SignTakeover(const Certificate& certificate) const {
  std::optional<WallTime> issued_until;
  for (const Certificate& other : registry_.ListCertificates(certificate.name)) {
    if (other.key != certificate.key && other.is_renewable &&
        other.issued_at < certificate.issued_at && !members_.GetRevocations().IsRevoked(other)) {
      issued_until = std::max(issued_until, std::optional(other.issued_at));
    }
  }
  if (!issued_until) {
    return std::nullopt;
  }
  return Revocation::Sign(identity_.issuer.value(), certificate.name, *issued_until).value();
}

std::vector<Certificate> CertificateSigner::ListEnrolments(const JoinRequest& request) const {
  std::vector<Certificate> certificates = registry_.ListCertificates(request.name);
  std::erase_if(certificates, [&](const Certificate& certificate) {
    return certificate.key != request.key || !certificate.invitation_use ||
           certificate.invitation_use->invitation_id != request.invitation_id;
  });
  return certificates;
}

// A thief could have signed the token or the certificate that this office honours, so the new
// certificate depends on their signers until the root retires those.
std::vector<FormerSigner> CertificateSigner::ListFormerSigners(
    std::vector<FormerSigner> signers,
    const std::optional<IntermediateCertificate>& last_signer) const {
  const auto describe_signer = [](const IntermediateCertificate& intermediate) {
    return FormerSigner{GetNodeId(intermediate.name), intermediate.issued_at};
  };
  if (last_signer) {
    signers.push_back(describe_signer(*last_signer));
  }
  std::erase_if(signers, [&](const FormerSigner& signer) {
    return signer == describe_signer(identity_.issuer.value().intermediate.value()) ||
           members_.GetRevocations().IsRetired(signer);
  });
  return signers;
}

// An allow list may still hold the name of an expired or revoked certificate, so only a token for
// that name can take it over.
Result<> CertificateSigner::CheckName(const JoinRequest& request,
                                      const InvitationTerms& terms) const {
  const std::vector<Certificate> certificates = registry_.ListCertificates(request.name);
  if (std::ranges::any_of(certificates, [&](const Certificate& other) {
        return !IsHeldBy(other, request) && !members_.GetRevocations().IsRevoked(other) &&
               (terms.name.empty() || (other.CheckExpiry(runtime_.GetWallTime()) &&
                                       !registry_.IsRevokedWithOffice(other, members_)));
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

// An unused certificate may never run, and the revocation that preceded it may never be published.
bool CertificateSigner::HasLaterHolder(const Certificate& certificate) const {
  return std::ranges::any_of(
      registry_.ListCertificates(certificate.name), [&](const Certificate& other) {
        return other.key != certificate.key && other.issued_at > certificate.issued_at &&
               !registry_.IsUnused(other) &&
               (other.issued_at >= certificate.expires_at ||
                !members_.GetRevocations().IsRevoked(other));
      });
}

Result<Certificate> CertificateSigner::SignRenewal(const RenewalRequest& request) const {
  const Certificate& certificate = request.certificate;
  if (!request.IsAuthentic()) {
    return MakeError(ErrorCode::kDenied, "the request is not signed by the certificate's key");
  }
  if (Result<> chain = certificate.VerifyChain(members_.GetCaKey(), members_.GetCache()); !chain) {
    return tl::unexpected(chain.error());
  }
  const RevocationSet& revocations = members_.GetRevocations();
  if (!revocations.IsRevoked(certificate)) {
    return RenewCertificate(certificate);
  }
  // A restored home may have lost the certificate with which it left a retired office, and that
  // office may have renewed an expired one while it was cut off. The homes of a stolen office may
  // have been stolen with it, and release 0.3.0 declared no theft, so an expired certificate counts
  // only with `keeps_changes`.
  const bool accepts_expired = revocations.FindRevocation(certificate)->keeps_changes;
  std::vector<Certificate> others = registry_.ListCertificates(certificate.name);
  std::erase_if(others, [&](const Certificate& other) {
    return !other.IsSameEnrolment(certificate) || revocations.IsRevoked(other) ||
           (!accepts_expired && !other.CheckExpiry(runtime_.GetWallTime()));
  });
  if (others.empty() || revocations.HasStolenSigner(certificate)) {
    return MakeError(ErrorCode::kDenied, "the certificate of {} is revoked", certificate.name);
  }
  return RenewCertificate(*std::ranges::max_element(others, {}, &Certificate::expires_at));
}

Result<Certificate> CertificateSigner::RenewCertificate(const Certificate& certificate) const {
  if (!certificate.is_renewable) {
    return MakeError(ErrorCode::kDenied, "the certificate of {} is not renewable",
                     certificate.name);
  }
  if (runtime_.GetWallTime() >= certificate.expires_at + kRenewalGracePeriod) {
    return MakeError(ErrorCode::kDenied,
                     "the certificate of {} expired more than {} days ago; join with a new token",
                     certificate.name, kRenewalGracePeriod.count());
  }
  if (HasLaterHolder(certificate)) {
    return MakeError(ErrorCode::kDenied, "the name {} now belongs to another machine",
                     certificate.name);
  }
  CertificateClaims claims = certificate;
  claims.former_signers = ListFormerSigners(certificate.former_signers, certificate.intermediate);
  if (claims.former_signers.size() > FormerSigner::kMaxCount) {
    return MakeError(
        ErrorCode::kUnreachable,
        "{} other offices have signed for {}; one of them must renew it, or be retired",
        claims.former_signers.size(), certificate.name);
  }
  return SignClaims(std::move(claims));
}

Result<Certificate> CertificateSigner::SignClaims(CertificateClaims claims) const {
  const Issuer& issuer = identity_.issuer.value();
  if (IsRetired()) {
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
