#include "congestion/common_delay.h"

#include <algorithm>
#include <iterator>

namespace vantage {
namespace {

// A witness has fewer packets, so its minimum is higher by a pacing batch or so.
constexpr Duration kWitnessTolerance = 1500us;
constexpr double kMaxWitnessLoad = 0.8;
constexpr double kMaxPeakRateError = 0.25;
// Estimates of the same jitter differ by less than this factor.
constexpr int kJitterEstimateSpread = 2;
// Among hundreds of links some always read too low: a new link's base includes the queue, and an
// idle link's base has drifted. So beyond this many witnesses, one in kWitnessesPerOutlier is
// ignored.
constexpr size_t kTrustedWitnessCount = 12;
constexpr size_t kWitnessesPerOutlier = 3;
constexpr size_t kMaxWitnessSampleCount = 1024;

}  // namespace

void CommonDelay::Add(const SampledLink& link, Duration delay, const GrossDelay& gross) {
  min_delay_ = std::min(min_delay_, delay);
  min_gross_delay_ = std::min(min_gross_delay_, gross.delay);
  min_jitter_ = std::min(min_jitter_, gross.jitter.value_or(Duration::max()));
  AddLink(link.id, link.bulk_rate, link.bandwidth);
  const double uncertainty =
      std::min(kMaxPeakRateError, GetPeakRateError(gross.jitter.value_or(Duration())));
  if (link.peak_rate && link.bulk_rate >= *link.peak_rate * (kMaxWitnessLoad - uncertainty)) {
    return;
  }
  min_witness_delay_ = std::min(min_witness_delay_, delay);
  if (!witness_samples_.empty() && witness_samples_.back().first == link.id) {
    witness_samples_.back().second = std::min(witness_samples_.back().second, gross.delay);
  } else if (witness_samples_.size() < kMaxWitnessSampleCount) {
    witness_samples_.emplace_back(link.id, gross.delay);
  }
}

void CommonDelay::Merge(const CommonDelay& other) {
  if (other.first_link_ == 0) {
    return;
  }
  min_delay_ = std::min(min_delay_, other.min_delay_);
  min_witness_delay_ = std::min(min_witness_delay_, other.min_witness_delay_);
  min_gross_delay_ = std::min(min_gross_delay_, other.min_gross_delay_);
  min_jitter_ = std::min(min_jitter_, other.min_jitter_);
  std::copy_n(
      other.witness_samples_.begin(),
      std::min(other.witness_samples_.size(), kMaxWitnessSampleCount - witness_samples_.size()),
      std::back_inserter(witness_samples_));
  AddLink(other.first_link_, other.bulk_rate_, other.bandwidth_);
  max_bandwidth_ = std::max(max_bandwidth_, other.max_bandwidth_);
  has_several_links_ |= other.has_several_links_;
}

void CommonDelay::AddLink(uint32_t id, Bandwidth bulk_rate, const BottleneckBandwidth& bandwidth) {
  if (bulk_rate > bulk_rate_) {
    bulk_rate_ = bulk_rate;
    bandwidth_ = bandwidth;
  }
  max_bandwidth_ = std::max(max_bandwidth_, bandwidth.mean.value_or(Bandwidth()));
  first_link_ = first_link_ != 0 ? first_link_ : id;
  has_several_links_ |= id != first_link_;
}

bool CommonDelay::IsConclusive() const {
  const Duration delay = RemoveJitter(min_gross_delay_);
  return has_several_links_ &&
         (delay < kBusyDelay || min_witness_delay_ < Scale(delay, 1.3) + kWitnessTolerance);
}

// A link with few packets takes the swings of the access link's queue for jitter. The access link's
// own jitter would show on every link, so the lowest estimate bounds it.
Duration CommonDelay::RemoveJitter(Duration gross_delay) const {
  return min_jitter_ == Duration::max()
             ? min_delay_
             : std::max(min_delay_, gross_delay - (kJitterEstimateSpread * min_jitter_));
}

std::vector<CommonDelay::WitnessSample> CommonDelay::ListWitnesses() const {
  std::vector<WitnessSample> witnesses = witness_samples_;
  std::ranges::sort(witnesses);
  witnesses.erase(std::ranges::unique(witnesses, {}, &WitnessSample::first).begin(),
                  witnesses.end());
  return witnesses;
}

bool CommonDelay::HasManyLinks() const { return ListWitnesses().size() > kTrustedWitnessCount; }

Duration CommonDelay::GetDelay() const {
  std::vector<WitnessSample> witnesses = ListWitnesses();
  Duration gross_delay = min_gross_delay_;
  if (witnesses.size() > kTrustedWitnessCount) {
    std::ranges::sort(witnesses, {}, &WitnessSample::second);
    gross_delay =
        witnesses[(witnesses.size() - kTrustedWitnessCount) / kWitnessesPerOutlier].second;
  }
  return RemoveJitter(gross_delay);
}

}  // namespace vantage
