#pragma once

#include <functional>
#include <map>

#include "base/action_budget.h"
#include "directory/ledger_client.h"
#include "enrolment/certificate_signer.h"

namespace vantage {

// Serves invitations, joins and renewals at an office with an intermediate key. Performs no I/O.
//
// A join reads the token's uses and the name's certificates from the offices, signs, and then
// stores the certificate at the offices while it reads again. Each step needs a quorum, and any two
// quorums of an invitation intersect, so of two offices that sign one use at once, at least one
// sees the other's certificate and withholds its own.
class EnrolmentServer {
 public:
  using ReplyCallback = std::function<void(const CertificateReply& reply)>;

  // `identity.issuer` is set. All references must outlive the server, and `client` must not run a
  // callback after its destruction.
  EnrolmentServer(Runtime& runtime, const Identity& identity, const MemberStore& members,
                  Directory& directory, LedgerClient& client);

  // Callbacks may run before these calls return. Passes the invitation's secret to `callback`.
  void CreateInvitation(InvitationTerms terms, std::function<void(Result<Secret>)> callback);
  void CancelInvitation(uint64_t id, std::function<void(Result<LedgerClient::Outcome>)> callback);

  // `reply` does not run if the request is for another office, in progress or over the rate limit.
  void HandleRequest(const JoinRequest& request, ReplyCallback reply);
  void HandleRequest(const RenewalRequest& request, const ReplyCallback& reply);

 private:
  struct PendingJoin {
    JoinRequest request;
    Invitation invitation;
    ReplyCallback reply;
  };

  bool IsRetired() const;
  Result<> CheckLedger() const;
  Result<Invitation> AuthenticateJoin(const JoinRequest& request) const;
  // Stores `certificate`, if any, at the offices and reads their entries for the join of `key`.
  void QueryOffices(const VerifyingKey& key, const std::optional<Certificate>& certificate);
  void AdvanceJoin(const VerifyingKey& key, const std::optional<Certificate>& stored_certificate);
  void FinishJoin(const VerifyingKey& key, const Result<Certificate>& certificate);

  Runtime& runtime_;
  const Identity& identity_;
  const MemberStore& members_;
  Directory& directory_;
  LedgerReplica& ledger_;
  LedgerClient& client_;
  CertificateSigner signer_;
  std::map<VerifyingKey, PendingJoin> joins_;
  // A request costs up to four signature operations. This keeps them under 3% of the event loop.
  ActionBudget request_budget_{10ms, 10};
};

}  // namespace vantage
