#include "congestion/delay_estimator.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

// A minimum over this time usually includes a packet that met no queue.
constexpr Duration kEpochDuration = 500ms;
// Twice the tolerance of one clock, with a margin.
constexpr double kMaxDrift = 300e-6;
// A larger rise of the minimum delay is queueing, not drift.
constexpr Duration kMaxDriftExcess = 3ms;
constexpr Duration kAmbiguousExcess = 1ms;

// Packets sent closer together queue behind each other's jitter and so hide it.
constexpr Duration kJitterSampleGap = 8ms;
constexpr Duration kMaxJitter = 60ms;
// Of pacing batches that vary by less, some always show the base delay. The hosts' late wake-ups
// usually stay below it.
constexpr Duration kHarmlessSpread = 600us;
// Makes the estimate reach the full spread at about 5 ms.
constexpr double kSpreadGain = 1.15;

// A plateau spans a drain, which empties a real queue, and has no more than random loss.
constexpr int kPlateauEpochCount = 3;
constexpr double kPlateauPacketCount = 60;
constexpr double kMaxPlateauGapRate = 0.07;

// With batches this far apart, all of a sample window exceed 63% of an independent jitter about
// once in 20,000 windows.
constexpr Duration kHidingGap = 2500us;
constexpr Duration kMinGap = 300us;
constexpr Duration kMaxGap = 100ms;
constexpr int kMeanGapCount = 16;
constexpr int kReorderingMemoryCount = 500;

// A buffer overflows if packets queue beyond the jitter, and more of them follow a lost one than
// random loss explains.
struct GapThreshold {
  double count;
  double rate;
};
constexpr GapThreshold kNewOverflow{6, 0.17};
constexpr GapThreshold kContinuedOverflow{3, kMaxPlateauGapRate};
constexpr int kMinQueuedSampleCount = kJitterSampleCount / 3;
// The allowance returns over this time, which lets admission drain the queue.
constexpr Duration kOverflowMemory = 2s;

constexpr int kJitterRiseDivisor = 40;
// Uniform jitter has a spread of four times its roughness, which 12 samples show within a factor
// of two.
constexpr double kSpreadPerRoughness = 8;

// Returns the median distance of a delay from the mean of its neighbours. A queue changes smoothly
// or in rare steps, and adds little to it.
Duration ComputeRoughness(const std::array<Duration, kJitterSampleCount>& delays) {
  std::array<Duration, kJitterSampleCount - 2> distances{};
  for (size_t index = 0; index < distances.size(); ++index) {
    distances[index] =
        std::chrono::abs(delays[index + 1] - ((delays[index] + delays[index + 2]) / 2));
  }
  std::ranges::sort(distances);
  return distances[distances.size() / 2];
}

}  // namespace

void DelayEstimator::Spread::Add(Duration value) {
  min = std::min(min, value);
  second_max = std::clamp(value, second_max, max);
  max = std::max(max, value);
  ++count;
}

Duration DelayEstimator::AddSample(Instant now, Direction direction, const DelaySample& sample,
                                   bool is_consecutive, bool follows_loss) {
  State& state = states_[static_cast<size_t>(direction)];
  State& opposite = states_[1 - static_cast<size_t>(direction)];
  const auto size = static_cast<double>(sample.size);

  const Duration serialization = EstimateSerialization(state, size);
  state.bandwidth.AddPacket(sample, is_consecutive, state.jitter,
                            sample.delay - state.base - serialization - state.jitter);
  AddJitterSample(now, state, sample, sample.delay - serialization, follows_loss);
  UpdateAllowance(now, state, sample);
  state.latest_delay = sample.delay;
  state.latest_send_time = sample.send_time;

  if (now - state.epoch_start >= kEpochDuration) {
    FinishEpoch(now, state, opposite);
  }
  state.epoch_min = std::min(state.epoch_min, sample.delay);
  state.epoch_bytes += size;
  ++state.epoch_packet_count;
  state.epoch_gap_count += follows_loss ? 1 : 0;
  // A direction that carries only full packets must still show a falling base at once.
  if (const std::optional<Bandwidth> max_rate = state.bandwidth.GetBandwidth().max) {
    state.base = std::min(state.base, sample.delay - max_rate->GetTransferTime(size * 0.9));
  }
  UpdateBases(now, state, opposite, sample.delay);

  state.bandwidth.AddExcessDelay(sample.size, sample.delay - state.base);
  state.latest_excess = sample.delay - state.base - serialization;
  return std::max(Duration::zero(), state.latest_excess - state.allowance);
}

