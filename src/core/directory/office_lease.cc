#include "directory/office_lease.h"

#include <utility>

namespace vantage {

Duration OfficeLease::GetAge() const {
  if (is_overridden_ || IsOnlyOffice() || HasConfirmedLink()) {
    return Duration::zero();
  }
  return renewal_time_ ? context_.GetNow() - *renewal_time_ : GetDuration();
}

Instant OfficeLease::GetExpiry() const {
  if (is_overridden_) {
    return kDistantFuture;
  }
  return renewal_time_ ? *renewal_time_ + GetDuration() : kDistantPast;
}

bool OfficeLease::HasConfirmedLink() const {
  if (confirmed_offices_.empty() || WasPaused()) {
    return false;
  }
  const MemberRecordPtr record = context_.members.FindRecord(context_.self);
  return record && std::ranges::any_of(record->rendezvous_offices, [this](NodeId office) {
           return confirmed_offices_.contains(office) && context_.FindLink(office);
         });
}

void OfficeLease::SetOffices(std::set<NodeId> offices) {
  if (IsOnlyOffice()) {
    Renew(context_.GetNow());
  }
  offices_ = std::move(offices);
  CountConfirmations();
}

void OfficeLease::Renew(Instant time) {
  renewal_time_ = std::max(renewal_time_.value_or(time), time);
  is_overridden_ = false;
}

void OfficeLease::Override() {
  if (context_.is_office) {
    Renew(context_.GetNow());
  } else {
    is_overridden_ = true;
  }
}

void OfficeLease::ConfirmOffice(NodeId office, Instant time) {
  Instant& latest_time = comparison_times_.try_emplace(office, time).first->second;
  latest_time = std::max(latest_time, time);
  CountConfirmations();
}

// The lease starts at the oldest comparison of the most recent majority.
void OfficeLease::CountConfirmations() {
  std::vector<Instant> times;
  for (const NodeId office : offices_) {
    if (office == context_.self) {
      times.push_back(context_.GetNow());
    } else if (const auto time = comparison_times_.find(office); time != comparison_times_.end()) {
      times.push_back(time->second);
    }
  }
  if (const size_t index = offices_.size() / 2; index < times.size()) {
    std::ranges::sort(times, std::greater());
    Renew(times[index]);
  }
}

void OfficeLease::ConfirmLink(NodeId office) {
  // The office's message may have waited in the socket's buffer.
  if (WasPaused() || datagram_time_ < resume_time_) {
    return;
  }
  Renew(context_.GetNow());
  if (context_.FindLink(office)) {
    confirmed_offices_.insert(office);
  } else {
    confirmed_offices_.erase(office);
  }
}

// The digest follows a revocation by up to 2 s, so half a lease remains to fetch it.
void OfficeLease::RemoveConfirmation(NodeId peer) {
  if (!confirmed_offices_.contains(peer)) {
    return;
  }
  if (HasConfirmedLink() && !is_overridden_) {
    Renew(context_.GetNow() - (kHomeDuration / 2));
  }
  confirmed_offices_.clear();
}

void OfficeLease::HandleLinkChange(NodeId peer) {
  if (confirmed_offices_.erase(peer) == 0 || WasPaused() || is_overridden_) {
    return;
  }
  if (const std::optional<LinkMetrics> link = context_.neighbors.GetLinkMetrics(peer)) {
    Renew(link->last_receive_time);
  }
}

bool OfficeLease::DetectPause() {
  const bool was_paused = WasPaused();
  if (was_paused) {
    confirmed_offices_.clear();
    resume_time_ = context_.GetNow();
  }
  turn_time_ = context_.GetNow();
  return was_paused;
}

}  // namespace vantage
