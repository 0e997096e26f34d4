#pragma once

#include <optional>

#include "base/random.h"
#include "base/units.h"

namespace vantage {

// Remembers the limits of a path that delay does not show in time: a policer or a very short
// buffer, which only drops, and a token-bucket shaper, which passes every short pulse.
class PolicerMemory {
 public:
  // Bulk lost packets without a queue, and the link's share fell to `share`. The limit is tested
  // ever more rarely while it stays the same.
  void HandlePolicing(Instant now, Bandwidth share, RandomSource& random);
  // A token bucket ran empty and then delivered `rate`.
  void HandleEmptyBucket(Instant now, Bandwidth rate);

  // Bandwidth::Unlimited() if unknown.
  Bandwidth GetRateLimit(Instant now) const;
  // Pulses do not raise the share above this.
  std::optional<Bandwidth> GetBucketRate(Instant now) const;

 private:
  Bandwidth policed_rate_ = Bandwidth::Unlimited();
  Duration policed_duration_{};
  Instant policed_until_ = kDistantPast;

  Bandwidth bucket_rate_;
  Instant bucket_until_ = kDistantPast;
};

}  // namespace vantage
