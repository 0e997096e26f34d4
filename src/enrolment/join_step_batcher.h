#pragma once

#include <map>
#include <vector>

#include "directory/ledger_client.h"

namespace vantage {

// Bounds the calls of concurrent joins with one token: each request is a call to every office.
// Steps beyond the bound wait, and share the next request, so a step's read never begins before it
// arrives.
class JoinStepBatcher {
 public:
  JoinStepBatcher(const MemberStore& members, const Replica& replica, LedgerClient& client)
      : members_(members), replica_(replica), client_(client) {}

  // As LedgerClient::SendRequest(), for which a majority of current offices is sufficient.
  void SendStep(LedgerRequest request, LedgerClient::Callback callback);
  // True if a further join of the invitation adds no calls beyond the bound.
  bool CanShareRequests(uint64_t invitation_id) const {
    return queues_.contains(invitation_id) && CanBatch();
  }

 private:
  struct Step {
    LedgerRequest request;
    LedgerClient::Callback callback;
  };

  struct Queue {
    // In progress.
    size_t request_count = 0;
    // At most one per join.
    std::vector<Step> steps;
  };

  bool CanBatch() const;
  void SendWaitingSteps(uint64_t invitation_id);

  const MemberStore& members_;
  const Replica& replica_;
  LedgerClient& client_;
  // Has an entry for each invitation with a request in progress.
  std::map<uint64_t, Queue> queues_;
  // The next steps of a request's joins wait meanwhile, so that they stay together.
  bool is_running_callbacks_ = false;
};

}  // namespace vantage
