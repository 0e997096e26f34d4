#pragma once

#include <map>
#include <vector>

#include "directory/ledger_client.h"

namespace vantage {

// Sends the steps of concurrent joins with one token as one request, because each request is a call
// to every office. A step that arrives during a request waits for the next, so its read begins
// after it.
class JoinStepBatcher {
 public:
  JoinStepBatcher(Runtime& runtime, const MemberStore& members, const Replica& replica,
                  LedgerClient& client)
      : members_(members),
        replica_(replica),
        client_(client),
        timer_(runtime, [this] { StartRequests(); }) {}

  // As LedgerClient::SendRequest(), for which a majority of current offices is sufficient.
  void SendStep(LedgerRequest request, LedgerClient::Callback callback);

 private:
  struct Step {
    LedgerRequest request;
    LedgerClient::Callback callback;
  };

  bool CanBatch() const;
  void StartRequests();
  void SendWaitingSteps(uint64_t invitation_id);

  const MemberStore& members_;
  const Replica& replica_;
  LedgerClient& client_;
  // Has an entry for each invitation with a request in progress, and at most one step per join.
  std::map<uint64_t, std::vector<Step>> waiting_steps_;
  // Their first request starts at the end of this turn, with all steps that arrive in it.
  std::vector<uint64_t> new_invitation_ids_;
  Timer timer_;
};

}  // namespace vantage
