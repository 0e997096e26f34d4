#pragma once

#include <optional>

#include "base/timer.h"
#include "enrolment/messages.h"
#include "member_log/log_entry.h"
#include "membership/member_store.h"

namespace vantage {

enum class InvitationState : uint8_t {
  kOpen,
  kUsedUp,
  kExpired,
  kCancelled,
  // A member that enrolled with it, or the office that signed it, has been revoked.
  kRevoked,
};

InvitationState GetInvitationState(const Invitation& invitation, const Registry& registry,
                                   const RevocationSet& revocations, WallTime now);

// Decides which invitations and certificates an office's intermediate key signs, from the current
// content of the registry. It changes no state and performs no I/O.
class CertificateSigner {
 public:
  // `identity.issuer` is set. All references must outlive the signer.
  CertificateSigner(const Runtime& runtime, const Identity& identity, const MemberStore& members,
                    const Registry& registry)
      : runtime_(runtime), identity_(identity), members_(members), registry_(registry) {}

  Result<Invitation> SignInvitation(const Secret& secret, InvitationTerms terms) const;

  // `request` is signed by the key of `invitation`. A repeated one gets its earlier certificate
  // or a refusal, and never a second enrolment.
  Result<ClaimName> SignEnrolment(const JoinRequest& request, const Invitation& invitation,
                                  WallTime now) const;
  // Returns the revocation of the earlier holders of the name of `certificate`, if an office that
  // does not know `certificate` could still renew one.
  std::optional<Revocation> SignTakeover(const Certificate& certificate) const;

  Result<Certificate> SignRenewal(const RenewalRequest& request) const;
  bool IsRetired() const;

 private:
  Result<> CheckTerms(const JoinRequest& request, const Invitation& invitation, WallTime now) const;
  std::vector<Certificate> ListEnrolments(const JoinRequest& request) const;
  std::vector<FormerSigner> ListFormerSigners(
      std::vector<FormerSigner> signers,
      const std::optional<IntermediateCertificate>& last_signer) const;
  Result<> CheckName(const JoinRequest& request, const InvitationTerms& terms) const;
  bool HasLaterHolder(const Certificate& certificate) const;
  // `certificate` is verified and not revoked.
  Result<Certificate> RenewCertificate(const Certificate& certificate) const;
  Result<Certificate> SignClaims(CertificateClaims claims) const;

  const Runtime& runtime_;
  const Identity& identity_;
  const MemberStore& members_;
  const Registry& registry_;
};

}  // namespace vantage
