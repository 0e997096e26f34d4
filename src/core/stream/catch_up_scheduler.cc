#include "stream/catch_up_scheduler.h"

#include <algorithm>
#include <utility>

#include "stream/attained_service.h"

namespace vantage {
namespace {

constexpr Duration kMeasurementTime = 1s;
// Scheduling delays of a writer that has more data stay below this in one measurement.
constexpr Duration kMaxBackloggedIdleTime = 15ms;
constexpr Duration kMaxTrialTime = AttainedService::kMaxBusyTime;
// A stream that has been idle for this long in its trial has no backlog left.
constexpr Duration kMinIdleTime = 100ms;

// A request of 24 bytes for the largest interactive reply. Less input is no series of lookups.
constexpr double kMinInputRatio = 1.0 / 2048;
// Window updates and the reads of a file copy arrive in proportion to the data sent, a round trip
// later. Requests that arrive regardless of their replies do not follow a higher rate.
constexpr double kMaxOpenLoopRatio = 0.6;
constexpr int kMinTrialRttCount = 4;
constexpr Duration kMinTrialTime = 250ms;

// The wait after a trial is this multiple of its duration, or after a failed one of the last wait.
constexpr int kBackoffGain = 4;
constexpr Duration kMinBackoff = 4s;
constexpr Duration kMaxBackoff = 5min;
// A bulk share that has risen by this factor shows that the last trial ran during a disturbance.
constexpr double kRecoveryGain = 2;

}  // namespace

double CatchUpScheduler::Interval::GetInputRatio(const Progress& progress) const {
  return static_cast<double>(progress.received_offset - received_offset) /
         static_cast<double>(std::max<uint64_t>(progress.sent_offset - sent_offset, 1));
}

CatchUpScheduler::Verdict CatchUpScheduler::HandleSend(Instant now, Duration rtt,
                                                       const Progress& progress) {
  Entry& entry = entries_[progress.stream_id];
  // A measurement does not span a time in which the stream was not bulk, had no route, or yielded
  // to a trial.
  const bool has_paused = now - kMeasurementTime > std::exchange(entry.last_send_time, now);
  if ((has_paused || entry.interval.start_time < trial_deadline_) && !progress.is_in_trial) {
    entry.interval = {now, progress.sent_offset, progress.received_offset};
    return Verdict::kBulk;
  }
  entry.interval.busy_time += progress.wait_time;
  return progress.is_in_trial ? UpdateTrial(now, rtt, progress, entry)
                              : UpdateMeasurement(now, progress, entry);
}

CatchUpScheduler::Verdict CatchUpScheduler::UpdateMeasurement(Instant now, const Progress& progress,
                                                              Entry& entry) {
  if (now < entry.interval.start_time + kMeasurementTime) {
    return Verdict::kBulk;
  }
  const Interval interval =
      std::exchange(entry.interval, {now, progress.sent_offset, progress.received_offset});
  const Bandwidth rate = Bandwidth::FromBytes(
      static_cast<double>(progress.sent_offset - interval.sent_offset), now - interval.start_time);
  const double input_ratio = interval.GetInputRatio(progress);
  const bool is_due =
      now >= std::max(entry.retry_time, retry_time_) || rate / kRecoveryGain > entry.bulk_rate;
  const bool has_backlog = now - interval.start_time - interval.busy_time < kMaxBackloggedIdleTime;
  if (!is_due || !has_backlog || (!progress.has_sustainable_pace && input_ratio < kMinInputRatio)) {
    return Verdict::kBulk;
  }
  entry.bulk_rate = rate;
  entry.bulk_input_ratio = input_ratio;
  trial_stream_id_ = progress.stream_id;
  trial_deadline_ = now + kMaxTrialTime;
  return Verdict::kTrial;
}

CatchUpScheduler::Verdict CatchUpScheduler::UpdateTrial(Instant now, Duration rtt,
                                                        const Progress& progress, Entry& entry) {
  const Duration duration = now - entry.interval.start_time;
  const bool has_caught_up = duration - entry.interval.busy_time >= kMinIdleTime;
  const bool is_closed_loop =
      !progress.has_sustainable_pace &&
      duration >= std::max(kMinTrialTime, kMinTrialRttCount * rtt) &&
      entry.interval.GetInputRatio(progress) > entry.bulk_input_ratio * kMaxOpenLoopRatio;
  if (!has_caught_up && !is_closed_loop && duration < kMaxTrialTime) {
    return Verdict::kTrial;
  }
  const Duration wait_time = kBackoffGain * std::min(duration, kMaxTrialTime);
  entry.backoff = has_caught_up ? Duration()
                                : std::clamp(std::max(wait_time, kBackoffGain * entry.backoff),
                                             kMinBackoff, kMaxBackoff);
  entry.retry_time = now + std::max(wait_time, entry.backoff);
  retry_time_ = has_caught_up ? kDistantPast : now + wait_time;
  entry.interval = {now, progress.sent_offset, progress.received_offset};
  trial_deadline_ = trial_stream_id_ == progress.stream_id ? now : trial_deadline_;
  return has_caught_up ? Verdict::kCaughtUp : Verdict::kBulk;
}

void CatchUpScheduler::RemoveStream(uint64_t stream_id) {
  if (entries_.erase(stream_id) > 0 && stream_id == trial_stream_id_) {
    trial_deadline_ = kDistantPast;
  }
}

}  // namespace vantage
