#include "anycast/peer_health.h"

#include <algorithm>

namespace vantage {
namespace {

// Of a check and of its response, so that a route that drops large packets fails the check.
constexpr size_t kCheckSize = 900;
constexpr Duration kCheckTimeout = 3s;
// The interval between checks doubles with each failure, up to 6.4 s.
constexpr Duration kMinCheckInterval = 100ms;
constexpr int kMaxBackoffExponent = 6;
// By then a draining process has exited, and a link that works in one direction only is down.
constexpr Duration kReportLifetime = 10s;
constexpr Duration kRestartTime = 3s;
constexpr Duration kListenerStartupTime = 2s;
constexpr Duration kRestartProbeInterval = 45ms;
constexpr Duration kRestartQueryInterval = 145ms;
// Lets the links and routes to a peer settle, and spreads the return of its clients.
constexpr Duration kRecoveryTime = 1500ms;
constexpr Duration kMinStaleAge = 1s;
constexpr Duration kAnswerLifetime = 30s;

}  // namespace

void PeerHealth::Start() {
  rpc_.Serve(std::string(kHealthService), [this](NodeId, ByteView) {
    const ServingState state = GetState(context_.self);
    const bool is_starting = state == ServingState::kServing && !directory_.IsReady();
    Bytes response(kCheckSize);
    response.front() = static_cast<uint8_t>(is_starting ? ServingState::kStarting : state);
    return response;
  });
  context_.members.AddRecordCallback(
      [this](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
        if (!current) {
          entries_.erase(previous->GetId());
        } else if (const auto entry = entries_.find(current->GetId()); entry != entries_.end()) {
          // The peer runs, so the backoff ends.
          entry->second.failed_check_count = 0;
          if (previous && previous->incarnation != current->incarnation) {
            RecordNewProcess(current->GetId());
          }
        }
      });
}

const PeerHealth::Entry& PeerHealth::GetEntry(NodeId peer) const {
  static const Entry kDefaultEntry;
  const auto entry = entries_.find(peer);
  return entry != entries_.end() ? entry->second : kDefaultEntry;
}

PeerHealth::Entry* PeerHealth::AcquireEntry(NodeId peer) {
  const MemberRecordPtr record = context_.members.FindRecord(peer);
  // A record lists no service while the programs that listen through a library restart.
  return record && (IsPublic(*record) || entries_.contains(peer)) ? &entries_[peer] : nullptr;
}

void PeerHealth::SetState(NodeId peer, ServingState state) {
  Entry* entry = AcquireEntry(peer);
  if (entry == nullptr) {
    return;
  }
  const Instant now = context_.GetNow();
  if (GetState(peer) == ServingState::kServing) {
    entry->outage_start_time = now;
  }
  entry->state = state;
  entry->report_time = now;
  if (state != ServingState::kUnreachable) {
    entry->stop_time = state == ServingState::kStopping ? now : kDistantPast;
  }
}

void PeerHealth::RecordAnswer(NodeId peer) {
  if (Entry* entry = AcquireEntry(peer)) {
    entry->answer_time = context_.GetNow();
  }
}

void PeerHealth::RecordNewProcess(NodeId peer) {
  if (Entry* entry = AcquireEntry(peer)) {
    entry->new_process_time = context_.GetNow();
  }
}

void PeerHealth::Handle(NodeId sender, const StateNotice& notice) {
  const bool is_authorized =
      notice.member == sender || (context_.IsOffice(sender) && context_.IsOffice(notice.member));
  const bool is_outdated = notice.state == ServingState::kDraining && IsRestarting(notice.member);
  if (!is_authorized || is_outdated || notice.member == context_.self ||
      notice.state < ServingState::kDraining) {
    return;
  }
  SetState(notice.member, notice.state);
  Entry* entry = AcquireEntry(notice.member);
  if (entry != nullptr && notice.state >= ServingState::kStopping) {
    entry->failure_notice_time = context_.GetNow();
  }
  if (notice.state == ServingState::kUnreachable && HasAnsweredRecently(notice.member)) {
    RequestCheck(notice.member, /*is_urgent=*/false);
  }
}

void PeerHealth::RequestCheck(NodeId peer, bool is_urgent) {
  Entry* entry = AcquireEntry(peer);
  if (entry == nullptr || peer == context_.self) {
    return;
  }
  if (is_urgent && IsRestarting(peer)) {
    PollNextProcess(peer, *entry);
  }
  if (entry->is_checking) {
    return;
  }
  const int exponent = is_urgent ? 0 : std::min(entry->failed_check_count, kMaxBackoffExponent);
  // The last answer of a stopping peer decides which streams had a route, so it should be late.
  const bool is_stopping = is_urgent && entry->state == ServingState::kStopping;
  const Instant previous_time = is_stopping ? entry->check_start_time : entry->check_time;
  if (context_.GetNow() < previous_time + (kMinCheckInterval * (1 << exponent))) {
    return;
  }
  entry->is_checking = true;
  entry->check_start_time = context_.GetNow();
  rpc_.Call(peer, kHealthService, Bytes(kCheckSize), kCheckTimeout,
            [this, peer](const Result<Bytes>& response) { HandleCheckResult(peer, response); });
}

// The retransmissions of a check back off.
void PeerHealth::PollNextProcess(NodeId peer, Entry& entry) const {
  const Instant now = context_.GetNow();
  const std::optional<LinkMetrics> link = context_.neighbors.GetLinkMetrics(peer);
  const bool has_next_process = entry.new_process_time >= entry.stop_time;
  // A new link repeats its hello with each message, while all clients of the peer reconnect.
  if (has_next_process && link && !link->is_peer_silent) {
    return;
  }
  // Its record shows both the restart and the setup key for a new link.
  if (link && !has_next_process && now >= entry.next_query_time) {
    entry.next_query_time = now + kRestartQueryInterval;
    context_.neighbors.QueryRecord(link->address.remote);
  }
  // Any message makes it reset the link, but a link to a silent shared office drops most.
  if (now >= entry.next_probe_time) {
    entry.next_probe_time = now + kRestartProbeInterval;
    context_.Send(peer, HeartbeatRequest{});
  }
}

void PeerHealth::HandleCheckResult(NodeId peer, const Result<Bytes>& response) {
  const ServingState state =
      response && !response->empty()
          ? std::min(ServingState{response->front()}, ServingState::kUnreachable)
          : ServingState::kUnreachable;
  const bool has_returned = response && GetState(peer) == ServingState::kUnreachable;
  SetState(peer, state);
  if (Entry* entry = AcquireEntry(peer)) {
    entry->return_time = has_returned ? context_.GetNow() : entry->return_time;
    const ErrorCode code = response ? ErrorCode{} : response.error().code;
    const bool has_restarted =
        code == ErrorCode::kPeerRestarted || code == ErrorCode::kOutcomeUnknown;
    entry->is_checking = false;
    entry->new_process_time = has_restarted ? context_.GetNow() : entry->new_process_time;
    entry->check_time = has_restarted ? kDistantPast : context_.GetNow();
    if (state == ServingState::kServing && entry->failed_check_count > 0) {
      entry->recovery_end_time = context_.GetNow() + context_.DrawInterval(kRecoveryTime);
    }
    entry->failed_check_count = state == ServingState::kServing ? 0 : entry->failed_check_count + 1;
    entry->answer_time = response ? context_.GetNow() : entry->answer_time;
    entry->check_answer_time = response ? context_.GetNow() : entry->check_answer_time;
  }
  check_callback_();
}

ServingState PeerHealth::GetState(NodeId peer) const {
  const Entry& entry = GetEntry(peer);
  // A report that no check has confirmed expires, so that an idle node needs no check afterwards.
  if (entry.state != ServingState::kServing && entry.failed_check_count == 0) {
    const std::optional<LinkMetrics> link = context_.FindLink(peer);
    if (link && link->last_receive_time > entry.report_time + kReportLifetime) {
      return ServingState::kServing;
    }
  }
  return entry.state;
}

Duration PeerHealth::GetOutageDuration(NodeId peer) const {
  return GetState(peer) == ServingState::kServing
             ? Duration()
             : context_.GetNow() - GetEntry(peer).outage_start_time;
}

bool PeerHealth::IsRestarting(NodeId peer) const {
  return peer != context_.self && context_.GetNow() < GetEntry(peer).stop_time + kRestartTime;
}

bool PeerHealth::HasSuccessorAfterAnswer(NodeId peer, Instant time) const {
  const Entry& entry = GetEntry(peer);
  return time <= entry.check_answer_time && entry.check_answer_time < entry.new_process_time;
}

bool PeerHealth::HasFailureReport(NodeId peer) const {
  const Entry& entry = GetEntry(peer);
  return entry.failure_notice_time > context_.GetNow() - kReportLifetime &&
         entry.failure_notice_time >= entry.outage_start_time &&
         GetState(peer) >= ServingState::kStopping;
}

bool PeerHealth::IsAwaitingListeners(NodeId peer) const {
  return context_.GetNow() < GetEntry(peer).new_process_time + kListenerStartupTime;
}

bool PeerHealth::IsRecovering(NodeId peer) const {
  return context_.GetNow() < GetEntry(peer).recovery_end_time;
}

bool PeerHealth::IsRefreshing(NodeId peer, Duration max_duration) const {
  const Entry& entry = GetEntry(peer);
  const bool is_unconfirmed =
      GetState(peer) == ServingState::kUnreachable && entry.failed_check_count == 0;
  if (!entry.is_checking) {
    return is_unconfirmed && context_.GetNow() < entry.check_time + kMinCheckInterval;
  }
  return (is_unconfirmed || entry.check_start_time > entry.report_time + kMinStaleAge) &&
         context_.GetNow() < entry.check_start_time + max_duration;
}

bool PeerHealth::HasAnsweredRecently(NodeId peer) const {
  return context_.GetNow() < GetEntry(peer).answer_time + kAnswerLifetime;
}

}  // namespace vantage