UnfilteredQueueDelay DelayEstimator::GetLatestUnfilteredQueueDelay(Direction direction) const {
  const State& state = GetState(direction);
  return {state.latest_excess, state.has_jitter ? std::optional(state.allowance) : std::nullopt};
}

Duration DelayEstimator::EstimateSerialization(const State& state, double size) {
  return state.bandwidth.GetBandwidth().mean.value_or(Bandwidth::Unlimited()).GetTransferTime(size);
}

void DelayEstimator::AddJitterSample(Instant now, State& state, const DelaySample& sample,
                                     Duration delay, bool follows_loss) {
  JitterWindow& window = state.jitter_window;
  const Duration gap = sample.send_time - state.latest_send_time;
  if (gap > kEpochDuration) {
    window = {};  // Clock drift would count as jitter.
  }
  ++window.packet_count;
  window.gap_count += follows_loss ? 1 : 0;
  if (gap < kJitterSampleGap) {
    return;
  }
  window.values[static_cast<size_t>(window.samples.count)] = delay;
  window.samples.Add(delay);
  if (window.samples.count < kJitterSampleCount) {
    return;
  }
  if (ShowsOverflow(now, state)) {
    state.overflow_time = now;
  } else {
    UpdateJitter(state);
  }
  window = {};
}

bool DelayEstimator::ShowsOverflow(Instant now, const State& state) {
  const JitterWindow& window = state.jitter_window;
  const GapThreshold& threshold =
      now < state.overflow_time + kOverflowMemory ? kContinuedOverflow : kNewOverflow;
  const auto has_queued = [&](Duration delay) {
    return delay - state.base > state.jitter + kAmbiguousExcess;
  };
  return state.has_jitter && window.gap_count >= threshold.count &&
         window.gap_count > window.packet_count * threshold.rate &&
         std::ranges::count_if(window.values, has_queued) >= kMinQueuedSampleCount;
}

// Load only adds to the spread, so the estimate falls quickly and rises slowly.
void DelayEstimator::UpdateJitter(State& state) {
  const auto compute_allowance = [](Duration raw_spread) {
    return std::clamp(Scale(raw_spread - kHarmlessSpread, kSpreadGain), Duration::zero(),
                      std::min(raw_spread, kMaxJitter));
  };
  // Jitter keeps packets in order, so beside other links' traffic every sample is near its maximum.
  // A narrow spread therefore lowers the estimate only if it is near the base as well.
  const Spread& samples = state.jitter_window.samples;
  // The highest sample may be a stalled host's. Under jitter the second is about a tenth lower.
  const Duration top = samples.second_max + ((samples.second_max - samples.min) / 10);
  const Duration own_spread = compute_allowance(std::min(
      top - samples.min, Scale(ComputeRoughness(state.jitter_window.values), kSpreadPerRoughness)));
  const Duration height = compute_allowance(top - std::min(state.base, samples.min));
  const Duration spread = std::clamp(state.jitter, own_spread, height);
  if (!state.has_jitter) {
    state.jitter = spread;
  } else if (spread < state.jitter / 2) {
    state.jitter = (state.jitter + (3 * spread)) / 4;
  } else {
    state.jitter += (std::min(spread, (2 * state.jitter) + kHarmlessSpread) - state.jitter) /
                    kJitterRiseDivisor;
  }
  state.has_jitter = true;
}

// Jitter that keeps packets in order delays all of a fast stream by nearly its maximum. Jitter that
// reorders them spares some, so a queue shows in their minimum long before it exceeds the jitter.
void DelayEstimator::UpdateAllowance(Instant now, State& state, const DelaySample& sample) {
  const Duration gap = sample.send_time - state.latest_send_time;
  const Duration fall = state.latest_delay - sample.delay;
  const bool is_reordered = gap >= Duration() ? fall > gap : fall <= gap;
  if (is_reordered) {
    state.reordering_jitter =
        std::max(state.reordering_jitter, std::min(state.jitter, std::chrono::abs(fall)));
  }
  if (gap != Duration()) {
    state.mean_gap += (std::clamp(gap, -kMaxGap, kMaxGap) - state.mean_gap) / kMeanGapCount;
    state.reordering_jitter -= state.reordering_jitter / kReorderingMemoryCount;
  }
  state.allowance = state.jitter;
  if (state.reordering_jitter > kHarmlessSpread / 2) {
    const double visible_fraction =
        std::exp(-ToSeconds(std::max(state.mean_gap, kMinGap)) / ToSeconds(kHidingGap));
    state.allowance -= Scale(std::min(state.jitter, state.reordering_jitter), visible_fraction);
  }
  // The allowance would hide most of a short buffer's queue, although overflow proves that queue.
  if (now < state.overflow_time + kOverflowMemory) {
    state.allowance =
        Scale(state.allowance, ToSeconds(now - state.overflow_time) / ToSeconds(kOverflowMemory));
  }
}

