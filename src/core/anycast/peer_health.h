#pragma once

#include <functional>
#include <map>

#include "directory/directory.h"

namespace vantage {

inline constexpr std::string_view kHealthService = "_health";

// Tracks whether the members that offer services take new streams. Any report can take a peer out
// of service, but only its own answer puts it back, so a false report costs one round trip.
class PeerHealth {
 public:
  PeerHealth(const ControlContext& context, const Directory& directory, Rpc& rpc)
      : context_(context), directory_(directory), rpc_(rpc) {}

  // Starts to answer health checks.
  void Start();
  // `callback` runs after each health check of a peer.
  void SetCheckCallback(std::function<void()> callback) { check_callback_ = std::move(callback); }

  // `peer` may be this node. Ignores a home that has not offered a service.
  void SetState(NodeId peer, ServingState state);
  // `peer` has accepted a stream.
  void RecordAnswer(NodeId peer);
  // A new process of `peer` has sent something, but may not be reachable.
  void RecordNewProcess(NodeId peer);
  // Asks `peer` for its state, by any route. Unless `is_urgent`, failed checks back off. Each peer
  // has at most one check at a time. A limit on all would let dead peers delay the check of a live
  // one.
  void RequestCheck(NodeId peer, bool is_urgent);
  void Handle(NodeId sender, const StateNotice& notice);

  // kServing if nothing is known.
  ServingState GetState(NodeId peer) const;
  // How long `peer` has been in other states than kServing.
  Duration GetOutageDuration(NodeId peer) const;
  // True if `peer` stopped so recently that its next process may be about to start.
  bool IsRestarting(NodeId peer) const;
  // True if `peer` has answered a check after `time`, and a new process has appeared since.
  bool HasSuccessorAfterAnswer(NodeId peer, Instant time) const;
  // True if an office has just reported the stop or failure of `peer`, and no check has disproved
  // that.
  bool HasFailureReport(NodeId peer) const;
  // True for about 2 s after `peer` has restarted, while its library listeners may yet return.
  bool IsAwaitingListeners(NodeId peer) const;
  // True for about a second after `peer` has passed a check that follows a failed one.
  bool IsRecovering(NodeId peer) const;
  // When `peer` last passed a check after it had counted as unreachable.
  Instant GetReturnTime(NodeId peer) const { return GetEntry(peer).return_time; }
  bool HasAnsweredRecently(NodeId peer) const;
  // When `peer` last answered a check, or kDistantPast.
  Instant GetCheckAnswerTime(NodeId peer) const { return GetEntry(peer).check_answer_time; }
  // True if the state of `peer` is old or rests only on a report of its failure, and a check of it
  // is about to start or has run for less than `max_duration`.
  bool IsRefreshing(NodeId peer, Duration max_duration) const;

 private:
  struct Entry {
    ServingState state = ServingState::kServing;
    Instant outage_start_time;
    Instant report_time;
    Instant failure_notice_time = kDistantPast;
    Instant stop_time = kDistantPast;
    Instant answer_time = kDistantPast;
    Instant check_answer_time = kDistantPast;
    Instant new_process_time = kDistantPast;
    Instant recovery_end_time = kDistantPast;
    Instant return_time = kDistantPast;
    // When the latest check began and ended.
    Instant check_start_time = kDistantPast;
    Instant check_time = kDistantPast;
    Instant next_probe_time = kDistantPast;
    Instant next_query_time = kDistantPast;
    bool is_checking = false;
    int failed_check_count = 0;
  };

  // Returns the defaults for a peer without an entry.
  const Entry& GetEntry(NodeId peer) const;
  // Returns null unless `peer` is an office, offers a service or has an entry.
  Entry* AcquireEntry(NodeId peer);
  void PollNextProcess(NodeId peer, Entry& entry) const;
  void HandleCheckResult(NodeId peer, const Result<Bytes>& response);

  const ControlContext& context_;
  const Directory& directory_;
  Rpc& rpc_;
  std::function<void()> check_callback_ = [] {};
  // At most one for each record.
  std::map<NodeId, Entry> entries_;
};

}  // namespace vantage
