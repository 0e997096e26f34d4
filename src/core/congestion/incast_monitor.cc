#include "congestion/incast_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "congestion/rate_controller.h"
#include "wire/priority.h"

namespace vantage {
namespace {

// Longer than a window. After such a silence the queue is empty.
constexpr Duration kWindowTimeout = 250ms;
// Several windows, so that a rate is exact to a few percent.
constexpr Duration kMinRateDuration = 60ms;
// Further below the rate of packet trains, a queue is other programs'.
constexpr double kMinBusyLoad = 0.75;
// In an own queue, the lowest rates of many links' bulk can take the rest.
constexpr double kMinLoadBesideBulk = 0.4;
constexpr int kMinLinkCountBesideBulk = 8;
constexpr Duration kRelayedWindowDuration = 20ms;
// A node's limit applies to all its peers, so a relay's incast counts only if it delays this
// fraction of their bytes.
constexpr double kMinFullRelayFraction = 0.85;
// A relay serves its circuits in turn, which gives a longer tail than a FIFO with the same mean.
constexpr double kRelayDelayWeight = 1.6;
// Eight full packets.
constexpr double kDelayAveragingBytes = 11'000;
// What overflows a short buffer waits in its sender instead. So loss beyond any random loss counts
// as this much delay per unit of the loss rate, averaged over kOverflowPacketCount large packets.
constexpr Duration kDelayPerOverflowRate = 500ms;
constexpr int kOverflowPacketCount = 64;
// An incast starts the sender limit once it has outlasted a burst, and open streams take this
// fraction of it.
constexpr Duration kMaxUnlimitedDuration = 1s;
constexpr double kMinOpenStreamLoad = 0.25;
// A relay cannot tell which streams are open. Refusals end most incasts of new ones within this
// time.
constexpr Duration kMaxDrainDuration = 2s;
// The sender limit grows by a factor of e in this time while the downlink is idle. Twice the
// longest feedback delay keeps that loop stable.
constexpr Duration kLimitGrowthTime = 500ms;

// Refusals for a long mean delay stop the packets that would lower it, so silence does that too.
double GetSilenceWeight(Duration silence) {
  return std::min(1.0, ToSeconds(silence) / ToSeconds(100ms));
}

}  // namespace

void IncastMonitor::AddPacket(Instant now, Sender& sender, size_t size, Duration queue_delay,
                              std::optional<Bandwidth> bottleneck_bandwidth, bool follows_loss) {
  if (size >= kLargePacketSize) {
    const bool has_queued = queue_delay > 1ms;
    overflow_rate_ +=
        ((has_queued && follows_loss ? 1 : 0) - overflow_rate_) / kOverflowPacketCount;
    const bool is_short = has_queued && queue_delay < kLongQueueDelay;
    overflow_delay_ =
        Scale(kDelayPerOverflowRate, is_short ? std::max(0.0, overflow_rate_ - kMaxRandomLoss) : 0);
    queue_delay += overflow_delay_;
  }
  received_bytes_ += size;
  const auto byte_count = static_cast<double>(size);
  packet_weight_ = std::max(byte_count / kDelayAveragingBytes,
                            GetSilenceWeight(now - std::exchange(packet_time_, now)));
  mean_delay_ += Scale(queue_delay - mean_delay_, packet_weight_);
  window_.byte_count += byte_count;
  window_.min_delay = std::min(window_.min_delay, queue_delay);
  if (!is_busy_) {
    return;
  }
  period_.link_count +=
      std::exchange(sender.period_number, period_.number) != period_.number ? 1 : 0;
  if (size >= kLargePacketSize &&
      std::exchange(sender.data_period_number, period_.number) != period_.number) {
    ++period_.data_link_count;
  }
  period_.byte_count += byte_count;
  period_.peak_time +=
      bottleneck_bandwidth.value_or(Bandwidth::Unlimited()).GetTransferTime(byte_count);
}

void IncastMonitor::AddRelayedPacket(Instant now, NodeId peer, size_t size, Duration delay,
                                     bool is_relay_full) {
  mean_delay_ += Scale(delay, kRelayDelayWeight * packet_weight_);
  if (delay > kStandingDelay) {
    window_.delayed_bytes += static_cast<double>(size);
    window_.delay_sum += static_cast<double>(size) * ToSeconds(delay);
    window_.full_relay_bytes += is_relay_full ? static_cast<double>(size) : 0;
  }
  period_.has_several_relayed_peers |=
      std::exchange(period_.relayed_peer, peer).value_or(peer) != peer;
  // The downlink's own windows are long while one link fills it.
  if (now - window_end_time_ > kRelayedWindowDuration && window_.byte_count > 0) {
    FinishWindow(now, window_.min_delay, /*is_own_queue=*/false);
  }
}

void IncastMonitor::FinishWindow(Instant now, Duration common_delay, bool is_own_queue) {
  if (now - window_end_time_ < kRelayedWindowDuration / 2) {
    return;
  }
  const Window window = std::exchange(window_, {});
  common_delay += window.byte_count > 0 ? overflow_delay_ : Duration();
  const Duration last_hop_delay = common_delay;
  if (window.delayed_bytes > window.byte_count / 2) {
    // A window can end between AddPacket() and AddRelayedPacket() of the same packet.
    common_delay += Scale(1s, window.delay_sum / std::max(window.byte_count, window.delayed_bytes));
  }
  const bool was_busy = is_busy_ && now - window_end_time_ < kWindowTimeout;
  is_busy_ = common_delay > kStandingDelay;
  // As in RCP, the divisor converges on the number of senders that the limit binds.
  const double spare_seconds = ToSeconds(now - std::exchange(window_end_time_, now)) -
                               ToSeconds(downlink_limit_.GetTransferTime(window.byte_count));
  if (sender_divisor_ > 1) {
    sender_divisor_ =
        downlink_limit_ < Bandwidth::Unlimited()
            ? std::min(sender_divisor_ * std::exp(-spare_seconds / ToSeconds(kLimitGrowthTime)),
                       downlink_limit_ / RateController::kMinRate)
            : 0;
  }
  if (!was_busy || !is_busy_) {
    period_ = {.number = period_.number + 1, .start_time = now};
  }
  const Duration duration = now - period_.start_time;
  const Duration busy_time = Scale(duration, kMinBusyLoad);
  // A link that fills a hop of its own is busy all the time. Links that share one take turns.
  period_.has_full_relay |= window.full_relay_bytes > window.byte_count * kMinFullRelayFraction;
  // A relay's incast does not explain a delay behind it, such as a longer path.
  const bool is_relay_full = period_.has_full_relay && common_delay > 2 * last_hop_delay;
  const bool is_last_hop_full = period_.peak_time > busy_time;
  // After a drop in capacity, senders must stop resending and opening streams before their own
  // packets fill a queue that holds mostly the earlier bulk.
  const bool is_beside_bulk =
      is_own_queue && !is_last_hop_full && period_.link_count >= kMinLinkCountBesideBulk &&
      (period_.peak_time > Scale(duration, kMinLoadBesideBulk) || common_delay > kRateDropDelay);
  const bool is_incast = is_beside_bulk ||
                         (is_last_hop_full && period_.peak_time < period_.link_count * busy_time) ||
                         (period_.has_several_relayed_peers && (is_last_hop_full || is_relay_full));
  incast_delay_ = is_incast ? common_delay : Duration();
  // A relay slows down behind the queue, and then leaves the downlink idle for a moment.
  const Duration service_time =
      is_beside_bulk || (period_.has_several_relayed_peers && is_last_hop_full)
          ? std::min(duration, period_.peak_time)
          : duration;
  incast_rate_ = is_incast && duration >= kMinRateDuration
                     ? std::optional(Bandwidth::FromBytes(period_.byte_count, service_time))
                     : std::nullopt;
  if (incast_rate_ && is_last_hop_full && duration > kMaxUnlimitedDuration &&
      sender_divisor_ <= 1 &&
      open_stream_rate_.GetRate(now) +
              (duration > kMaxDrainDuration ? forwarded_rate_.GetRate(now) : Bandwidth()) >
          *incast_rate_ * kMinOpenStreamLoad) {
    sender_divisor_ = period_.data_link_count;
  }
}

Bandwidth IncastMonitor::GetSenderLimit() const {
  return sender_divisor_ > 1 && downlink_limit_ < Bandwidth::Unlimited()
             ? downlink_limit_ / sender_divisor_
             : Bandwidth::Unlimited();
}

Duration IncastMonitor::GetMeanDelay(Instant now) const {
  return Scale(mean_delay_, 1 - GetSilenceWeight(now - packet_time_));
}

Duration IncastMonitor::GetIncastDelay(Instant now) const {
  return now - window_end_time_ < kWindowTimeout ? incast_delay_ : Duration();
}

std::optional<Bandwidth> IncastMonitor::GetIncastRate(Instant now) const {
  return now - window_end_time_ < kWindowTimeout ? incast_rate_ : std::nullopt;
}

}  // namespace vantage
