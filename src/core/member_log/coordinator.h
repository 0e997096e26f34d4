#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "member_log/voter_selector.h"

namespace vantage {

// Gathers the offices' batches into entries, and proposes those to the voters. Any number of
// offices may coordinate at once, but they then delay each other.
class Coordinator {
 public:
  Coordinator(const LogContext& context, LocalLog& log, LogPeers& peers);

  // `batch` is verified, and replaces an earlier one of its office. It is dropped after a few
  // seconds without a quorum, so its office must repeat it.
  // `head` is its office's. A batch with a lesser one is a late retransmission, and replaces
  // nothing.
  void AddBatch(Batch batch, const LogHead& head);
  void RemoveBatch(std::string_view office);
  // Drops the other offices' batches that change a group or the policy.
  void RemoveRemoteSettingChanges();
  // Call after each change of the head.
  void HandleCommit(const LogState::Outcomes& outcomes);
  // Call at least every few seconds.
  bool NeedsVoterChange() { return !voter_selector_.SelectVoters({}).empty(); }
  void ExcludeVoter(NodeId office) { voter_selector_.ExcludeVoter(office); }

 private:
  struct PendingBatch {
    Batch batch;
    Instant deadline;
    LogHead head;
  };
  struct Attempt {
    Round round;
    // The voters with a call of the current phase in progress.
    std::set<NodeId> called_voters;
    // They are not asked again before the next poll.
    std::set<NodeId> answered_voters;
    // This office's own vote, until it is on disk.
    Vote own_vote;
    SaveReceipt receipt;
  };

  void Poll();
  void Advance();
  void RequestVote(NodeId voter);
  void CastOwnVote();
  Bytes CreateEntry();
  void CommitEntry(const Bytes& encoded);

  const LogContext& context_;
  LocalLog& log_;
  LogPeers& peers_;
  VoterSelector voter_selector_{context_, log_, peers_};
  // In the order of their arrival.
  std::vector<PendingBatch> batches_;
  // For the entry after the head. Each call holds a weak pointer, so it outlives no attempt.
  std::shared_ptr<Attempt> attempt_;
  // The highest round that is known for that entry.
  uint64_t round_ = 0;
  Duration backoff_{};
  Instant next_attempt_time_ = kDistantPast;
  Timer poll_timer_;
  Timer receipt_timer_;
};

}  // namespace vantage
