#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "directory/directory.h"

namespace vantage {

// Sends a LedgerRequest to every office, this one included, and merges the entries of their
// responses into this office's ledger.
class LedgerClient {
 public:
  // An office that does not answer delays a request that needs it by this long.
  static constexpr Duration kTimeout = 2500ms;
  // An office whose clock differs by more does not vote: one of the two misjudges every expiry.
  static constexpr std::chrono::minutes kMaxClockOffset{5};

  struct Outcome {
    // Includes those that only a responder knew.
    OfficeSet offices;
    // The offices that have the request's entry on disk, and whose entries have been merged.
    std::set<NodeId> stored;
    // Those of `stored` whose clock is within kMaxClockOffset.
    std::set<NodeId> synchronized;
    // Those of `synchronized` whose ledger is current.
    std::set<NodeId> current;
    // The other offices with a pending claim to the invitation or the name.
    std::set<NodeId> claimants;
    // The latest clock among `synchronized`.
    WallTime wall_time;

    // The only quorum rule: fails with kUnreachable unless `voters` are more than half of
    // `offices`.
    Result<> CheckMajority(const std::set<NodeId>& voters) const;
  };
  using Predicate = std::function<bool(const Outcome& outcome)>;
  using Callback = std::function<void(const Outcome& outcome)>;

  LedgerClient(const ControlContext& context, Directory& directory, Rpc& rpc);

  // `callback` runs once, after this call has returned: when every responsive office with a link
  // has answered and the outcome `is_sufficient`, or when every office has answered or timed out.
  // The caller sets the entries, the invitation and the names of `request`.
  void SendRequest(LedgerRequest request, Predicate is_sufficient, Callback callback);

 private:
  struct Job;

  void AddNewOffices(const std::shared_ptr<Job>& job);
  LedgerRequest BuildRequest(const Job& job, NodeId office) const;
  void RecordVote(NodeId office, const LedgerResponse& response, Outcome& outcome) const;
  void CallOffice(const std::shared_ptr<Job>& job, NodeId office);
  void HandleResponse(const std::shared_ptr<Job>& job, NodeId office,
                      const std::optional<LedgerResponse>& response);
  // Returns the time until which `job` waits for further answers although it has enough.
  Instant GetWaitDeadline(const Job& job) const;
  bool IsFinished(const Job& job) const;
  void TryFinishJob(const std::shared_ptr<Job>& job);
  void RunDeferredCalls();

  const ControlContext& context_;
  Directory& directory_;
  Rpc& rpc_;
  // At most one per job and office.
  std::vector<std::pair<std::shared_ptr<Job>, NodeId>> deferred_calls_;
  Timer timer_;
  // For each office, the time of the latest call that directly followed a packet from it.
  std::map<NodeId, Instant> call_times_;
  // The jobs that may finish when `wait_timer_` expires.
  std::vector<std::shared_ptr<Job>> waiting_jobs_;
  Timer wait_timer_;
};

}  // namespace vantage
