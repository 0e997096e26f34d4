#include "overload/load_shedder.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// A longer wait shows a queue. In an overload it causes a refusal, so that admitted requests stay
// fast.
constexpr Duration kTargetWait = 20ms;
// The peers of a shared node time out 100 ms after the round trip.
constexpr Duration kLongWait = 80ms;
// An overload begins when a queue has stood for the 3 s of P2, or when the node's own work has
// caused this wait, just before its datagrams become stale.
constexpr Duration kMaxQueueDuration = 3s;
constexpr Duration kMaxWorkWait = 300ms;
// A long wait behind that work suffices if requests arrive at this multiple of their usual rate
// plus the margin, because each moment without refusals then queues several.
constexpr double kSurgeFactor = 2;
constexpr Bandwidth kSurgeMargin = Bandwidth::FromBytesPerSecond(100);
// At this many handshakes per request, new sessions explain the surge, and they give way by
// themselves. The retransmissions after a stall are no surge either.
constexpr double kMinHandshakeFraction = 0.25;
// The overload ends this long after the last refusal that no stall explains.
constexpr Duration kOverloadHoldTime = 2s;

// During an overload, openers send this many times the streams that fit, plus the margin per
// second.
constexpr double kOpenFactor = 1.3;
constexpr double kOpenMargin = 30;
// A stream stands for at most this multiple of the streams that the open fraction explains.
constexpr double kMaxReportFactor = 2;
// Below this fraction each stream extends the hold time, whose end would repeat the overload.
constexpr double kMinFinalOpenFraction = 0.5;
constexpr Duration kThrottleExtension = 300ms;

constexpr Duration kMaxDatagramAge = 400ms;
// The last answers that were dropped have timed out by then.
constexpr Duration kDropMemory = 1s;
// Longer than a turn of an overloaded event loop.
constexpr Duration kMaxAckDelay = 80ms;

}  // namespace

bool LoadShedder::AdmitDatagram(Instant now, Instant receive_time) {
  if (!load_.HasManyLinks() || now - receive_time <= kMaxDatagramAge) {
    return true;
  }
  if (now - std::exchange(last_drop_time_, now) > kDropMemory) {
    first_drop_time_ = now;
  }
  // The backlog of a pause had arrived before its first datagram was dropped.
  if (receive_time > first_drop_time_) {
    dropping_end_time_ = now + kDropMemory;
  }
  return false;
}

bool LoadShedder::IsInputOverdue() const {
  return load_.HasManyLinks() && load_.GetLatestDelay() > kLongWait;
}

Duration LoadShedder::GetAckDelay(Instant now) const {
  return load_.HasManyLinks() ? std::min(load_.GetLateness(now) / 2, kMaxAckDelay) : Duration();
}

bool LoadShedder::IsOverloaded(Instant now) const {
  return now - overload_time_ < kOverloadHoldTime;
}

// Lindley's recursion, with service times that omit the stalls.
void LoadShedder::MeasureWait(Instant now, Instant receive_time) {
  const Instant running_now = GetRunningClock();
  const Duration service_time = running_now - std::exchange(handling_time_, running_now);
  const Duration arrival_gap = std::max(receive_time - arrival_time_, Duration());
  arrival_time_ += arrival_gap;
  const Duration wait = now - arrival_time_;
  work_wait_ = std::max(std::min(work_wait_ + service_time - arrival_gap, wait), Duration());
  drain_time_ = wait <= kTargetWait ? running_now : drain_time_;
  stall_time_ = wait - work_wait_ > kLongWait ? running_now : stall_time_;
}

bool LoadShedder::FollowsStall() const {
  return load_.HasManyLinks() && stall_time_ > handling_time_ - kMaxQueueDuration;
}

bool LoadShedder::CanQueueDrain() const {
  const Bandwidth rate = recent_arrival_rate_.GetRate(arrival_time_);
  const bool is_surge =
      rate > (usual_arrival_rate_.GetRate(arrival_time_) * kSurgeFactor) + kSurgeMargin &&
      handshake_rate_.GetRate(arrival_time_) < rate * kMinHandshakeFraction && !FollowsStall();
  return work_wait_ <= (is_surge ? kLongWait : kMaxWorkWait) &&
         handling_time_ - std::min(drain_time_, reply_backlog_time_) <= kMaxQueueDuration;
}

bool LoadShedder::AdmitRequest(Instant now, bool has_reply_backlog) {
  recent_arrival_rate_.Add(arrival_time_, 1);
  usual_arrival_rate_.Add(arrival_time_, 1);
  reply_backlog_time_ =
      has_reply_backlog ? std::min(reply_backlog_time_, handling_time_) : kDistantFuture;
  if (!load_.HasManyLinks() || (load_.GetLatestDelay() <= kTargetWait && !has_reply_backlog)) {
    return true;
  }
  if (!CanQueueDrain() || (IsOverloaded(now) && (work_wait_ > kTargetWait || has_reply_backlog))) {
    overload_time_ = now;
    stream_capacity_ = GetAdmittedStreamsPerSecond();
  }
  // A demand far below the capacity causes no queue.
  return !IsOverloaded(now) ||
         (overload_time_ < now &&
          offered_rate_.GetRate(now).ToBytesPerSecond() < stream_capacity_ / 2);
}

void LoadShedder::CountStream(Instant now, double offered_count, bool is_admitted) {
  // An opener reports refusals with its next stream, which may follow the overload by seconds.
  offered_rate_.Add(now, std::min(offered_count, kMaxReportFactor / GetOpenFraction(now)));
  admitted_rate_.Add(GetRunningClock(), is_admitted ? 1 : 0);
  if (GetOpenFraction(now) < kMinFinalOpenFraction) {
    overload_time_ = std::max(overload_time_, now - kOverloadHoldTime + kThrottleExtension);
  }
  // Bulk that resumed meanwhile would exceed kTargetWait, and prolong the refusals.
  if (IsOverloaded(now)) {
    load_.HandleRefusals(now);
  }
}

double LoadShedder::GetOpenFraction(Instant now) const {
  if (!IsOverloaded(now)) {
    return 1;
  }
  // Behind a long queue, the streams under way take all CPU time, with their retries.
  const double open_factor = work_wait_ > kLongWait ? 0 : kOpenFactor;
  // When the demand falls, the throttle lowers the admitted rate with it, which must not sustain
  // the throttle.
  const double capacity = std::max(stream_capacity_, GetAdmittedStreamsPerSecond());
  const double open_rate = (open_factor * capacity) + kOpenMargin;
  return open_rate / std::max(open_rate, offered_rate_.GetRate(now).ToBytesPerSecond());
}

}  // namespace vantage
