#include "routing/rtt_prober.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr size_t kMaxPendingCount = 128;
// Measures 40 offices in 0.6 s.
constexpr Duration kProbeSpacing = 15ms;
// Exceeds nearly every round trip, so that a reply is not attributed to a later query.
constexpr Duration kAttemptTimeout = 800ms;
constexpr size_t kMaxAttemptCount = 3;

}  // namespace

RttProber::RttProber(const ControlContext& context, LinkMap& links, RecordResolver& resolver,
                     std::function<void(NodeId)> result_callback)
    : context_(context),
      links_(links),
      resolver_(resolver),
      result_callback_(std::move(result_callback)),
      timer_(context.runtime, [this] { SendNextProbe(); }) {}

bool RttProber::Probe(NodeId member, NodeId reporter) {
  if (member == context_.self || probes_.size() >= kMaxPendingCount ||
      !probes_
           .try_emplace(member, PendingProbe{.reporter = reporter, .due_time = context_.GetNow()})
           .second) {
    return false;
  }
  ScheduleNextProbe();
  return true;
}

void RttProber::HandleRecordReply(NodeId member) {
  const auto found = probes_.find(member);
  if (found != probes_.end() && found->second.send_time != kDistantFuture) {
    Finish(member, context_.GetNow() - found->second.send_time);
  }
}

void RttProber::HandleRecordAdded(NodeId member) {
  const auto found = probes_.find(member);
  if (found != probes_.end() && found->second.send_time == kDistantFuture) {
    found->second = {.due_time = context_.GetNow()};
    ScheduleNextProbe();
  }
}

void RttProber::SendNextProbe() {
  const auto first = std::ranges::min_element(
      probes_, {}, [](const auto& entry) { return entry.second.due_time; });
  if (first != probes_.end() && first->second.due_time <= context_.GetNow()) {
    Attempt(first->first, first->second);
  }
  ScheduleNextProbe();
}

void RttProber::Attempt(NodeId member, PendingProbe& probe) {
  if (context_.FindLink(member) || probe.attempt_count == kMaxAttemptCount) {
    Finish(member, std::nullopt);
    return;
  }
  // Only offices are needed for a route to exist. Without a record, the reporter does the work.
  const MemberRecordPtr record = context_.members.FindRecord(member);
  if (!context_.IsOffice(member) &&
      !context_.neighbors.TryChargeBackgroundWork(record ? member : probe.reporter)) {
    probes_.erase(member);
    return;
  }
  ++probe.attempt_count;
  probe.due_time = context_.GetNow() + kAttemptTimeout;
  if (!record) {
    next_send_time_ = context_.GetNow() + context_.DrawInterval(kProbeSpacing / 4);
    if (probe.attempt_count == 1 && context_.FindLink(probe.reporter)) {
      context_.Send(probe.reporter, LookupMessage{member});
    } else {
      resolver_.RequestRecord(member, /*can_wait=*/true);
    }
    return;
  }
  next_send_time_ = context_.GetNow() + context_.DrawInterval(kProbeSpacing);
  probe.send_time = context_.GetNow();
  for (const SocketAddress& address : record->addresses) {
    context_.neighbors.QueryRecord(address);
  }
}

// A link that is up has a better measurement than the probe.
void RttProber::Finish(NodeId member, std::optional<Duration> rtt) {
  probes_.erase(member);
  links_.RecordProbe(member, rtt);
  links_.RecordLink(member);
  result_callback_(member);
}

void RttProber::ScheduleNextProbe() {
  Instant due_time = kDistantFuture;
  for (const auto& [member, probe] : probes_) {
    due_time = std::min(due_time, probe.due_time);
  }
  timer_.ArmAt(std::max(due_time, next_send_time_));
}

}  // namespace vantage
