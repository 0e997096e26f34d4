#pragma once

#include <set>

#include "directory/control_context.h"

namespace vantage {

// Whether a home has been in contact with a ready office recently enough to know every revocation
// that is older than 10 s. Offices push revocations over their links, so the link to a rendezvous
// office suffices while it is confirmed: the revocations have been compared since the link came up,
// since this process was last paused, and since the office last reported other revocations.
class OfficeLease {
 public:
  static constexpr Duration kDuration = 10s;

  explicit OfficeLease(const ControlContext& context) : context_(context) {}

  // Always true at an office, which must serve while the others are down.
  bool IsValid() const;
  // True if the lease is valid, and not merely by an override.
  bool IsFromOffice() const;
  bool HasConfirmedLink() const;
  // When the lease ends unless a link is confirmed.
  Instant GetExpiry() const { return expiry_; }

  // A ready office had no further revocation at `time`. Ends an override.
  void Renew(Instant time);
  // `office` is ready, and has no further revocation now.
  void ConfirmLink(NodeId office);
  // The revocations of `peer` differ from this node's.
  void HandleDigestMismatch(NodeId peer);
  // The link to `peer` went down or was replaced, so `peer` may have restarted.
  void HandleLinkChange(NodeId peer);
  // Call on every turn of the event loop. Keepalives cause one within kDuration, so a longer gap is
  // a pause: drops every confirmation, and returns true.
  bool DetectPause();
  // Call before each datagram is handled, with the time at which the kernel received it.
  void SetDatagramTime(Instant time) { datagram_time_ = time; }
  // The administrator's statement that no office is left to hear from.
  void Override() { expiry_ = kDistantFuture; }

 private:
  bool WasPaused() const { return context_.GetNow() > turn_time_ + kDuration; }

  const ControlContext& context_;
  std::set<NodeId> confirmed_offices_;
  Instant expiry_ = kDistantPast;
  Instant turn_time_ = context_.GetNow();
  // The end of the latest pause.
  Instant resume_time_ = kDistantPast;
  Instant datagram_time_ = kDistantPast;
};

}  // namespace vantage
