#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "directory/directory.h"

namespace vantage {

// Sends a LedgerRequest to every office, this one included, and merges the entries of their
// responses into this office's ledger.
class LedgerClient {
 public:
  // An office that does not answer delays a request by this long.
  static constexpr Duration kTimeout = 2500ms;

  struct Outcome {
    // The offices that have the request's entry on disk, and the others.
    std::set<NodeId> stored;
    std::set<NodeId> not_stored;
    // Those of `stored` whose ledger is current.
    std::set<NodeId> current;
  };
  using Predicate = std::function<bool(const Outcome& outcome)>;
  using Callback = std::function<void(const Outcome& outcome)>;

  LedgerClient(const ControlContext& context, Directory& directory, Rpc& rpc);

  // `callback` runs once, after this call has returned: when every office with a link has answered
  // and the outcome `is_sufficient`, or when every office has answered or timed out.
  void SendRequest(LedgerRequest request, Predicate is_sufficient, Callback callback);

 private:
  struct Job;

  void CallOffice(const std::shared_ptr<Job>& job, NodeId office);
  void HandleResponse(const std::shared_ptr<Job>& job, NodeId office,
                      const std::optional<LedgerResponse>& response);
  void RunDeferredCalls();

  const ControlContext& context_;
  Directory& directory_;
  Rpc& rpc_;
  // At most one per job and office.
  std::vector<std::pair<std::shared_ptr<Job>, NodeId>> deferred_calls_;
  Timer timer_;
};

}  // namespace vantage
