#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/node_id.h"

// Single-decree Paxos, for voters whose disks may have been rolled back. One instance decides one
// entry of the log. journal/membership_log.md has the argument, and consensus_test.cc checks every
// execution of these classes within small bounds.

namespace vantage {

struct Ballot {
  uint64_t round = 0;
  // Random, because a proposer cannot remember its earlier ballots.
  uint64_t nonce = 0;

  auto operator<=>(const Ballot&) const = default;
};

// What a voter knows about the votes of its earlier processes. Sent on the wire: append only.
enum class DiskTrust : uint8_t {
  // Its stored log was absent, or a copy, and it has not been confirmed since.
  kLost,
  // Its disk looks intact, as one that was rolled back does too.
  kRestarted,
  // The log holds its incarnation, a nonce since whose drawing it has forgotten nothing. It cannot
  // have voted on a later entry before that.
  kConfirmed,
  // An administrator has declared the disks of the reachable voters current.
  kForced,
};

// Phase 1 if `value` is empty, and otherwise phase 2.
struct VoteRequest {
  Ballot ballot;
  Bytes value;

  auto operator<=>(const VoteRequest&) const = default;
};

// An acceptor's state. It must be on disk before a proposer sees it.
struct Vote {
  Ballot promised;
  Ballot accepted;
  Bytes value;

  // Updates this state, and returns the response. It omits the value that the proposer knows.
  Vote HandleRequest(const VoteRequest& request);

  auto operator<=>(const Vote&) const = default;
};

struct Electorate {
  // All voters that the log names.
  size_t voter_count = 0;
  // Those that are neither revoked nor finally expired. Only their votes count.
  std::set<NodeId> valid_voters;

  // True if the invalid voters are a majority. They may have decided entries, and replaced the
  // voters, without any valid one.
  bool HasLostMajority() const { return 2 * valid_voters.size() < voter_count; }
  // The only quorum rule. `votes` suffice if they are from a majority of confirmed voters, from
  // all valid voters unless HasLostMajority() or most of them have lost their disks, or from three
  // of four voters with intact disks. Two such triples share two voters, so they survive one
  // rollback.
  bool IsQuorum(const std::map<NodeId, DiskTrust>& votes) const;
};

// A proposer's attempt with one ballot.
class Round {
 public:
  enum class Phase : uint8_t { kPreparing, kNeedsValue, kAccepting, kChosen, kPreempted };

  explicit Round(Ballot ballot) : request_{ballot} {}

  Phase GetPhase() const { return phase_; }
  // For the voters, in kPreparing and kAccepting. In kChosen, it has the value.
  const VoteRequest& GetRequest() const { return request_; }
  bool HasVoted(NodeId voter) const { return votes_.contains(voter); }

  // `vote` answers any request of this round.
  void HandleVote(NodeId voter, const Vote& vote, DiskTrust trust);
  // Advances the phase if the votes are a quorum.
  void CountVotes(const Electorate& electorate);
  // In kNeedsValue, which means that no value can have been chosen. `value` is not empty.
  void ProposeValue(Bytes value);

  auto operator<=>(const Round&) const = default;

 private:
  Phase phase_ = Phase::kPreparing;
  VoteRequest request_;
  // Of the current phase.
  std::map<NodeId, DiskTrust> votes_;
  // The response to phase 1 with the highest accepted ballot.
  Vote latest_;
};

}  // namespace vantage
