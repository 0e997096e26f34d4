#pragma once

#include <functional>
#include <map>

#include "base/action_budget.h"
#include "directory/ledger_client.h"
#include "enrolment/certificate_signer.h"
#include "enrolment/join_step_batcher.h"

namespace vantage {

// Serves invitations, joins and renewals at an office with an intermediate key. Performs no I/O.
//
// Each step of a join involves a majority of the offices. It reads the token's uses and the name's
// certificates, stores a signed claim and reads again, and then stores the plain certificate and
// reads again. Of any set of entries, the one that was stored last therefore sees all others.
//
// The certificates alone keep names unique and uses within the limit: one is handed out only if it
// has no conflict with another. The claims keep a join that loses from leaving a certificate,
// because they can be withdrawn, also after a crash. Among pending claims, the lowest office ID
// wins.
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
  // Call before a graceful exit, so that other joins need not wait for the next process.
  void WithdrawPendingClaims();

  // `reply` does not run if the request is for another office, in progress or over the rate limit.
  void HandleRequest(const JoinRequest& request, ReplyCallback reply);
  void HandleRequest(const RenewalRequest& request, const ReplyCallback& reply);
  bool IsRetired() const;

 private:
  struct PendingJoin {
    JoinRequest request;
    ReplyCallback reply;
    // The join waits for the pending claims of others until then.
    Instant deadline;
    bool is_authenticated = false;
    std::optional<Certificate> certificate;
    // True while the ledger holds `certificate` only as a claim.
    bool is_claim = false;
  };
  using Outcome = LedgerClient::Outcome;

  bool CanAdmitFallback(const JoinRequest& request) const;
  bool CanWithdraw() const;
  bool CanStoreClaim(const Outcome& outcome) const;
  Result<> CheckLedger() const;
  Result<> CheckOfficesKnown() const;
  Result<Invitation> AuthenticateJoin(const JoinRequest& request) const;
  // Stores `entry`, unless it is empty, at the offices and reads their entries for `join`.
  // Finishes the join instead of running `callback` if no majority has done so.
  void QueryOffices(PendingJoin& join, Bytes entry, LedgerClient::Callback callback);
  void ReadOffices(PendingJoin& join);
  void ScheduleRead(PendingJoin& join);
  void AdvanceJoin(PendingJoin& join, const Outcome& outcome);
  void ResolveConflict(PendingJoin& join, const Outcome& outcome, const Error& conflict);
  void StoreCertificate(PendingJoin& join, const Result<Certificate>& certificate, bool is_claim);
  void WithdrawClaim(PendingJoin& join);
  // Withdraws this office's claims that belong to no join of this process.
  void WithdrawOrphanedClaims();
  // Destroys `join`.
  void FinishJoin(PendingJoin& join, const Result<Certificate>& certificate);

  Runtime& runtime_;
  const Identity& identity_;
  const MemberStore& members_;
  Directory& directory_;
  LedgerReplica& ledger_;
  LedgerClient& client_;
  JoinStepBatcher batcher_{directory_.GetReplica(), client_};
  CertificateSigner signer_;
  std::map<VerifyingKey, PendingJoin> joins_;
  std::vector<PendingJoin*> waiting_joins_;
  Timer read_timer_;
  Timer orphan_timer_;
  // A request costs up to four signature operations. These keep joins under 3% of the event loop,
  // and renewals, which all homes of a retired office request at once, under 15%.
  ActionBudget request_budget_{10ms, 10};
  ActionBudget renewal_budget_{2ms, 10};
  // For the joins whose invitation this office must look for at the others.
  ActionBudget unknown_token_budget_{500ms, 4};
};

}  // namespace vantage
