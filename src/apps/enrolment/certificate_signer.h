#pragma once

#include <optional>

#include "base/timer.h"
#include "enrolment/messages.h"
#include "membership/enrolment_ledger.h"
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

InvitationState GetInvitationState(const Invitation& invitation, const EnrolmentLedger& ledger,
                                   const RevocationSet& revocations, WallTime now);

// Decides which invitations and certificates an office's intermediate key signs, from the current
// content of the ledger. It changes no state and performs no I/O.
class CertificateSigner {
 public:
  // `identity.issuer` is set. All references must outlive the signer.
  CertificateSigner(const Runtime& runtime, const Identity& identity, const MemberStore& members,
                    const EnrolmentLedger& ledger)
      : runtime_(runtime), identity_(identity), members_(members), ledger_(ledger) {}

  Result<Invitation> SignInvitation(const Secret& secret, InvitationTerms terms) const;

  // In these methods, `request` is signed by the key of `invitation`.
  //
  // Fails for the reasons that no withdrawal can remove.
  Result<> CheckTerms(const JoinRequest& request, const Invitation& invitation, WallTime now) const;
  // Fails if the certificates of other machines, with their claims if `includes_claims`, hold the
  // name or all uses of the token.
  Result<> CheckConflicts(const JoinRequest& request, const Invitation& invitation,
                          bool includes_claims) const;
  // True if any office has stored more than a claim for the same request.
  bool IsEnrolled(const JoinRequest& request) const;
  // Returns the certificate that this office signed for the same request, unless it is withdrawn.
  std::optional<Certificate> FindOwnEnrolment(const JoinRequest& request) const;
  // Signs a new certificate without any check.
  Result<Certificate> SignEnrolment(const JoinRequest& request, const Invitation& invitation) const;
  // Returns the revocation of the earlier holders of the name of `certificate`, if an office that
  // does not know `certificate` could still renew one.
  std::optional<Revocation> SignTakeover(const Certificate& certificate) const;

  Result<Certificate> SignRenewal(const RenewalRequest& request) const;

 private:
  std::vector<Certificate> ListEnrolments(const JoinRequest& request) const;
  std::vector<FormerSigner> ListFormerSigners(const Certificate& renewed) const;
  Result<> CheckName(const JoinRequest& request, const InvitationTerms& terms,
                     bool includes_claims) const;
  bool HasLaterHolder(const Certificate& certificate) const;
  Result<Certificate> SignClaims(CertificateClaims claims) const;

  const Runtime& runtime_;
  const Identity& identity_;
  const MemberStore& members_;
  const EnrolmentLedger& ledger_;
};

}  // namespace vantage
