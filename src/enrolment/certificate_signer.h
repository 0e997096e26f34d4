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
  // How long after its expiry a certificate is still renewed, as for a laptop that was off.
  static constexpr std::chrono::days kRenewalGracePeriod{180};

  // `identity.issuer` is set. All references must outlive the signer.
  CertificateSigner(const Runtime& runtime, const Identity& identity, const MemberStore& members,
                    const EnrolmentLedger& ledger)
      : runtime_(runtime), identity_(identity), members_(members), ledger_(ledger) {}

  Result<Invitation> SignInvitation(const Secret& secret, InvitationTerms terms,
                                    bool needs_majority) const;
  // `request` is signed by the key of its invitation. Returns the ledger's certificate for a
  // repeated request, unless another machine holds the same use of the token, and else a new one.
  Result<Certificate> SignEnrolment(const JoinRequest& request) const;
  Result<Certificate> SignRenewal(const RenewalRequest& request) const;

 private:
  std::optional<Certificate> FindEnrolment(const JoinRequest& request) const;
  Result<> CheckName(const JoinRequest& request, const InvitationTerms& terms) const;
  Result<Certificate> SignClaims(CertificateClaims claims) const;

  const Runtime& runtime_;
  const Identity& identity_;
  const MemberStore& members_;
  const EnrolmentLedger& ledger_;
};

}  // namespace vantage
