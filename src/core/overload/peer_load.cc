#include "overload/peer_load.h"

#include <algorithm>

#include "overload/retry_schedule.h"

namespace vantage {
namespace {

// An overloaded peer may answer nothing for this long. A longer silence is taken for a failure.
constexpr Duration kLoadLifetime = 5s;
// No frame announces the end of this lateness.
constexpr Duration kSessionLatenessLifetime = 2s;
// A longer queue makes circuits time out. If it is at an access link, retries on any route add to
// it.
constexpr Duration kMinLateQueueDelay = 150ms;
// After the last packet that showed such a queue, and after the last timeout behind it.
constexpr Duration kQueueLifetime = 2s;
// Of a shared node that has restarted, to which all its peers reconnect at once.
constexpr Duration kRestartLateness = 200ms;
// The mean. Refusals must end within 3 s of an overload.
constexpr Duration kSessionBackoff = 1500ms;
// A queue can double before it is announced, and its tail exceeds its mean.
constexpr int kTimeoutFactor = 3;
// Probes wait twice as long as retransmissions. This keeps a failover within the 3 s of P2.
constexpr Duration kMaxTimeoutMargin = 500ms;

constexpr Duration kBudget = 1s;
// A retry takes this multiple of the lateness from the budget, up to the maximum.
constexpr int kRetryCostFactor = 10;
constexpr Duration kMaxRetryCost = 600ms;
// A shared peer that does not answer may be too late to say so. Once the first retry has been
// unanswered for the time of a failover, each retry costs the rest of the silence.
constexpr Duration kFreeSilence = 1s;
// This many packets of the peer pay for one retry, as in gRPC's retry throttling.
constexpr int kPacketsPerRetry = 10;
// Between pieces of background work while a CPU limits bulk, and while it is late or shared too.
constexpr Duration kBackgroundInterval = 3s;
constexpr Duration kLateBackgroundInterval = 30s;
// The postponed work of thousands of peers would overload a shared node again if it came at once.
constexpr Duration kMaxResumeDelay = 60s;

// False for a peer that only uses the BatchGrid.
bool IsCpuLimited(Duration lateness) {
  return lateness > (LoadMonitor::kBatchLateness + LoadMonitor::kLimitLateness) / 2;
}

}  // namespace

void PeerLoad::HandlePacket(const CpuLoad& load) {
  load_ = load;
  is_known_ = true;
  silence_.reset();
  if (load.is_shared && IsCpuLimited(load.lateness)) {
    shortage_time_ = runtime_.GetNow();
    resume_fraction_ = resume_fraction_ ? *resume_fraction_ : runtime_.GetRandom().DrawFraction();
  }
  expiry_ = runtime_.GetNow() + kLoadLifetime;
  if (full_time_ > runtime_.GetNow()) {
    full_time_ -= GetRetryCost() / kPacketsPerRetry;
  }
}

void PeerLoad::SetLateness(Duration lateness) {
  session_lateness_ = lateness;
  session_expiry_ = runtime_.GetNow() + kSessionLatenessLifetime;
}

void PeerLoad::SetQueueDelay(Duration delay) {
  queue_delay_ = delay >= kMinLateQueueDelay ? delay : Duration();
  queue_expiry_ = runtime_.GetNow() + kQueueLifetime + queue_delay_;
}

void PeerLoad::AssumeLate() {
  load_.lateness =
      std::max(GetLateness(), load_.is_shared ? kRestartLateness : LoadMonitor::kMinLateness);
  expiry_ = runtime_.GetNow() + kLoadLifetime;
}

void PeerLoad::HandleSessionRefusal(Duration retry_delay) {
  has_retry_delay_ = retry_delay > Duration::zero();
  session_backoff_end_ =
      runtime_.GetNow() +
      (has_retry_delay_ ? retry_delay : runtime_.GetRandom().DrawInterval(kSessionBackoff));
}

void PeerLoad::HandleDroppedHello() {
  AssumeLate();
  if (!IsRefusingSessions()) {
    HandleSessionRefusal(RetrySchedule::kMinDelay);
  }
}

bool PeerLoad::IsTimingOutAllRoutes() const {
  return load_.is_shared && load_.lateness > kRestartLateness &&
         runtime_.GetNow() < expiry_ - kLoadLifetime + kFreeSilence;
}

Duration PeerLoad::GetInputWaitMargin() const {
  const Instant now = runtime_.GetNow();
  const Duration peer_lateness = now < expiry_ && IsLate(load_.lateness) ? load_.lateness : 0ms;
  return std::min(kTimeoutFactor * (peer_lateness + own_load_.GetLateness(now)), kMaxTimeoutMargin);
}

Duration PeerLoad::GetTotalLateness() const {
  return std::max(IsLate() ? GetLateness() : Duration(), GetQueueDelay()) +
         own_load_.GetLateness(runtime_.GetNow());
}

Duration PeerLoad::GetTimeoutMargin(Duration route_delay) const {
  const Duration lateness = std::max(GetLateness(), GetQueueDelay()) +
                            own_load_.GetLoad(runtime_.GetNow()).lateness + route_delay;
  return std::min(kTimeoutFactor * lateness, kMaxTimeoutMargin);
}

LinkLimits PeerLoad::GetLinkLimits() const {
  LinkLimits limits = load_.is_shared || own_load_.GetLoad(runtime_.GetNow()).is_shared
                          ? kSharedLinkLimits
                          : LinkLimits();
  limits.liveness_margin += 2 * GetTimeoutMargin({});
  return limits;
}

SessionLimits PeerLoad::GetSessionLimits(bool is_responder_shared, Duration route_delay) const {
  SessionLimits limits = is_responder_shared ? kSharedSessionLimits : kDefaultSessionLimits;
  limits.retransmission_margin = GetTimeoutMargin(route_delay);
  limits.health_margin += 2 * limits.retransmission_margin;
  if (GetTotalLateness() > Duration::zero()) {
    limits.max_copy_count = 1;
    limits.repeats_routine_probes = false;
  }
  // The copies of the first attempt were not all lost by chance.
  if (load_.is_shared && silence_) {
    limits.max_copy_count = 0;
  }
  // `session_lateness_` may be the queue of a link, to which a ping adds little.
  const Instant now = runtime_.GetNow();
  if ((now < expiry_ && IsLate(load_.lateness)) || own_load_.GetLateness(now) > Duration::zero()) {
    limits.verifies_new_streams = false;
  }
  return limits;
}

Duration PeerLoad::GetRetryCost() const {
  const Duration backoff = load_.is_shared && silence_ ? silence_->duration - kFreeSilence : 0s;
  return std::min(std::max(kRetryCostFactor * GetTotalLateness(), backoff), kMaxRetryCost);
}

Instant PeerLoad::GetRetryTime() const {
  const Duration cost = GetRetryCost();
  return cost > Duration::zero() ? std::max(full_time_, runtime_.GetNow()) + cost - kBudget
                                 : kDistantPast;
}

void PeerLoad::ChargeRetry() {
  retry_expiry_ = runtime_.GetNow() + kQueueLifetime;
  ChargeBudget();
  const Instant start_time = silence_ ? silence_->start_time : runtime_.GetNow();
  silence_ = {start_time, runtime_.GetNow() - start_time};
}

void PeerLoad::ChargeBudget() {
  const Instant now = runtime_.GetNow();
  full_time_ = std::min(std::max(full_time_, now) + GetRetryCost(), now + kBudget);
}

bool PeerLoad::TryChargeBackgroundWork() {
  const Instant now = runtime_.GetNow();
  const double fraction = resume_fraction_.value_or(0.5);
  if (!IsCpuLimited(GetAnnouncedLateness()) && !own_load_.IsCpuLimited(now) &&
      now > shortage_time_ + Scale(kMaxResumeDelay, fraction)) {
    return true;
  }
  const bool is_rare = load_.is_shared || GetTotalLateness() > Duration::zero();
  const bool is_allowed =
      now - last_background_time_ >=
      Scale(is_rare ? kLateBackgroundInterval : kBackgroundInterval, 0.5 + fraction);
  last_background_time_ = is_allowed ? now : last_background_time_;
  return is_allowed;
}

bool PeerLoad::TryChargeRetry() {
  const bool is_allowed = GetRetryTime() <= runtime_.GetNow();
  if (is_allowed) {
    ChargeRetry();
  }
  return is_allowed;
}

bool PeerLoad::TryChargeCopy() {
  const bool is_allowed = GetRetryTime() + (kBudget / 2) <= runtime_.GetNow();
  if (is_allowed) {
    ChargeBudget();
  }
  return is_allowed;
}

}  // namespace vantage
