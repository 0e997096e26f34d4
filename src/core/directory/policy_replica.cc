#include "directory/policy_replica.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr std::string_view kPolicyService = "_policy";
// A fetch that has not ended by then gets a second one, from another neighbour.
constexpr Duration kFetchInterval = 2s;
constexpr Duration kFetchTimeout = 15s;

}  // namespace

PolicyReplica::PolicyReplica(const ControlContext& context, Replica& replica)
    : context_(context), replica_(replica), rpc_(context) {}

void PolicyReplica::Start() {
  rpc_.Serve(std::string(kPolicyService), [this](NodeId, ByteView) -> Result<Bytes> {
    if (!policy_) {
      return MakeError(ErrorCode::kUnreachable, "this node has no policy");
    }
    return policy_->Encode();
  });
  if (context_.is_office) {
    replica_.GetLog().AddChangeCallback([this] { AddCommittedPolicy(); });
    AddCommittedPolicy();
  }
}

void PolicyReplica::AddChangeCallback(std::function<void()> callback) {
  change_callbacks_.push_back(std::move(callback));
}

// Every office does this, because the one that submitted a policy may fail once it is committed.
void PolicyReplica::AddCommittedPolicy() {
  if (const SignedPolicy* policy = replica_.GetLog().GetRegistry().FindPolicy()) {
    std::ignore = Add(*policy, RevocationSet::Source::kOfficeOrDisk);
  }
}

Result<> PolicyReplica::Add(const SignedPolicy& policy, RevocationSet::Source source) {
  if (policy.GetRank() <= rank_) {
    return {};
  }
  const MemberStore& members = context_.members;
  const bool is_attested = std::ranges::any_of(office_ranks_, [&](const auto& report) {
    return report.second == policy.GetRank() && context_.IsOffice(report.first);
  });
  if (source != RevocationSet::Source::kOfficeOrDisk && !is_attested &&
      members.GetRevocations().IsRevoked(std::optional(policy.signer)) &&
      !replica_.PredatesLog(policy.signer)) {
    return MakeError(ErrorCode::kDenied, "policy {} was signed by a revoked intermediate",
                     policy.version);
  }
  return policy.VerifyChain(members.GetCaKey(), members.GetCache()).map([&] {
    policy_ = std::make_shared<const SignedPolicy>(policy);
    rank_ = policy.GetRank();
    std::erase_if(office_ranks_, [this](const auto& report) { return report.second <= rank_; });
    next_office_fetch_time_ = next_home_fetch_time_ = kDistantPast;
    // A log that was restored from a backup then continues from this version.
    if (context_.is_office) {
      std::ignore = replica_.GetLog().Record(PolicyFact{policy_});
    }
    for (const std::function<void()>& callback : change_callbacks_) {
      callback();
    }
  });
}

void PolicyReplica::HandlePeerRank(NodeId peer, const PolicyRank& rank) {
  if (rank <= rank_) {
    return;
  }
  const bool is_from_office = context_.IsOffice(peer);
  if (is_from_office) {
    office_ranks_[peer] = rank;
  }
  if (rpc_.IsCalling(peer)) {
    return;
  }
  Instant& next_fetch_time = is_from_office ? next_office_fetch_time_ : next_home_fetch_time_;
  // A home spares the uplinks of other homes while it has a link to an office.
  if (context_.GetNow() < next_fetch_time ||
      (!is_from_office && !context_.is_office && !replica_.ListLinkedOffices().empty())) {
    return;
  }
  next_fetch_time = context_.GetNow() + kFetchInterval;
  const RevocationSet::Source source =
      is_from_office ? RevocationSet::Source::kOfficeOrDisk : RevocationSet::Source::kAnyMember;
  rpc_.Call(
      peer, kPolicyService, Bytes(1), kFetchTimeout, [this, source](const Result<Bytes>& response) {
        std::ignore = response.and_then(SignedPolicy::Decode).and_then([&](const auto& policy) {
          return Add(policy, source);
        });
      });
}

}  // namespace vantage
