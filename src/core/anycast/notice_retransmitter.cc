#include "anycast/notice_retransmitter.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace vantage {
namespace {

constexpr Duration kRetransmissionInterval = 500ms;
// The link to a recipient that is offline for longer goes down, and HandleLinkUp() starts anew.
constexpr Duration kRetransmissionTimeout = 10s;
// After an outage of this node, a healthy office has answered by then.
constexpr Duration kReconnectionTime = 1400ms;
// By then a link that works in one direction only is down.
constexpr Duration kRecoveryDelay = 10s;
// By then every node has measured the office again.
constexpr Duration kFailureLifetime = 1h;

}  // namespace

NoticeRetransmitter::NoticeRetransmitter(const ControlContext& context, const Replica& replica)
    : context_(context),
      replica_(replica),
      broadcaster_(context),
      timer_(context.runtime, [this] { RetransmitNotices(); }) {}

bool NoticeRetransmitter::HasAnswered(NodeId office, Instant time) const {
  const std::optional<LinkMetrics> link = context_.FindLink(office);
  return link && !link->is_peer_silent && link->last_receive_time > time;
}

void NoticeRetransmitter::AddFailure(NodeId office, std::span<const NodeId> recipients) {
  RemoveEndedFailures();
  const auto [entry, is_new] = failures_.try_emplace(office);
  Failure& failure = entry->second;
  const std::optional<LinkMetrics> link = context_.neighbors.GetLinkMetrics(office);
  if (is_new || context_.GetNow() > failure.report_time + kRetransmissionTimeout ||
      (link && link->last_receive_time > failure.report_time)) {
    failure.report_time = context_.GetNow();
    for (const NodeId recipient : recipients) {
      AddRecipient(failure, recipient);
    }
  }
}

void NoticeRetransmitter::AddRecipient(Failure& failure, NodeId recipient) {
  failure.deadlines[recipient] = context_.GetNow() + kRetransmissionTimeout;
  timer_.ArmNoLaterThan(context_.GetNow() + kRetransmissionInterval);
}

void NoticeRetransmitter::HandleAcknowledgment(NodeId sender, NodeId office) {
  if (const auto entry = failures_.find(office); entry != failures_.end()) {
    entry->second.deadlines.erase(sender);
  }
}

void NoticeRetransmitter::HandleLinkUp(NodeId peer) {
  failures_.erase(peer);
  RemoveEndedFailures();
  for (auto& [office, failure] : failures_) {
    AddRecipient(failure, peer);
  }
}

void NoticeRetransmitter::RemoveEndedFailures() {
  std::erase_if(failures_, [this](const auto& entry) {
    const auto& [office, failure] = entry;
    return context_.GetNow() > failure.report_time + kFailureLifetime ||
           HasAnswered(office, failure.report_time + kRecoveryDelay);
  });
}

void NoticeRetransmitter::RetransmitNotices() {
  for (auto& [office, failure] : failures_) {
    std::erase_if(failure.deadlines,
                  [this](const auto& entry) { return context_.GetNow() > entry.second; });
    if (!failure.deadlines.empty()) {
      timer_.ArmAfter(kRetransmissionInterval);
      RetransmitNotice(office, failure);
    }
  }
}

void NoticeRetransmitter::RetransmitNotice(NodeId office, Failure& failure) {
  if (HasAnswered(office, failure.report_time)) {
    return;
  }
  const auto keys = std::views::keys(failure.deadlines);
  std::vector<NodeId> recipients(keys.begin(), keys.end());
  const auto is_answering = [this](NodeId peer) { return HasAnswered(peer, kDistantPast); };
  if (std::ranges::none_of(replica_.GetOffices(), is_answering) &&
      std::ranges::none_of(recipients, is_answering)) {
    failure.min_notice_time = context_.GetNow() + kReconnectionTime;
  }
  if (context_.GetNow() >= failure.min_notice_time) {
    broadcaster_.Send(std::move(recipients), StateNotice{office, ServingState::kUnreachable,
                                                         /*requests_acknowledgment=*/true});
  } else {
    // The fault may be this node's own. Any message restores a link whose other end can answer.
    recipients.push_back(office);
    broadcaster_.Send(std::move(recipients), HeartbeatRequest{});
  }
}

}  // namespace vantage
