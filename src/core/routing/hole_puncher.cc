#include "routing/hole_puncher.h"

#include <vector>

namespace vantage {
namespace {

constexpr size_t kMaxAttemptCount = 32;
constexpr size_t kMaxQueryCount = 8;
constexpr Duration kQueryInterval = 200ms;

}  // namespace

HolePuncher::HolePuncher(const ControlContext& context)
    : context_(context), timer_(context.runtime, [this] { SendQueries(); }) {}

void HolePuncher::RequestIntroduction(NodeId peer) {
  const MemberRecordPtr record = context_.members.FindRecord(peer);
  if (!record || context_.FindLink(peer)) {
    return;
  }
  std::vector<NodeId> offices = record->rendezvous_offices;
  std::erase(offices, context_.self);
  context_.KeepRandom(offices, 2);
  for (const NodeId office : offices) {
    context_.Send(office, IntroductionRequest{peer});
  }
}

void HolePuncher::Handle(NodeId peer, const IntroductionRequest& request) {
  const std::optional<LinkMetrics> source = context_.neighbors.GetLinkMetrics(peer);
  const std::optional<LinkMetrics> target = context_.FindLink(request.target);
  if (context_.is_office && source && target && peer != request.target) {
    context_.Send(request.target, Introduction{peer, source->address.remote});
    context_.Send(peer, Introduction{request.target, target->address.remote});
  }
}

// Only an office may direct this node's packets to an address.
void HolePuncher::Handle(NodeId peer, const Introduction& introduction) {
  if (!context_.IsOffice(peer) || introduction.peer == context_.self ||
      attempts_.size() >= kMaxAttemptCount || context_.FindLink(introduction.peer)) {
    return;
  }
  attempts_[introduction.peer] = {introduction.address};
  context_.neighbors.QueryRecord(introduction.address);
  timer_.ArmNoLaterThan(context_.GetNow() + context_.DrawInterval(kQueryInterval));
}

void HolePuncher::HandleRecordReply(const SocketAddress& address, NodeId member) {
  if (attempts_.erase(member) > 0) {
    context_.neighbors.Connect(member, address);
  }
}

void HolePuncher::SendQueries() {
  std::erase_if(attempts_, [this](const auto& entry) {
    return entry.second.query_count == kMaxQueryCount || context_.FindLink(entry.first);
  });
  for (auto& [peer, attempt] : attempts_) {
    ++attempt.query_count;
    context_.neighbors.QueryRecord(attempt.address);
  }
  if (!attempts_.empty()) {
    timer_.ArmAfter(context_.DrawInterval(kQueryInterval));
  }
}

}  // namespace vantage
