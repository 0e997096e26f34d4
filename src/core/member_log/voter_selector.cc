#include "member_log/voter_selector.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace vantage {
namespace {

// Unless the mesh has fewer offices. With fewer voters, a majority of the offices that includes a
// removed one could be no quorum.
constexpr size_t kMinVoterCount = 4;

struct Candidate {
  Voter voter;
  bool is_voter = false;
  bool is_up = false;
  bool has_failed = false;
  bool is_retired = false;

  // The least is the best.
  auto GetRank() const { return std::tuple(has_failed, is_retired, !is_voter, !is_up, voter.name); }
};

}  // namespace

void VoterSelector::ExcludeVoter(NodeId office) {
  for (const Voter& voter : log_.GetState().voters) {
    if (voter.GetId() == office) {
      exclusion_deadlines_[{office, voter.issued_at}] = context_.GetNow() + kExclusionTime;
    }
  }
}

std::vector<Voter> VoterSelector::SelectVoters(const std::vector<Batch>& batches) {
  const std::vector<Voter>& voters = log_.GetState().voters;
  const RevocationSet& revocations = context_.members.GetRevocations();
  std::vector<Voter> offices = voters;
  for (const Batch& batch : batches) {
    offices.push_back(Voter::FromCertificate(batch.office));
  }
  std::ranges::copy(log_.GetState().offices, std::back_inserter(offices));

  std::erase_if(exclusion_deadlines_,
                [this](const auto& entry) { return context_.GetNow() >= entry.second; });
  std::vector<Candidate> candidates;
  std::set<NodeId> candidate_ids;
  std::map<NodeId, Instant> failure_times;
  for (const Voter& office : offices) {
    const NodeId id = office.GetId();
    Candidate candidate{.voter = office,
                        .is_voter = std::ranges::count(voters, office) > 0,
                        .is_up = peers_.IsUp(id),
                        .is_retired = revocations.IsRetired(FormerSigner{id, office.issued_at})};
    if ((!candidate.is_voter && !candidate.is_up) ||
        exclusion_deadlines_.contains({id, office.issued_at}) ||
        !office.IsValid(revocations, context_.runtime.GetWallTime()) ||
        !candidate_ids.insert(id).second) {
      continue;
    }
    if (!candidate.is_up) {
      failure_times[id] = failure_times_.try_emplace(id, context_.GetNow()).first->second;
      candidate.has_failed = context_.GetNow() >= failure_times[id] + kReplacementDelay;
    }
    candidates.push_back(std::move(candidate));
  }
  failure_times_ = std::move(failure_times);

  std::ranges::sort(candidates, {}, &Candidate::GetRank);
  const auto working_count =
      static_cast<size_t>(std::ranges::count(candidates, false, &Candidate::has_failed));
  candidates.resize(
      std::min(candidates.size(), std::clamp(working_count, kMinVoterCount, kMaxVoterCount)));
  std::vector<Voter> selected;
  std::ranges::transform(candidates, std::back_inserter(selected), &Candidate::voter);
  std::ranges::sort(selected, {}, &Voter::name);
  const bool has_majority =
      2 * std::ranges::count(candidates, true, &Candidate::is_up) > std::ssize(candidates);
  return has_majority && selected != voters ? selected : std::vector<Voter>();
}

}  // namespace vantage
