#include "link/throttle_detector.h"

#include <algorithm>
#include <utility>

#include "wire/link_packet.h"

namespace vantage {
namespace {

constexpr Duration kWindowDuration = 400ms;
// A window is loaded if it has this many datagrams, of this size, in one direction.
constexpr size_t kMinBulkCount = 4;
constexpr size_t kMinBulkSize = 800;
// A lossy window. Random loss stays far below it.
constexpr size_t kMinLostCount = 10;
constexpr double kMinLossRate = 0.1;
// The first loss rate starts a trial at any rate, which retransmissions and failovers keep
// unsteady. At the second, UDP is as good as blocked, however the last trial ended.
constexpr double kSevereLossRate = 0.2;
constexpr double kBlockingLossRate = 0.4;
constexpr int kMinSevereWindowCount = 3;
// Late reports can make the rate of those windows read as zero.
constexpr Bandwidth kMinPolicedRate = Bandwidth::FromMbps(0.5);
constexpr Duration kSuspicionDuration = 5s;
// The first window holds the policer's burst.
constexpr int kMinBulkWindowCount = 3;
// Between two windows. A sender that starts, or recovers from an outage, changes its rate faster.
constexpr double kMaxSteadyRatio = 1.25;
// After a return to UDP, packets that it has overtaken are reported as lost.
constexpr Duration kSettlingTime = 1500ms;
constexpr double kMinBandwidthRatio = 3;
constexpr double kMinGain = 2;
// Of a trial, from its first datagram on TCP, and at most from its start.
constexpr Duration kTrialDuration = 3s;
constexpr Duration kMaxTrialDuration = 8s;
constexpr Duration kTcpIdleTimeout = 10s;
constexpr Duration kMinUdpRetryInterval = 30s;
constexpr Duration kMaxUdpRetryInterval = 4min;
// Nothing else would show that a policer has been lifted.
constexpr Duration kMaxLoadedTcpDuration = 30min;
constexpr Duration kMinTrialBackoff = 1min;
constexpr Duration kMaxTrialBackoff = 4h;

}  // namespace

void ThrottleDetector::AddDatagram(Instant now, ByteView datagram, bool is_outbound, bool is_tcp) {
  if (now - window_start_ >= kWindowDuration) {
    FinishWindow(now);
  }
  Flow& flow = is_outbound ? outbound_ : inbound_;
  flow.byte_count += datagram.size();
  flow.interactive_byte_count += IsBulkPacket(datagram) ? 0 : datagram.size();
  ++flow.datagram_count;
  flow.large_count += datagram.size() >= kMinBulkSize ? 1 : 0;
  has_tcp_ = has_tcp_ || is_tcp;
  last_tcp_time_ = is_tcp ? now : last_tcp_time_;
}

void ThrottleDetector::AddLosses(size_t count, Bandwidth bandwidth) {
  lost_count_ += count;
  bandwidth_ = bandwidth;
}

void ThrottleDetector::FinishWindow(Instant now) {
  const bool is_upload = outbound_.byte_count > inbound_.byte_count;
  const Flow flow = is_upload ? outbound_ : inbound_;
  const auto lost_count = static_cast<double>(std::exchange(lost_count_, 0));
  const double sent_count = static_cast<double>(flow.datagram_count) + (is_upload ? 0 : lost_count);
  const double loss_rate = std::min(1.0, lost_count / std::max(sent_count, 1.0));
  const bool has_bulk = flow.large_count >= kMinBulkCount;
  const double delivered_bytes =
      has_bulk ? static_cast<double>(flow.byte_count) * (is_upload ? 1 - loss_rate : 1) : 0;
  const Duration duration = now - std::exchange(window_start_, now);
  const Bandwidth rate = Bandwidth::FromBytes(delivered_bytes, duration);
  if (tcp_start_time_) {
    JudgeTcp(now, has_tcp_ ? rate : Bandwidth(),
             Bandwidth::FromBytes(static_cast<double>(flow.interactive_byte_count), duration));
  } else {
    const bool has_loss = lost_count >= kMinLostCount && now >= last_tcp_time_ + kSettlingTime;
    JudgeUdp(now, has_tcp_ ? Bandwidth() : rate, has_loss ? loss_rate : 0);
  }
  inbound_ = outbound_ = {};
  has_tcp_ = false;
}

void ThrottleDetector::JudgeUdp(Instant now, Bandwidth rate, double loss_rate) {
  // The losses of an outage are reported together, in one window.
  const bool is_lossy = loss_rate >= kMinLossRate;
  const bool is_loss_lasting = std::exchange(was_lossy_, is_lossy) && is_lossy;
  if (is_loss_lasting) {
    suspicion_end_ = now + kSuspicionDuration;
    extreme_loss_end_ = loss_rate >= kBlockingLossRate ? suspicion_end_ : extreme_loss_end_;
  }
  const Bandwidth previous_rate = std::exchange(previous_rate_, rate);
  const bool is_steady =
      std::max(rate, previous_rate) < std::min(rate, previous_rate) * kMaxSteadyRatio;
  bulk_window_count_ = rate > Bandwidth() ? bulk_window_count_ + 1 : 0;
  const bool is_severe =
      loss_rate >= (now < next_trial_time_ ? kBlockingLossRate : kSevereLossRate);
  severe_window_count_ = is_severe ? severe_window_count_ + 1 : 0;
  severe_rate_sum_ = rate + (severe_window_count_ > 1 ? severe_rate_sum_ : Bandwidth());
  const bool is_confirmed =
      now < extreme_loss_end_ || (is_loss_lasting && (is_steady || policed_rate_));
  if (severe_window_count_ == kMinSevereWindowCount) {
    StartTrial(now, std::max(kMinPolicedRate, severe_rate_sum_ / kMinSevereWindowCount),
               is_confirmed);
    return;
  }
  if (bulk_window_count_ < kMinBulkWindowCount || now < next_trial_time_) {
    return;
  }
  if (policed_rate_ && rate > *policed_rate_ * kMinGain && !is_lossy) {
    policed_rate_.reset();
    udp_retry_interval_ = {};
  }
  // A sender that has learned the policer's rate loses little.
  const bool is_at_policed_rate = policed_rate_ && rate * kMinGain > *policed_rate_;
  if (is_steady &&
      (is_at_policed_rate || (now < suspicion_end_ && rate * kMinBandwidthRatio < bandwidth_))) {
    StartTrial(now, rate, is_confirmed);
  }
}

void ThrottleDetector::StartTrial(Instant now, Bandwidth udp_rate, bool is_confirmed) {
  policed_rate_ = std::max(udp_rate, policed_rate_.value_or(udp_rate));
  is_policer_confirmed_ = is_confirmed;
  tcp_start_time_ = now;
  trial_end_ = now + kMaxTrialDuration;
  suspicion_end_ = kDistantPast;
  bulk_window_count_ = severe_window_count_ = 0;
}

void ThrottleDetector::JudgeTcp(Instant now, Bandwidth rate, Bandwidth interactive_rate) {
  if (is_policer_confirmed_ && interactive_rate * kMinGain > *policed_rate_ &&
      now < *tcp_start_time_ + kMaxLoadedTcpDuration) {
    interactive_load_time_ = now;
  }
  // The first window on TCP also holds the rest of UDP, and fills the sockets' buffers.
  if (has_tcp_ && ++bulk_window_count_ > 1 && rate > *policed_rate_ * kMinGain) {
    tcp_gain_time_ = now;
  }
  if (tcp_gain_time_ < *tcp_start_time_) {
    trial_end_ = has_tcp_ ? std::min(trial_end_, now + kTrialDuration) : trial_end_;
    if (now >= trial_end_) {
      RejectTcp(now);
    }
    return;
  }
  trial_backoff_ = {};
  const Duration retry_interval = std::max(udp_retry_interval_, kMinUdpRetryInterval);
  if (now >=
      std::max(interactive_load_time_ + kTcpIdleTimeout,
               std::min(tcp_gain_time_ + kTcpIdleTimeout, *tcp_start_time_ + retry_interval))) {
    udp_retry_interval_ = std::min(2 * retry_interval, kMaxUdpRetryInterval);
    tcp_start_time_.reset();
    bulk_window_count_ = 0;
  }
}

void ThrottleDetector::RejectTcp(Instant now) {
  trial_backoff_ = std::clamp(4 * trial_backoff_, kMinTrialBackoff, kMaxTrialBackoff);
  next_trial_time_ = now + trial_backoff_;
  policed_rate_.reset();
  tcp_start_time_.reset();
  bulk_window_count_ = 0;
}

}  // namespace vantage
