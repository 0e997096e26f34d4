#include "directory/office_lease.h"

namespace vantage {

bool OfficeLease::IsValid() const {
  return context_.is_office || context_.GetNow() < expiry_ || HasConfirmedLink();
}

bool OfficeLease::IsFromOffice() const {
  return expiry_ == kDistantFuture ? HasConfirmedLink() : IsValid();
}

bool OfficeLease::HasConfirmedLink() const {
  const MemberRecordPtr record = context_.members.FindRecord(context_.self);
  return record && !WasPaused() &&
         std::ranges::any_of(record->rendezvous_offices, [this](NodeId office) {
           return confirmed_offices_.contains(office) && context_.FindLink(office);
         });
}

void OfficeLease::Renew(Instant time) {
  expiry_ = std::max(time + kDuration, expiry_ == kDistantFuture ? kDistantPast : expiry_);
}

void OfficeLease::ConfirmLink(NodeId office) {
  // The office's message may have waited in the socket's buffer.
  if (WasPaused() || datagram_time_ < resume_time_) {
    return;
  }
  Renew(context_.GetNow());
  // Release 0.2.0 stops announcing a revocation sooner than an outage ends a link.
  if (const MemberRecordPtr record = context_.members.FindRecord(office);
      record && !record->IsRelease020() && context_.FindLink(office)) {
    confirmed_offices_.insert(office);
  } else {
    confirmed_offices_.erase(office);
  }
}

// The digest follows a revocation by up to 2 s, so half a lease remains to fetch it.
void OfficeLease::HandleDigestMismatch(NodeId peer) {
  if (!confirmed_offices_.contains(peer)) {
    return;
  }
  if (HasConfirmedLink()) {
    expiry_ = std::max(expiry_, context_.GetNow() + (kDuration / 2));
  }
  confirmed_offices_.clear();
}

void OfficeLease::HandleLinkChange(NodeId peer) {
  if (confirmed_offices_.erase(peer) == 0 || WasPaused()) {
    return;
  }
  if (const std::optional<LinkMetrics> link = context_.neighbors.GetLinkMetrics(peer)) {
    expiry_ = std::max(expiry_, link->last_receive_time + kDuration);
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
