#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/units.h"
#include "congestion/delay_sample.h"

namespace vantage {

// A common delay above this shows a busy access link. It is below every link controller's target,
// so that the access link's limit takes over from them.
inline constexpr Duration kBusyDelay = 400us;

// The link that a delay sample comes from.
struct SampledLink {
  // Not zero.
  uint32_t id = 0;
  // Zero unless the link carries bulk.
  Bandwidth bulk_rate;
  // Of its narrowest hop. Zero for a link over TCP.
  std::optional<Bandwidth> bottleneck_bandwidth;
  BottleneckBandwidth bandwidth;
};

// The queueing delay that the packets which crossed an access link in some interval have in common.
// One link's delay may come from anywhere on its path; delay common to several comes from the
// access link, unless each has filled a narrow hop of its own.
class CommonDelay {
 public:
  void Add(const SampledLink& link, Duration delay, const UnfilteredQueueDelay& unfiltered);
  void Merge(const CommonDelay& other);

  // True if GetDelay() is the access link's: it is negligible, or a reference link saw the same.
  bool IsConclusive() const;
  Duration GetDelay() const;
  // True if so many links share the access link that each has only a small part of it.
  bool HasManyLinks() const;
  bool HasSample() const { return first_link_ != 0; }
  bool HasBulk() const { return bulk_rate_ > Bandwidth(); }
  // Of the link with the most bulk, or without bulk of the link with the fastest trains.
  const BottleneckBandwidth& GetBandwidth() const { return bandwidth_; }
  // The highest mean bandwidth of any link, or zero.
  Bandwidth GetMaxBandwidth() const { return max_bandwidth_; }

 private:
  // A link ID and an unfiltered delay.
  using ReferenceSample = std::pair<uint32_t, Duration>;

  Duration RemoveJitter(Duration unfiltered_delay) const;
  // Returns the lowest sample of each reference link.
  std::vector<ReferenceSample> ListReferenceLinks() const;
  void AddLink(uint32_t id, Bandwidth bulk_rate, const BottleneckBandwidth& bandwidth);

  Duration min_delay_ = Duration::max();
  // A reference link is a link that is too slow to have built a queue itself.
  Duration min_reference_delay_ = Duration::max();
  Duration min_unfiltered_delay_ = Duration::max();
  Duration min_jitter_ = Duration::max();
  std::vector<ReferenceSample> reference_samples_;
  // The packets that met a queue, less the others.
  int queued_majority_ = 0;
  // Of the fastest link with bulk.
  Bandwidth bulk_rate_;
  BottleneckBandwidth bandwidth_;
  Bandwidth max_bandwidth_;
  // Identifies the first link sampled. Zero before that.
  uint32_t first_link_ = 0;
  bool has_several_links_ = false;
};

}  // namespace vantage
