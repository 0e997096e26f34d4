#pragma once

#include <map>
#include <vector>

#include "directory/ledger_client.h"

namespace vantage {

// Bounds the calls of concurrent joins with one token: each request is a call to every office.
// While one is in progress, steps wait until it ends or they fill a batch. They share the next
// request, so a step's read never begins before it arrives.
class JoinStepBatcher {
 public:
  JoinStepBatcher(const Replica& replica, LedgerClient& client)
      : replica_(replica), client_(client) {}

  // As LedgerClient::SendRequest(), for which a majority of current offices is sufficient.
  void SendStep(LedgerRequest request, LedgerClient::Callback callback);
  // True if a join of the invitation may start while `join_count` others are pending.
  bool CanAdmitJoin(uint64_t invitation_id, size_t join_count) const;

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

  bool CanSendRequest(const Queue& queue) const;
  bool CanBatch() const;
  void SendWaitingSteps(uint64_t invitation_id);

  const Replica& replica_;
  LedgerClient& client_;
  // Has an entry for each invitation with a request in progress.
  std::map<uint64_t, Queue> queues_;
  // The next steps of a request's joins wait meanwhile, so that they stay together.
  bool is_running_callbacks_ = false;
};

}  // namespace vantage
