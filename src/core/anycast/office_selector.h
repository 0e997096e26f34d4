#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "anycast/office_ranking.h"
#include "anycast/peer_health.h"
#include "anycast/service_catalog.h"
#include "base/action_budget.h"
#include "stream/destination_policy.h"

namespace vantage {

// What this node has measured of an office.
struct OfficeEstimate {
  // The expected round trip of the best route, without queues.
  Duration path_cost{};
  // The office answered on the direct path when that was last tried.
  bool is_reachable = false;
};

// Returns a number that is uniform in [0, 1), independent for each pair, and zero for equal IDs.
double ComputePerturbation(NodeId opener, NodeId office);

// Resolves SERVICE.any to an office, and holds the streams to a named peer while it restarts.
// docs/internals/anycast.md describes the rules.
class OfficeSelector final : public DestinationPolicy {
 public:
  // `get_silence` returns how long an answer has been overdue while nothing else arrived, less the
  // announced lateness.
  OfficeSelector(const ControlContext& context, Directory& directory, PeerHealth& health,
                 ServiceCatalog& catalog,
                 std::function<OfficeEstimate(NodeId office)> estimate_office,
                 std::function<Duration(NodeId office)> get_silence);

  // For a caller that fails over by itself. Starts to refresh what is in doubt.
  OfficeRanking RankOffices(const std::string& service);

  bool NeedsSelection(NodeId destination) const override;
  Result<std::optional<NodeId>> SelectPeer(const DispatchRequest& request,
                                           const std::string& service) override;
  RestartPhase GetRestartPhase(const DispatchRequest& request, const std::string& service) override;
  bool HasReplacement(NodeId destination, const std::string& service, NodeId peer,
                      bool has_failed) override;
  bool HasFailureReport(NodeId peer) const override { return health_.HasFailureReport(peer); }
  bool IsAwaitingListeners(NodeId peer) const override { return health_.IsAwaitingListeners(peer); }
  std::optional<Instant> GetSessionRetryTime(NodeId peer) const override;
  void HandleAccept(NodeId peer, const std::string& service) override;
  void HandleFailure(NodeId peer, const std::string& service, ErrorCode code,
                     bool is_refusal) override;
  void HandleAbandonment(NodeId peer, const std::string& service, Duration wait_time) override;
  void HandleDatagramReset(NodeId peer, const std::string& service) override;

 private:
  // In descending order of preference. The cost orders the offices of one rank.
  enum class Rank : uint8_t {
    kServing,
    // Serving, but not known to offer the service or to lack it.
    kUnlisted,
    // Starting, recovering or draining.
    kInTransition,
    kRefusedRecently,
    // Recently answered that it lacks the service.
    kLackedService,
    // No route to the office is known to work.
    kUnverified,
    // Never selected.
    kUnavailable,
  };

  struct Candidate {
    Rank rank = Rank::kServing;
    // Flows take turns at the offices whose UDP servers were down, and so find the first to return.
    std::optional<Instant> reset_time;
    Duration cost{};
    NodeId office{};

    auto operator<=>(const Candidate&) const = default;
  };

  struct HoldDown {
    Instant expiry = kDistantPast;
    Duration duration{};
    ErrorCode code{};
    // The latest reset of a stream of datagrams, if one began this hold-down.
    std::optional<Instant> reset_time;
    // StartTrial() has extended `expiry`.
    bool is_trial = false;
  };

  Result<std::optional<NodeId>> SelectOffice(const DispatchRequest& request,
                                             const std::string& service);
  // For a stream without a candidate. Returns std::nullopt while it must wait.
  Result<std::optional<NodeId>> ConfirmAbsence(const DispatchRequest& request,
                                               std::string_view name);
  // Reorders and filters the sorted `candidates` for a stream that has been refused.
  // True if a refused stream should wait for one of `candidates`, none of which is usable.
  bool MayReturnSoon(const DispatchRequest& request,
                     const std::vector<Candidate>& candidates) const;
  void AvoidRefusingOffices(const DispatchRequest& request, const std::string& service,
                            std::vector<Candidate>& candidates);
  bool HasRefused(NodeId office, const DispatchRequest& request) const;
  // True if `office` has stayed silent for longer than its streams take to resume, since another
  // office showed that this node's own network works. Asks another office if none has shown that.
  bool IsSilentAlone(NodeId office);
  // Best first.
  std::vector<Candidate> ListCandidates(const DispatchRequest& request, const std::string& service);
  Candidate CreateCandidate(NodeId office, const std::string& service);
  // An office takes seconds to find its server unreachable. So the first stream after such a
  // hold-down extends it for the others, until that stream is accepted or refused.
  void StartTrial(NodeId office, const std::string& service);
  void StartHoldDown(NodeId office, const std::string& service, ErrorCode code, Duration minimum);
  // Returns null if there is none or it has expired.
  const HoldDown* FindHoldDown(NodeId office, const std::string& service) const;

  const ControlContext& context_;
  Directory& directory_;
  PeerHealth& health_;
  ServiceCatalog& catalog_;
  std::function<OfficeEstimate(NodeId)> estimate_office_;
  std::function<Duration(NodeId)> get_silence_;
  const NodeId anycast_id_ = GetNodeId(kAnycastName);
  std::map<std::pair<NodeId, std::string>, HoldDown> hold_downs_;
  // Moves to an office that has just been overloaded. It may have room again, but where all offices
  // are overloaded, moving every refused stream would multiply the load.
  ActionBudget overload_move_budget_{200ms, 8};
};

}  // namespace vantage
