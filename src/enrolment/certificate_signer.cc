#include "enrolment/certificate_signer.h"

#include <algorithm>
#include <utility>

namespace vantage {

Result<Secret> CertificateSigner::CreateInvitation(InvitationTerms terms) {
  // A trial certificate validates and normalizes the names.
  return Sign({.name = terms.name.empty() ? "home" : terms.name,
               .groups = terms.groups,
               .issued_at = WallTime::max()})
      .and_then([&](const Certificate& trial) {
        terms.groups = trial.groups;
        terms.name = terms.name.empty() ? "" : trial.name;
        const auto secret = runtime_.GetRandom().DrawBytes<sizeof(Secret)>();
        return invitations_.AddInvitation({secret, std::move(terms)}, runtime_.GetWallTime())
            .map([&] { return secret; });
      });
}

std::optional<CertificateReply> CertificateSigner::HandleRequest(const SetupDatagram& datagram) {
  if (datagram.type == SetupType::kJoinRequest) {
    const std::optional<JoinRequest> request = JoinRequest::Parse(datagram.body);
    if (request && request->office == identity_.certificate.GetId() &&
        request_budget_.TryConsume(runtime_.GetNow())) {
      return CertificateReply{request->key, Enrol(*request)};
    }
  } else if (datagram.type == SetupType::kRenewalRequest) {
    const std::optional<RenewalRequest> request = RenewalRequest::Parse(datagram.body);
    if (request && request_budget_.TryConsume(runtime_.GetNow())) {
      return CertificateReply{request->certificate.key, Renew(*request)};
    }
  }
  return std::nullopt;
}

Result<Certificate> CertificateSigner::Enrol(const JoinRequest& request) {
  if (!invitations_.IsReadable()) {
    return MakeError(ErrorCode::kDenied,
                     "office {} cannot read its invitations; run \"vantage doctor\" there",
                     identity_.certificate.name);
  }
  const WallTime now = runtime_.GetWallTime();
  const Invitation* invitation = invitations_.FindInvitation(request.invitation_id);
  if (invitation == nullptr || !request.IsAuthentic(invitation->secret)) {
    return MakeError(ErrorCode::kDenied, "the token is unknown; ask for a new one");
  }
  for (const Certificate& certificate : invitation->certificates) {
    if (certificate.key == request.key && certificate.name == request.name) {
      return certificate;
    }
  }
  const InvitationTerms& terms = invitation->terms;
  if (now >= terms.expires_at) {
    return MakeError(ErrorCode::kDenied, "the token expired at {}",
                     FormatWallTime(terms.expires_at));
  }
  if (invitation->certificates.size() >= terms.max_use_count) {
    return MakeError(ErrorCode::kDenied, "the token has been used up: uses={}",
                     terms.max_use_count);
  }
  if (!terms.name.empty() && request.name != terms.name) {
    return MakeError(ErrorCode::kDenied, "the token is for the name {} only", terms.name);
  }
  if (std::ranges::any_of(ListCertificates(request.name), [&](const Certificate& certificate) {
        return members_.CheckCertificate(certificate, now).has_value();
      })) {
    return MakeError(ErrorCode::kDenied,
                     "the name {} is taken; choose another with --name, or have it revoked",
                     request.name);
  }
  return Sign({.name = request.name, .groups = terms.groups, .key = request.key, .issued_at = now})
      .and_then([&](const Certificate& certificate) {
        return invitations_.AddCertificate(request.invitation_id, certificate).map([&] {
          return certificate;
        });
      });
}

Result<Certificate> CertificateSigner::Renew(const RenewalRequest& request) {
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
  if (std::ranges::any_of(ListCertificates(certificate.name), [&](const Certificate& other) {
        return other.key != certificate.key && other.issued_at > certificate.issued_at;
      })) {
    return MakeError(ErrorCode::kDenied, "the name {} now belongs to another machine",
                     certificate.name);
  }
  return Sign(certificate);
}

std::vector<Certificate> CertificateSigner::ListCertificates(std::string_view name) const {
  std::vector<Certificate> certificates = invitations_.ListCertificates(name);
  if (const MemberRecordPtr record = members_.FindRecord(name)) {
    certificates.push_back(record->GetCertificate());
  }
  if (name == identity_.certificate.name) {
    certificates.push_back(identity_.certificate);
  }
  return certificates;
}

Result<Certificate> CertificateSigner::Sign(CertificateClaims claims) const {
  const WallTime now = runtime_.GetWallTime();
  claims.expires_at = now + kDefaultCertificateLifetime;
  return IssueCertificate(*identity_.issuer, std::move(claims))
      .and_then([&](const Certificate& certificate) {
        // Fails if the intermediate is revoked or expired, or a revocation of the name postdates
        // this office's clock.
        return members_.CheckCertificate(certificate, now).map([&] { return certificate; });
      });
}

}  // namespace vantage
