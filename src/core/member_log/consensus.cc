#include "member_log/consensus.h"

#include <utility>

namespace vantage {

Vote Vote::HandleRequest(const VoteRequest& request) {
  if (request.ballot < promised) {
    return {.promised = promised};
  }
  promised = request.ballot;
  if (request.value.empty()) {
    return *this;
  }
  accepted = request.ballot;
  value = request.value;
  return {.promised = promised, .accepted = accepted};
}

bool Electorate::IsQuorum(const std::map<NodeId, DiskTrust>& votes) const {
  size_t count = 0;
  size_t confirmed_count = 0;
  size_t lost_count = 0;
  bool is_forced = false;
  for (const auto& [voter, trust] : votes) {
    if (valid_voters.contains(voter)) {
      ++count;
      confirmed_count += trust == DiskTrust::kConfirmed ? 1 : 0;
      lost_count += trust == DiskTrust::kLost ? 1 : 0;
      is_forced |= trust == DiskTrust::kForced;
    }
  }
  return 2 * (is_forced ? count : confirmed_count) > voter_count ||
         (voter_count == 4 && count - lost_count >= 3) ||
         (count > 0 && count == valid_voters.size() &&
          (is_forced || (2 * lost_count <= count && !HasLostMajority())));
}

void Round::HandleVote(NodeId voter, const Vote& vote, DiskTrust trust) {
  if (phase_ != Phase::kPreparing && phase_ != Phase::kAccepting) {
    return;
  }
  if (vote.promised > request_.ballot) {
    phase_ = Phase::kPreempted;
  } else if ((phase_ == Phase::kPreparing ? vote.promised : vote.accepted) == request_.ballot) {
    votes_[voter] = trust;
    if (phase_ == Phase::kPreparing && vote.accepted > latest_.accepted) {
      latest_ = vote;
    }
  }
}

void Round::CountVotes(const Electorate& electorate) {
  if (!electorate.IsQuorum(votes_)) {
    return;
  }
  votes_.clear();
  if (phase_ == Phase::kAccepting) {
    phase_ = Phase::kChosen;
  } else if (phase_ == Phase::kPreparing) {
    request_.value = std::exchange(latest_, {}).value;
    phase_ = request_.value.empty() ? Phase::kNeedsValue : Phase::kAccepting;
  }
}

void Round::ProposeValue(Bytes value) {
  request_.value = std::move(value);
  phase_ = Phase::kAccepting;
}

}  // namespace vantage
