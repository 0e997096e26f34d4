#include "overload/load_shedder.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// The peers of a shared node time out 100 ms after the round trip.
constexpr Duration kMaxWait = 80ms;
// Replaces it for kOverloadHoldTime after a refusal, so that admitted requests stay fast.
constexpr Duration kMaxOverloadedWait = 20ms;
constexpr Duration kOverloadHoldTime = 2s;
// Replaces it for a queue that a stall of the host explains: one that is younger than
// kMaxTransientDuration, while requests arrive at under kSurgeFactor times their usual rate plus
// kSurgeMargin.
constexpr Duration kMaxTransientWait = 300ms;
constexpr Duration kMaxTransientDuration = 600ms;
constexpr double kSurgeFactor = 1.5;
constexpr Bandwidth kSurgeMargin = Bandwidth::FromBytesPerSecond(100);
// The same holds at this many handshakes per stream, which take as much CPU time as the streams.
constexpr double kMinHandshakeFraction = 0.25;

// Openers send this many times the streams that fit, plus the margin per second, until
// kOverloadHoldTime after the last refusal.
constexpr double kOpenFactor = 1.3;
constexpr double kOpenMargin = 30;
// Above this lateness they send only the margin, since their retries follow the queue.
constexpr Duration kMaxOpenLateness = 200ms;
// A stream stands for at most this multiple of the streams that the open fraction explains.
constexpr double kMaxReportFactor = 2;
// Below this fraction each stream extends the hold time, whose end would repeat the overload.
constexpr double kMinFinalOpenFraction = 0.3;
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

Duration LoadShedder::GetAckDelay(Instant now) const {
  return load_.HasManyLinks() ? std::min(load_.GetLateness(now) / 2, kMaxAckDelay) : Duration();
}

Duration LoadShedder::GetMaxWait(Instant now) const {
  const bool has_queue = queue_start_time_ < now;
  // A demand far below the capacity causes no wait, so a stall of the host must not renew the hold.
  const bool has_demand = offered_rate_.GetRate(now).ToBytesPerSecond() >= stream_capacity_ / 2;
  if (has_demand && now - refusal_time_ < kOverloadHoldTime) {
    // Refusals empty the queue often, and it stands again only after two windows of LoadMonitor.
    return has_queue || GetOpenFraction(now) < 1 ? kMaxOverloadedWait : kMaxWait;
  }
  // Handshakes explain the queue, and it ends by itself once they have given way.
  if (handshake_rate_.GetRate(now) > offered_rate_.GetRate(now) * kMinHandshakeFraction) {
    return kMaxTransientWait;
  }
  const bool is_surge = recent_arrival_rate_.GetRate(arrival_time_) >
                        (usual_arrival_rate_.GetRate(arrival_time_) * kSurgeFactor) + kSurgeMargin;
  if (is_surge || now - queue_start_time_ > kMaxTransientDuration) {
    return kMaxWait;
  }
  return has_queue ? kMaxTransientWait : Duration::max();
}

bool LoadShedder::AdmitRequest(Instant now) {
  const Duration wait = load_.GetLatestDelay();
  arrival_time_ = std::max(arrival_time_, now - wait);
  recent_arrival_rate_.Add(arrival_time_, 1);
  usual_arrival_rate_.Add(arrival_time_, 1);
  queue_start_time_ = load_.GetDelay(now) < LoadMonitor::kMinLateness ? now : queue_start_time_;
  if (!load_.HasManyLinks() || wait <= GetMaxWait(now)) {
    return true;
  }
  RecordRefusal(now);
  load_.HandleRefusals(now);
  return false;
}

bool LoadShedder::AdmitHandshake(Instant now) {
  handshake_rate_.Add(now, 1);
  const bool is_admitted = !load_.HasManyLinks() || load_.GetLatestDelay() <= kMaxOverloadedWait ||
                           load_.GetDelay(now) < LoadMonitor::kMinLateness;
  if (!is_admitted) {
    load_.HandleRefusals(now);
  }
  return is_admitted;
}

void LoadShedder::RecordRefusal(Instant now) {
  refusal_time_ = now;
  stream_capacity_ = GetAdmittedStreamsPerSecond(now);
}

void LoadShedder::CountStream(Instant now, double offered_count, bool is_admitted) {
  // An opener reports refusals with its next stream, which may follow the overload by seconds.
  offered_rate_.Add(now, std::min(offered_count, kMaxReportFactor / GetOpenFraction(now)));
  admitted_rate_.Add(now, is_admitted ? 1 : 0);
  if (!is_admitted) {
    RecordRefusal(now);
  }
  if (GetOpenFraction(now) < kMinFinalOpenFraction) {
    refusal_time_ = std::max(refusal_time_, now - kOverloadHoldTime + kThrottleExtension);
  }
  // Bulk that resumed meanwhile would exceed kMaxOverloadedWait, and prolong the refusals.
  if (now - refusal_time_ < kOverloadHoldTime) {
    load_.HandleRefusals(now);
  }
}

double LoadShedder::GetOpenFraction(Instant now) const {
  if (now - refusal_time_ > kOverloadHoldTime) {
    return 1;
  }
  // Behind a long queue, the streams under way take all CPU time, with their retries.
  const bool has_long_queue =
      (load_.GetLatestDelay() > kMaxWait && load_.GetDelay(now) >= LoadMonitor::kMinLateness) ||
      load_.GetLateness(now) > kMaxOpenLateness;
  const double open_factor = has_long_queue ? 0 : kOpenFactor;
  // When the demand falls, the throttle lowers the admitted rate with it, which must not sustain
  // the throttle.
  const double capacity = std::max(stream_capacity_, GetAdmittedStreamsPerSecond(now));
  const double open_rate = (open_factor * capacity) + kOpenMargin;
  return open_rate / std::max(open_rate, offered_rate_.GetRate(now).ToBytesPerSecond());
}

}  // namespace vantage
