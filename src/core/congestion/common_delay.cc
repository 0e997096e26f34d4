#include "congestion/common_delay.h"

#include <algorithm>
#include <iterator>

namespace vantage {
namespace {

// A reference link has fewer packets, so its minimum is higher by a pacing batch or so.
constexpr Duration kReferenceTolerance = 1500us;
constexpr double kMaxReferenceLoad = 0.8;
// Jitter of this size can double the span of a short train.
constexpr Duration kDoublingJitter = 15ms;
constexpr double kMaxBottleneckBandwidthError = 0.25;
// Estimates of the same jitter differ by less than this factor.
constexpr int kJitterEstimateSpread = 2;
// Among hundreds of links some always read too low: a new link's base includes the queue, and an
// idle link's base has drifted. So beyond this many reference links, one in
// kReferenceLinksPerOutlier is ignored, unless most packets have met no queue.
constexpr size_t kTrustedReferenceCount = 12;
constexpr size_t kReferenceLinksPerOutlier = 3;
constexpr size_t kMaxReferenceSampleCount = 1024;

}  // namespace

void CommonDelay::Add(const SampledLink& link, Duration delay,
                      const UnfilteredQueueDelay& unfiltered) {
  min_delay_ = std::min(min_delay_, delay);
  queued_majority_ += unfiltered.delay > kReferenceTolerance ? 1 : -1;
  min_unfiltered_delay_ = std::min(min_unfiltered_delay_, unfiltered.delay);
  min_jitter_ = std::min(min_jitter_, unfiltered.jitter.value_or(Duration::max()));
  AddLink(link.id, link.bulk_rate, link.bandwidth);
  const double uncertainty =
      std::min(kMaxBottleneckBandwidthError,
               ToSeconds(unfiltered.jitter.value_or(Duration())) / ToSeconds(kDoublingJitter));
  if (link.bottleneck_bandwidth &&
      link.bulk_rate >= *link.bottleneck_bandwidth * (kMaxReferenceLoad - uncertainty)) {
    return;
  }
  min_reference_delay_ = std::min(min_reference_delay_, delay);
  if (!reference_samples_.empty() && reference_samples_.back().first == link.id) {
    reference_samples_.back().second = std::min(reference_samples_.back().second, unfiltered.delay);
  } else if (reference_samples_.size() < kMaxReferenceSampleCount) {
    reference_samples_.emplace_back(link.id, unfiltered.delay);
  }
}

void CommonDelay::Merge(const CommonDelay& other) {
  if (other.first_link_ == 0) {
    return;
  }
  min_delay_ = std::min(min_delay_, other.min_delay_);
  queued_majority_ += other.queued_majority_;
  min_reference_delay_ = std::min(min_reference_delay_, other.min_reference_delay_);
  min_unfiltered_delay_ = std::min(min_unfiltered_delay_, other.min_unfiltered_delay_);
  min_jitter_ = std::min(min_jitter_, other.min_jitter_);
  std::copy_n(other.reference_samples_.begin(),
              std::min(other.reference_samples_.size(),
                       kMaxReferenceSampleCount - reference_samples_.size()),
              std::back_inserter(reference_samples_));
  AddLink(other.first_link_, other.bulk_rate_, other.bandwidth_);
  max_bandwidth_ = std::max(max_bandwidth_, other.max_bandwidth_);
  has_several_links_ |= other.has_several_links_;
}

void CommonDelay::AddLink(uint32_t id, Bandwidth bulk_rate, const BottleneckBandwidth& bandwidth) {
  if (std::pair(bulk_rate, bandwidth.mean) > std::pair(bulk_rate_, bandwidth_.mean)) {
    bulk_rate_ = bulk_rate;
    bandwidth_ = bandwidth;
  }
  max_bandwidth_ = std::max(max_bandwidth_, bandwidth.mean.value_or(Bandwidth()));
  first_link_ = first_link_ != 0 ? first_link_ : id;
  has_several_links_ |= id != first_link_;
}

bool CommonDelay::IsConclusive() const {
  const Duration delay = RemoveJitter(min_unfiltered_delay_);
  return has_several_links_ &&
         (delay < kBusyDelay || min_reference_delay_ < Scale(delay, 1.3) + kReferenceTolerance);
}

// A link with few packets takes the swings of the access link's queue for jitter. The access link's
// own jitter would show on every link, so the lowest estimate bounds it.
Duration CommonDelay::RemoveJitter(Duration unfiltered_delay) const {
  return min_jitter_ == Duration::max()
             ? min_delay_
             : std::max(min_delay_, unfiltered_delay - (kJitterEstimateSpread * min_jitter_));
}

std::vector<CommonDelay::ReferenceSample> CommonDelay::ListReferenceLinks() const {
  std::vector<ReferenceSample> references = reference_samples_;
  std::ranges::sort(references);
  references.erase(std::ranges::unique(references, {}, &ReferenceSample::first).begin(),
                   references.end());
  return references;
}

bool CommonDelay::HasManyLinks() const {
  return ListReferenceLinks().size() > kTrustedReferenceCount;
}

Duration CommonDelay::GetDelay() const {
  std::vector<ReferenceSample> references = ListReferenceLinks();
  Duration unfiltered_delay = min_unfiltered_delay_;
  if (references.size() > kTrustedReferenceCount && queued_majority_ > 0) {
    std::ranges::sort(references, {}, &ReferenceSample::second);
    unfiltered_delay =
        references[(references.size() - kTrustedReferenceCount) / kReferenceLinksPerOutlier].second;
  }
  return RemoveJitter(unfiltered_delay);
}

}  // namespace vantage
