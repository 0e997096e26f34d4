#pragma once

#include <cstdint>
#include <map>

#include "base/units.h"

namespace vantage {

// A stream whose demand exceeds a bulk stream's share is never idle once it is bulk, so its sender
// cannot tell its backlog from an endless transfer. This class grants such a stream a *trial* at
// large-message priority, in which a backlog drains and a transfer does not. A session has one
// trial at a time. See docs/internals/streams.md.
class CatchUpScheduler {
 public:
  // A stream that the network limits, as it sends new data.
  struct Progress {
    uint64_t stream_id = 0;
    uint64_t sent_offset = 0;
    uint64_t received_offset = 0;
    // How long that data was the next to be sent.
    Duration wait_time{};
    // See StreamClassifier.
    bool has_sustainable_pace = false;
    // The last verdict was kTrial, and idle time has not ended the stream's demotion since.
    bool is_in_trial = false;
  };

  enum class Verdict : uint8_t { kBulk, kTrial, kCaughtUp };

  Verdict HandleSend(Instant now, Duration rtt, const Progress& progress);
  void RemoveStream(uint64_t stream_id);

 private:
  // What a stream has sent and received since `start_time`.
  struct Interval {
    Instant start_time = kDistantPast;
    uint64_t sent_offset = 0;
    uint64_t received_offset = 0;
    Duration busy_time{};

    // Bytes received per byte sent.
    double GetInputRatio(const Progress& progress) const;
  };

  struct Entry {
    // The trial, or else the current measurement at bulk priority.
    Interval interval;
    Instant last_send_time = kDistantPast;
    // Of the measurement before the latest trial.
    Bandwidth bulk_rate = Bandwidth::Unlimited();
    double bulk_input_ratio = 0;
    Duration backoff{};
    Instant retry_time = kDistantPast;
  };

  Verdict UpdateMeasurement(Instant now, const Progress& progress, Entry& entry);
  Verdict UpdateTrial(Instant now, Duration rtt, const Progress& progress, Entry& entry);

  std::map<uint64_t, Entry> entries_;
  // The latest trial's stream, and when that trial ends at the latest.
  uint64_t trial_stream_id_ = 0;
  Instant trial_deadline_ = kDistantPast;
  // After a failed trial all streams wait, so that together they take a fifth of the time at most.
  Instant retry_time_ = kDistantPast;
};

}  // namespace vantage
