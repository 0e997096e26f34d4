#include "overload/relay_admission.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Fewer sessions may each wait for its own last hop, and their own controllers bound their queues.
constexpr int kMinBackloggedSessionCount = 20;
// That does not explain a link to the relay that every stream finds backlogged for this long.
constexpr Duration kMinLinkBacklogDuration = 500ms;
// After this long with a queue beyond it, a session that does not share it has probably become
// exempt.
constexpr Duration kMinQueueDuration = 1500ms;
// For such a backlog or queue, and for the median of a window.
constexpr int kMinSessionCount = 4;
constexpr Duration kMinWindowDuration = 30ms;
constexpr Duration kMaxWindowDuration = 250ms;
// Above the queue of bulk.
constexpr Duration kMaxExemptDelay = 25ms;
// Of the openers' limit, while the queue drains.
constexpr Duration kUpdateInterval = 25ms;

}  // namespace

void RelayAdmission::ChangeBacklog(double previous_bytes, double backlog_bytes) {
  backlog_bytes_ += backlog_bytes - previous_bytes;
  backlogged_session_count_ += (backlog_bytes > 0 ? 1 : 0) - (previous_bytes > 0 ? 1 : 0);
}

void RelayAdmission::HandleAck(Sender& sender, double delivered_bytes, Duration delay) {
  FinishWindowIfDue();
  delivered_bytes_ += delivered_bytes;
  sender.is_exempt = delay <= kMaxExemptDelay &&
                     (sender.is_exempt || shared_delay_ > AdmissionController::kLongQueueWait);
  if (std::exchange(sender.window_number, window_number_) != window_number_) {
    window_delays_.push_back(delay);
  }
}

void RelayAdmission::FinishWindowIfDue() {
  const Duration duration = runtime_.GetNow() - window_start_time_;
  const bool is_conclusive = std::ssize(window_delays_) >= kMinSessionCount;
  if (duration < (is_conclusive ? kMinWindowDuration : kMaxWindowDuration)) {
    return;
  }
  shared_delay_ = {};
  const bool is_known_shared = is_relay_full_ || controller_.IsOverloaded(runtime_.GetNow());
  if ((is_conclusive || (is_known_shared && !window_delays_.empty())) &&
      duration < 2 * kMaxWindowDuration) {
    const auto median = window_delays_.begin() + ((std::ssize(window_delays_) - 1) / 2);
    std::ranges::nth_element(window_delays_, median);
    shared_delay_ = *median;
  }
  window_delays_.clear();
  ++window_number_;
  window_start_time_ = runtime_.GetNow();
}

AdmissionController::Sample RelayAdmission::SampleQueue(const LinkState& link) {
  const Instant now = runtime_.GetNow();
  is_relay_full_ = link.is_relay_full;
  FinishWindowIfDue();
  AdmissionController::Sample sample{
      .totals = {admitted_count_, sent_bytes_ + backlog_bytes_, delivered_bytes_},
      .delay = shared_delay_,
      .rtt = mean_rtt_,
      .total_bytes = static_cast<double>(link.sent_bytes)};
  // Behind a long queue beyond the relay, the circuits' windows hold the backlog instead.
  const bool has_queue = link.is_backlogged || shared_delay_ > AdmissionController::kLongQueueWait;
  link_backlog_time_ = link.is_backlogged ? std::min(link_backlog_time_, now) : kDistantFuture;
  // A queue before the relay that leaves the link without a backlog is another program's.
  const bool has_remote_queue =
      shared_delay_ - link.queue_delay > AdmissionController::kLongQueueWait;
  queue_time_ = has_remote_queue ? std::min(queue_time_, now) : kDistantFuture;
  const bool is_lasting =
      now - link_backlog_time_ > kMinLinkBacklogDuration || now - queue_time_ > kMinQueueDuration;
  const bool is_shared =
      backlogged_session_count_ >= (is_lasting ? kMinSessionCount : kMinBackloggedSessionCount) ||
      (is_relay_full_ && has_remote_queue) || controller_.IsOverloaded(now);
  if (is_shared && has_queue) {
    sample.queued_bytes = backlog_bytes_;
    sample.service_rate = delivery_meter_.MeasureRate(now, delivered_bytes_);
    // Each circuit has up to 128 KB in that queue before it has a backlog.
    if (has_remote_queue) {
      sample.queued_bytes +=
          sample.service_rate.value_or(Bandwidth()).GetBytesIn(shared_delay_ - link.queue_delay);
    }
  } else {
    delivery_meter_.Reset();
  }
  return sample;
}

bool RelayAdmission::TryAdmit(const AdmissionController::Arrival& arrival, Duration rtt,
                              const LinkState& link, Sender& sender, bool is_own_stream) {
  const Instant now = runtime_.GetNow();
  mean_rtt_ += (rtt - mean_rtt_) / (admitted_count_ > 0 ? 16 : 1);
  if (!is_own_stream) {
    openers_.AddStream(now, sender.opener);
  }
  const AdmissionController::Sample sample = SampleQueue(link);
  controller_.AddArrival(now, arrival, sample);
  if (controller_.IsDraining(now) && !update_timer_.IsArmed()) {
    update_timer_.ArmAt(now);
  }
  const bool is_admitted = share_.TryAdmit(now, sender.usage, controller_, sample);
  admitted_count_ += is_admitted ? 1 : 0;
  return is_admitted;
}

void RelayAdmission::HandleUpdateTimer() {
  if (const Instant now = runtime_.GetNow(); controller_.IsDraining(now)) {
    openers_.RenewLimits(now, controller_.GetOpenLimit(now));
    update_timer_.ArmAfter(kUpdateInterval);
  }
}

}  // namespace vantage
