#include "transport/downlink_admission.h"

#include <algorithm>

#include "transport/open_throttle.h"
#include "transport/overload_thresholds.h"

namespace vantage {
namespace {

// The part of a full packet that is stream data.
constexpr double kPayloadFraction = 0.92;
// Packets of several peers arrive unevenly, however their streams are paced, so the mean delay must
// be this much lower for the same tail.
constexpr int kDelayWeight = 2;
// Under the limit, a flood of this length shows that it was far too high.
constexpr Duration kMaxFloodDelay = 100ms;

}  // namespace

void DownlinkAdmission::AddData(Instant now, const StreamGrowth& growth) {
  start_rate_.Add(now, static_cast<double>(growth.started_count));
  initial_data_rate_.Add(now, static_cast<double>(growth.initial_bytes));
  later_data_rate_.Add(now, static_cast<double>(growth.later_bytes));
}

bool DownlinkAdmission::AdmitOwnStream(Instant now) {
  AddOfferedStreams(now, now, 1);
  if (limiter_.IsDraining() || (limiter_.IsStarted() && !limiter_.TryReserve(now, 0, mean_rtt_))) {
    return false;
  }
  arrivals_.AddStreams(now, 1);
  limiter_.AddAdmittedStream();
  return true;
}

double DownlinkAdmission::AddPeerStream(Instant now, double open_count, double refusal_count) {
  const Instant open_time = now - monitor_.GetFloodDelay(now);
  arrivals_.AddStreams(open_time, open_count);
  AddOfferedStreams(now, open_time, open_count + refusal_count);
  limiter_.AddAdmittedStream();
  return limiter_.GetAdmissibleFraction();
}

void DownlinkAdmission::AddOfferedStreams(Instant now, Instant open_time, double offered_count) {
  // While a queue drains, peers report their refusals only with their probes.
  if (now - last_draining_time_ > OpenThrottle::kProbeInterval && !limiter_.IsOverloaded(now)) {
    limiter_.Stop();
  }
  limiter_.AddOfferedStreams(now, offered_count, {.carried_bytes = monitor_.GetReceivedBytes()});
  const std::optional<Bandwidth> flood_rate = monitor_.GetFloodRate(now);
  if (flood_rate &&
      (limiter_.IsStarted() ? limiter_.IsDraining() || monitor_.GetFloodDelay(now) > kMaxFloodDelay
                            : HasGrowingBacklog(now, open_time, *flood_rate))) {
    last_draining_time_ = now;
    limiter_.Start(now, *flood_rate);
  } else if (limiter_.IsStarted()) {
    limiter_.AdaptLimit(now, kDelayWeight * monitor_.GetMeanDelay(), mean_rtt_);
  }
}

bool DownlinkAdmission::HasGrowingBacklog(Instant now, Instant open_time,
                                          Bandwidth capacity) const {
  // Of at least one stream in kAveragingTime, and at least one byte.
  const double stream_size =
      std::max(1.0, initial_data_rate_.GetRate(now).GetBytesIn(kAveragingTime) /
                        std::max(1.0, start_rate_.GetRate(now).GetBytesIn(kAveragingTime)));
  const Bandwidth spare_rate =
      std::max((capacity * kPayloadFraction) - later_data_rate_.GetRate(now), Bandwidth());
  const double backlog_bytes =
      stream_size *
      arrivals_.ComputeGrowingBacklog(open_time, spare_rate.ToBytesPerSecond() / stream_size);
  return backlog_bytes >= kOverloadQueueBytes &&
         capacity.GetTransferTime(backlog_bytes) > kLongQueueWait;
}

}  // namespace vantage
