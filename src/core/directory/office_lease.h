#pragma once

#include <map>
#include <set>

#include "directory/control_context.h"
#include "membership/lease_duration.h"

namespace vantage {

// Bounds how long a node that is cut off admits members: it must have compared its revocations with
// an office within the lease's duration. journal/membership_readiness.md explains the durations.
//
// A home needs a ready office. Offices push revocations over their links, so the link to a
// rendezvous office suffices while it is confirmed: the revocations have been compared since the
// link came up, since this process was last paused, and since the office last reported others.
//
// An office needs a majority of the offices that the log names, itself included. It also takes over
// the lease of any ready office with which it compares.
class OfficeLease {
 public:
  static constexpr Duration kHomeDuration = 10s;
  // At these ages of its lease, an office asks every other, and reports itself as cut off.
  static constexpr Duration kPollAge = 20s;
  static constexpr Duration kAlarmAge = 45s;

  explicit OfficeLease(const ControlContext& context) : context_(context) {}

  bool IsValid() const { return GetAge() < GetDuration(); }
  Duration GetDuration() const { return context_.is_office ? office_duration_ : kHomeDuration; }
  // The time since the latest renewal. Zero while the lease needs none.
  Duration GetAge() const;
  // When the lease ends unless a link is confirmed.
  Instant GetExpiry() const;
  std::optional<Instant> GetRenewalTime() const { return renewal_time_; }
  bool HasConfirmedLink() const;

  void SetOfficeDuration(Duration duration) { office_duration_ = duration; }
  void SetOffices(std::set<NodeId> offices);
  const std::set<NodeId>& GetOffices() const { return offices_; }
  bool IsOnlyOffice() const { return offices_.size() == 1 && offices_.contains(context_.self); }
  // Starts the lease at `time`, unless it starts later.
  void Renew(Instant time);
  // Ends the lease until the next renewal.
  void Clear() { renewal_time_.reset(); }
  // The administrator's statement that no office is left to hear from. It lasts for one duration at
  // an office, and until the next renewal at a home.
  void Override();

  // At an office: `office` had no further revocation at `time`.
  void ConfirmOffice(NodeId office, Instant time);

  // At a home: `office` is ready, and has no further revocation now.
  void ConfirmLink(NodeId office);
  // `peer` has other revocations than this node, or is no longer ready.
  void RemoveConfirmation(NodeId peer);
  // The link to `peer` went down or was replaced, so `peer` may have restarted.
  void HandleLinkChange(NodeId peer);
  // Call on every turn of the event loop. Keepalives cause one within kHomeDuration, so a longer
  // gap is a pause: drops every confirmation, and returns true.
  bool DetectPause();
  // Call before each datagram is handled, with the time at which the kernel received it.
  void SetDatagramTime(Instant time) { datagram_time_ = time; }

 private:
  bool WasPaused() const { return context_.GetNow() > turn_time_ + kHomeDuration; }
  void CountConfirmations();

  const ControlContext& context_;
  Duration office_duration_ = kDefaultMaxIsolation;
  // Empty until the first renewal.
  std::optional<Instant> renewal_time_;
  bool is_overridden_ = false;
  std::set<NodeId> offices_;
  // Of the latest comparison with each office.
  std::map<NodeId, Instant> comparison_times_;
  std::set<NodeId> confirmed_offices_;
  Instant turn_time_ = context_.GetNow();
  // The end of the latest pause.
  Instant resume_time_ = kDistantPast;
  Instant datagram_time_ = kDistantPast;
};

}  // namespace vantage
