#pragma once

#include <optional>

#include "base/action_budget.h"
#include "base/timer.h"
#include "enrolment/invitation_store.h"
#include "enrolment/messages.h"
#include "membership/member_store.h"

namespace vantage {

// Enrols homes and renews certificates with an office's intermediate key. Performs no I/O.
class CertificateSigner {
 public:
  // How long after its expiry a certificate is still renewed, as for a laptop that was off.
  static constexpr std::chrono::days kRenewalGracePeriod{180};

  // `identity.issuer` is set. All references must outlive the signer, and `members` must have the
  // mesh's revocations before the first request.
  CertificateSigner(Runtime& runtime, const Identity& identity, const MemberStore& members,
                    StateStore& state_store)
      : runtime_(runtime), identity_(identity), members_(members), invitations_(state_store) {}

  // Returns the invitation's secret.
  Result<Secret> CreateInvitation(InvitationTerms terms);
  // Returns std::nullopt if the request is malformed, for another office or beyond the rate limit.
  std::optional<CertificateReply> HandleRequest(const SetupDatagram& datagram);

 private:
  Result<Certificate> Enrol(const JoinRequest& request);
  Result<Certificate> Renew(const RenewalRequest& request);
  // Lists the certificates of `name` that this office knows of.
  std::vector<Certificate> ListCertificates(std::string_view name) const;
  Result<Certificate> Sign(CertificateClaims claims) const;

  Runtime& runtime_;
  const Identity& identity_;
  const MemberStore& members_;
  InvitationStore invitations_;
  // Anyone can send requests, and one costs up to four signature operations. This keeps them under
  // 3% of the event loop.
  ActionBudget request_budget_{10ms, 10};
};

}  // namespace vantage
