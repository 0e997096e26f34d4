#pragma once

#include <optional>

#include "base/random.h"
#include "base/units.h"

namespace vantage {

// Remembers the limits of a path that delay does not show in time: a policer or a very short
// buffer, which only drops, and a token-bucket shaper, which passes every short pulse.
class PolicerMemory {
 public:
  // Bulk overflowed a buffer, and the link's share fell to `share`.
  void HandleOverflow(Bandwidth share, Bandwidth peak_rate);
  // The same without a queue. The limit is tested ever more rarely while it stays the same.
  void HandlePolicing(Instant now, Bandwidth share, RandomSource& random);
  // Interactive bursts at `burst_rate` overflowed a buffer while the link carried no bulk.
  void HandleBurstOverflow(Instant now, Bandwidth burst_rate, Bandwidth peak_rate);
  // A token bucket ran empty and then delivered `rate`.
  void HandleEmptyBucket(Instant now, Bandwidth rate);
  // Lets the burst limit recover while the share is too low to be what confirms it.
  void RelaxBurstLimit(Duration interval, Bandwidth share);

  // Each is Bandwidth::Unlimited() if unknown.
  Bandwidth GetRateLimit(Instant now) const;
  Bandwidth GetBurstLimit() const { return burst_limit_; }
  // Pulses do not raise the share above this.
  std::optional<Bandwidth> GetBucketRate(Instant now) const;

 private:
  Bandwidth policed_rate_ = Bandwidth::Unlimited();
  Duration policed_duration_{};
  Instant policed_until_ = kDistantPast;

  Bandwidth bucket_rate_;
  Instant bucket_until_ = kDistantPast;

  Instant burst_overflow_time_ = kDistantPast;
  Bandwidth burst_limit_ = Bandwidth::Unlimited();
};

}  // namespace vantage