void DelayEstimator::UpdateBases(Instant now, State& state, State& opposite, Duration delay) {
  state.base = std::min(state.base, delay);
  if (now - opposite.epoch_start < 2 * kEpochDuration) {
    base_rtt_ = std::min(base_rtt_.value_or(kUnknown),
                         std::max(Duration::zero(), delay + opposite.epoch_min));
  }
  if (base_rtt_) {
    opposite.base = *base_rtt_ - state.base;
  }
}

void DelayEstimator::FinishEpoch(Instant now, State& state, State& opposite) {
  const bool is_loaded = state.epoch_bytes > state.epoch_packet_count * kFullPacketSize / 2;
  if (state.epoch_min != kUnknown && base_rtt_) {
    // A standing queue in one direction hides drift, which then looks like a queue in the other.
    // A loaded direction empties regularly, so a small lasting excess is more likely the lighter
    // one's; a larger excess of the lighter one is drift that the loaded one hides.
    const Duration excess = state.epoch_min - state.base;
    const Duration opposite_excess = opposite.previous_epoch_min - opposite.base;
    Duration drift{};
    if (!is_loaded && opposite.was_loaded) {
      drift = excess < kMaxDriftExcess + state.jitter ? excess - kAmbiguousExcess : Duration();
    } else if (is_loaded && !opposite.was_loaded && excess < kAmbiguousExcess) {
      drift = std::min(excess - EstimateSerialization(state, kFullPacketSize),
                       kAmbiguousExcess - opposite_excess);
    }
    state.base += std::clamp(drift, Duration(), Scale(now - state.epoch_start, kMaxDrift));
    DetectRouteChange(state, opposite, is_loaded);
  }
  state.was_loaded = is_loaded;
  state.epoch_packet_count = 0;
  state.epoch_gap_count = 0;
  state.previous_epoch_min = state.epoch_min;
  state.epoch_start = now;
  state.epoch_min = kUnknown;
  state.epoch_bytes = 0;
}

// A delay that stays constant is propagation, not a queue, if it is above any controller's target
// or did not respond when the sender slowed down. A full buffer is constant too, but overflows.
void DelayEstimator::DetectRouteChange(State& state, State& opposite, bool is_loaded) {
  Plateau& plateau = state.plateau;
  plateau.minima.Add(state.epoch_min);
  // Sparse epochs of a light direction are further apart, so drift separates their minima more.
  if (plateau.minima.GetSize() > state.jitter + (is_loaded ? 400us : 2500us)) {
    plateau = {};
    plateau.minima.Add(state.epoch_min);
  }
  plateau.max_bytes = std::max(plateau.max_bytes, state.epoch_bytes);
  plateau.packet_count += state.epoch_packet_count;
  plateau.gap_count += state.epoch_gap_count;
  if (plateau.minima.count < kPlateauEpochCount || plateau.packet_count < kPlateauPacketCount ||
      plateau.gap_count > plateau.packet_count * kMaxPlateauGapRate) {
    return;
  }
  const Duration excess = plateau.minima.min - state.base -
                          EstimateSerialization(state, is_loaded ? kFullPacketSize : 0);
  // A link that filled most of its narrowest hop empties the queue by slowing down a little.
  const bool was_dominant =
      EstimateSerialization(state, plateau.max_bytes) > kEpochDuration * 3 / 5;
  const bool has_backed_off =
      is_loaded && state.epoch_bytes < plateau.max_bytes * (was_dominant ? 0.92 : 0.5);
  if (excess - state.jitter < (has_backed_off ? (was_dominant ? 600us : 1500us) : 7ms)) {
    return;
  }
  state.base += excess;
  plateau = {};
  // A new route usually lengthens both directions alike.
  const Duration opposite_excess =
      opposite.was_loaded ? Duration() : opposite.previous_epoch_min - opposite.base;
  const Duration opposite_rise = std::clamp(opposite_excess, Duration(), excess);
  opposite.base += opposite_rise;
  base_rtt_ = base_rtt_.value_or(Duration::zero()) + excess + opposite_rise;
}

}  // namespace vantage
