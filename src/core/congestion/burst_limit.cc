#include "congestion/burst_limit.h"

#include <algorithm>
#include <utility>

#include "base/token_bucket.h"
#include "wire/priority.h"

namespace vantage {
namespace {

// The packets of a 10 KB reply. A longer flight is judged in parts of this length.
constexpr int kFlightLength = 8;
constexpr int kMinFlightLength = 4;
// A flight ends with a gap in which this many packets could have left.
constexpr int kFlightGapPacketCount = 3;
// Repair packets usually make up for fewer losses.
constexpr int kMinLostCount = 3;
// Pacing delays every flight. To avoid an occasional retransmission, it may take this part of the
// round trip.
constexpr double kMaxPacingFraction = 0.3;
// Below and well above the supported link rates.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(2);
constexpr Bandwidth kMaxRate = Bandwidth::FromMbps(400);

// The first overflow may come from the start of a transfer, so the limit is tested again soon. Each
// further episode slows the tests, until they overflow well under 1% of the flights.
constexpr double kMaxGrowth = 0.1;
constexpr double kMinGrowth = 0.003;
constexpr double kGrowthReduction = 4;
constexpr double kMinBucketRatio = 1.5;
constexpr Duration kEpisodeGap = 1s;
constexpr Duration kOverflowMemory = 20s;

}  // namespace

void BurstLimit::AddFeedback(const PacketFeedback& feedback, const PathProperties& measured_path,
                             Bandwidth downlink_capacity) {
  if (!feedback.mark.is_interactive || feedback.sample.size < kLargePacketSize) {
    return;
  }
  PathProperties path = measured_path;
  if (path.bandwidth.mean > downlink_capacity) {
    path.bandwidth.mean = downlink_capacity;
  }
  const Instant time = feedback.sample.send_time;
  const Bandwidth pacing_rate = std::min(rate_, path.bandwidth.mean.value_or(rate_));
  if (time - flight_.last_send_time >
      pacing_rate.GetTransferTime(kFlightGapPacketCount * kFullPacketSize) + kPacingTick) {
    FinishFlight(path);
  }
  flight_.first_send_time = flight_.packet_count == 0 ? time : flight_.first_send_time;
  flight_.last_send_time = time;
  flight_.lost_count += feedback.is_lost ? 1 : 0;
  if (++flight_.packet_count == kFlightLength) {
    FinishFlight(path);
  }
}

// Bursty random loss also takes several packets of a flight, but rarely half of two in a row. The
// loss of a whole flight is an outage.
void BurstLimit::FinishFlight(const PathProperties& path) {
  const Flight flight = std::exchange(flight_, {});
  if (flight.packet_count < kMinFlightLength || flight.lost_count == flight.packet_count) {
    return;
  }
  const bool is_mostly_lost = 2 * flight.lost_count >= flight.packet_count;
  if (std::exchange(was_mostly_lost_, is_mostly_lost) && is_mostly_lost) {
    HandleOverflow(flight, kMinRate, path);
  } else if (flight.lost_count < kMinLostCount) {
    rate_ = rate_ < kMaxRate ? rate_ * (1 + growth_) : Bandwidth::Unlimited();
  } else if (path.buffer_depth) {
    const Bandwidth affordable_rate = Bandwidth::FromBytes(
        kFlightLength * kFullPacketSize, Scale(path.base_rtt + kPacingTick, kMaxPacingFraction));
    HandleOverflow(flight, std::min(affordable_rate, path.bandwidth.mean.value_or(kMinRate)), path);
  } else if (path.bandwidth.mean) {
    // Until the buffer is known to be shallow, a flight only stops overtaking its narrowest hop.
    HandleOverflow(flight, *path.bandwidth.mean, path);
  }
}

// What arrived was served while the flight left, or waited in the buffer.
void BurstLimit::HandleOverflow(const Flight& flight, Bandwidth min_rate,
                                const PathProperties& path) {
  const Bandwidth delivered_rate =
      Bandwidth::FromBytes((flight.packet_count - flight.lost_count) * kFullPacketSize,
                           flight.last_send_time - flight.first_send_time + kMinBufferDepth);
  const Bandwidth rate = std::max(min_rate, delivered_rate);
  if (rate > rate_ * kMinBucketRatio) {
    return;  // The flight was far slower than such a loss calls for, so that was random.
  }
  const Duration gap = flight.last_send_time - std::exchange(overflow_time_, flight.last_send_time);
  // Two bursts of random loss in a row can cause a first cut far below the bottleneck bandwidth.
  const Bandwidth half_bandwidth = path.bandwidth.mean.value_or(Bandwidth()) / 2;
  if ((rate_ == Bandwidth::Unlimited() && gap > kOverflowMemory) ||
      (rate < half_bandwidth && rate_ > half_bandwidth)) {
    growth_ = kMaxGrowth;
  } else if (gap > kEpisodeGap) {
    growth_ = std::max(kMinGrowth, growth_ / kGrowthReduction);
  }
  rate_ = std::min(rate_, rate);
}

}  // namespace vantage
