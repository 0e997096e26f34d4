#include "congestion/startup_search.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

using Context = StartupSearch::Context;

// Startup multiplies the rate by e in this time, within these steps per probe.
constexpr Duration kStartupGrowthTime = 100ms;
constexpr double kMinStep = 0.5;
constexpr double kMaxStep = 3;
constexpr double kMinProbeGain = 0.25;
// The part of the measured spare capacity that is taken. Others may be measuring the same.
constexpr double kProbeAdoption = 0.8;
// Timing noise makes a probe overstate the spare capacity by up to this fraction of the rate.
constexpr double kProbeError = 0.08;
// A probe that finds nothing is repeated if it ran out of data, or far below the bottleneck
// bandwidth, where noise is the more likely cause.
constexpr int kProbeAttemptCount = 3;
// The largest step where jitter hides the bottleneck bandwidth.
constexpr double kBlindStep = 0.3;

// Faster trains more likely show a shaper's line rate than a path's capacity.
constexpr Bandwidth kMinLineRate = Bandwidth::FromMbps(400);
// Jitter that makes trains this uncertain would hide a line rate.
constexpr double kMaxUncertaintyRatio = 10;
constexpr double kMinFullLoad = 0.5;
constexpr double kMaxFullLoad = 1.09;
// A burst lasts this long, so on a plain link the first that is too fast queues for less.
constexpr Duration kBurstDuration = 6ms;
constexpr Bandwidth kMaxBurstRate = Bandwidth::FromMbps(500);
constexpr double kMinBurstGain = 2;
// Bursts grow from the size of a reply until each holds all that the rate allows in a loop delay.
constexpr double kMinBurstSize = 16'000;
constexpr double kBurstGrowth = 3;
// The queue behind a deep bucket grows with the step, which adds this many bytes per loop delay.
constexpr double kBurstIncrement = 48'000;
// A short round trip needs no larger steps than these to fill a link in a second.
constexpr double kBurstGrowthPerSecond = 5;
constexpr double kMinBurstStep = 0.33;
constexpr double kMaxBurstStep = 0.7;
// A step starts from at most this multiple of the rate that the link has used.
constexpr double kMaxUnusedRatio = 1.25;

// `follows_burst`: trains slow down just before a bucket runs empty.
bool NeedsBurst(const Context& context, bool follows_burst) {
  const BottleneckBandwidth& bandwidth = context.path.bandwidth;
  const Bandwidth max_rate = std::max(bandwidth.upper_bound, bandwidth.median);
  const bool is_unmeasured =
      bandwidth.upper_bound > bandwidth.mean.value_or(Bandwidth()) * kMaxUncertaintyRatio;
  // Noisy trains also restart a link that is at its capacity, where the pauses would idle the path.
  const Bandwidth capacity = context.controller.GetCapacity();
  const double load = context.controller.GetRate() / capacity;
  if (!follows_burst && capacity != RateController::kInitialRate && load > kMinFullLoad &&
      load < kMaxFullLoad && bandwidth.mean < kMinLineRate) {
    return false;
  }
  return context.controller.GetMaxCapacity() == Bandwidth::Unlimited() &&
         context.receiver_limit == Bandwidth::Unlimited() && !context.path.buffer_depth &&
         (follows_burst || is_unmeasured || max_rate > kMinLineRate) &&
         context.controller.GetRate() * kMinBurstGain <
             std::max(max_rate, follows_burst ? kMaxBurstRate : Bandwidth());
}

// Returns the path with a bucket's fill rate as its bandwidth. The receiver's limit is more recent.
PathProperties GetProbedPath(const Context& context) {
  PathProperties path = context.path;
  const Bandwidth limit = context.controller.GetMaxCapacity();
  if (limit < Bandwidth::Unlimited() && context.receiver_limit == Bandwidth::Unlimited()) {
    path.bandwidth.mean = std::min(limit, path.bandwidth.mean.value_or(limit));
    path.bandwidth.upper_bound = std::min(limit, path.bandwidth.upper_bound);
  }
  return path;
}

}  // namespace

double StartupSearch::ComputeBurstSize(const Context& context) const {
  const Bandwidth rate = context.controller.GetRate();
  return std::max({kMinBurstSize, rate.GetBytesIn(kBurstDuration),
                   std::min(kBurstGrowth * passed_bytes_, rate.GetBytesIn(context.loop_delay))});
}

