#pragma once

#include <functional>
#include <set>

#include "base/action_budget.h"
#include "directory/directory.h"
#include "enrolment/certificate_signer.h"

namespace vantage {

// Serves invitations, joins and renewals at an office with an intermediate key. Performs no I/O.
//
// The membership log orders the joins of all offices, and refuses one whose name or use of a token
// is gone. A certificate is handed out only once the log has committed it. This class judges what
// the log cannot: revocations and time. A renewal changes no name or use, so it needs no quorum.
class EnrolmentServer {
 public:
  using ReplyCallback = std::function<void(const CertificateReply& reply)>;

  // `identity.issuer` is set. All references must outlive the server, and the directory's log must
  // not run a callback after its destruction.
  EnrolmentServer(Runtime& runtime, const Identity& identity, const MemberStore& members,
                  Directory& directory);

  // Callbacks may run before these calls return. Passes the invitation's secret to `callback`.
  void CreateInvitation(InvitationTerms terms, std::function<void(Result<Secret>)> callback);
  // Succeeds once the cancellation is committed. After kUnreachable, it still will be.
  void CancelInvitation(uint64_t id, MemberLog::Callback callback);

  // `reply` does not run if the request is for another office, in progress or over the rate limit.
  // It may run after the call has returned.
  void HandleRequest(const JoinRequest& request, ReplyCallback reply);
  void HandleRequest(const RenewalRequest& request, const ReplyCallback& reply);
  bool IsRetired() const;

 private:
  struct Join {
    JoinRequest request;
    ReplyCallback reply;
    // True once this office has everything that was committed before the request arrived.
    bool is_log_current = false;
  };

  Result<> CheckReady() const;
  void RecordCancellation(Invitation invitation);
  void AdvanceJoin(const Join& join);
  // Runs AdvanceJoin() again, after a commit that has brought the log up to date.
  void RepeatJoin(Join join);
  void FinishJoin(const Join& join, const Result<Certificate>& certificate);

  Runtime& runtime_;
  const Identity& identity_;
  Directory& directory_;
  MemberLog& log_;
  CertificateSigner signer_;
  // Of the joins in progress.
  std::set<VerifyingKey> joining_keys_;
  // A request costs up to four signature operations. These keep joins under 3% of the event loop,
  // and renewals, which all homes of a retired office request at once, under 15%.
  ActionBudget request_budget_{10ms, 10};
  ActionBudget renewal_budget_{2ms, 10};
  // For the joins whose invitation this office must look for at the others.
  ActionBudget unknown_token_budget_{500ms, 4};
};

}  // namespace vantage