void StartupSearch::StartProbe(Instant now, const Context& context, Duration timer_lateness) {
  const Bandwidth rate = context.controller.GetRate();
  if (NeedsBurst(context, passed_bytes_ > 0)) {
    const double size = ComputeBurstSize(context);
    const Bandwidth burst_rate =
        std::min(Bandwidth::FromBytes(size, kBurstDuration), kMaxBurstRate);
    probe_.StartBurst(now, rate, std::max(rate * kMinBurstGain, burst_rate), size, timer_lateness);
    return;
  }
  const PathProperties path = GetProbedPath(context);
  const double max_step =
      std::clamp(std::expm1(ToSeconds(context.loop_delay) / ToSeconds(kStartupGrowthTime)),
                 kMinStep, kMaxStep);
  // Sending far above the narrowest link adds nothing to the measurement.
  const Bandwidth useful_rate = std::min(context.receiver_limit, path.bandwidth.upper_bound) * 1.3;
  const Bandwidth probe_rate =
      std::max(rate * (1 + kMinProbeGain),
               std::min(useful_rate, rate * (1 + kProbeError + (max_step / kProbeAdoption))));
  probe_.Start(now, rate, probe_rate, path, timer_lateness);
}

bool StartupSearch::HandleResult(const Context& context,
                                 const BandwidthProbe::Measurement& measurement) {
  if (probe_.IsBurst()) {
    HandleBurstResult(context, measurement);
    return false;
  }
  RateController& controller = context.controller;
  const Bandwidth rate = controller.GetRate();
  const double step = kProbeAdoption * ((measurement.available_rate / rate) - 1 - kProbeError);
  // Jitter makes short trains understate the bottleneck bandwidth.
  const BottleneckBandwidth bandwidth = GetProbedPath(context).bandwidth;
  Bandwidth limit =
      std::min(std::max(rate * (1 + kBlindStep), bandwidth.mean.value_or(Bandwidth::Unlimited())),
               bandwidth.upper_bound) *
      (1 - kStartupMargin);
  // A token bucket passes every probe. Only the receiver knows of room in it.
  if (controller.HasTokenBucket() && context.receiver_limit == Bandwidth::Unlimited()) {
    limit = std::min(limit, controller.GetCapacity() * (1 - kBucketHeadroom));
  }
  controller.RaiseRate(std::min(rate * (1 + step), limit));
  const bool has_found_room = controller.GetRate() > rate * (1 + kProbeError);
  const bool is_inconclusive =
      (measurement.is_lower_bound && rate * (1 + kProbeError) < limit) || context.is_ramping_up;
  const bool is_finished =
      !has_found_room && (!is_inconclusive || ++failed_probe_count_ >= kProbeAttemptCount);
  if (has_found_room || is_finished) {
    failed_probe_count_ = 0;
  }
  return is_finished;
}

void StartupSearch::HandleBurstResult(const Context& context,
                                      const BandwidthProbe::Measurement& measurement) {
  RateController& controller = context.controller;
  const Bandwidth rate = controller.GetRate();
  const double loop_bytes = rate.GetBytesIn(context.loop_delay);
  const double max_step = std::clamp(
      std::min(kBurstIncrement / loop_bytes, ToSeconds(context.loop_delay) * kBurstGrowthPerSecond),
      kMinBurstStep, kMaxBurstStep);
  const double burst_size = ComputeBurstSize(context);
  if (!measurement.is_lower_bound) {
    const Bandwidth service_rate = measurement.available_rate;
    if (service_rate > Bandwidth() && measurement.passed_bytes > 0) {
      // The earlier steps above the fill rate have spent tokens too. This is about their sum.
      const double excess = 1 - (service_rate / std::max(service_rate, measurement.mean_rate));
      const double spent_bytes =
          measurement.mean_rate.GetBytesIn(context.loop_delay) * excess * excess / max_step;
      controller.HandleQueuedBurst(service_rate, measurement.passed_bytes + spent_bytes);
    }
  } else if (measurement.passed_bytes > burst_size / (kBurstGrowth + 1)) {
    const Bandwidth tested_rate =
        passed_bytes_ == 0 ? rate : std::min(rate, measurement.mean_rate * kMaxUnusedRatio);
    controller.RaiseRate(tested_rate * (1 + std::min(burst_size / loop_bytes, max_step)));
  }
  passed_bytes_ = measurement.passed_bytes;
}

}  // namespace vantage
