#include "link/gso_policy.h"

#include <algorithm>

namespace vantage {
namespace {

constexpr int kMinScore = 2;
// A host that stalls for some milliseconds delivers as many batches in one piece.
constexpr int kMaxScore = 16;
// Exceeds most round trips, so that one failed trial prevents the next.
constexpr Duration kTrialInterval = 400ms;
// A failed trial is one wrong sample of the bottleneck bandwidth.
constexpr Duration kRetryInterval = 30s;

}  // namespace

bool GsoPolicy::TryUseGso(Instant now) {
  if (now >= next_trial_time_) {
    trial_time_ = now;
    next_trial_time_ = now + kTrialInterval;
  }
  return score_ >= kMinScore || now == trial_time_;
}

void GsoPolicy::AddFeedback(const PacketFeedback& feedback, bool is_gso, const LinkPacer& pacer) {
  if (feedback.is_lost) {
    return;
  }
  const DelaySample& sample = feedback.sample;
  if (is_gso && sample.send_time == first_sample_.send_time) {
    span_ = sample.delay - first_sample_.delay;
    byte_count_ += sample.size;
    return;
  }
  if (byte_count_ > 0) {
    ScoreBatch(pacer.FillsRate(Bandwidth::FromBytes(byte_count_, std::max(span_, 1ns))));
    byte_count_ = 0;
  }
  if (is_gso) {
    first_sample_ = sample;
  }
}

void GsoPolicy::ScoreBatch(bool is_spaced) {
  if (is_spaced) {
    score_ = std::min(score_ + 1, kMaxScore);
  } else if (--score_ < kMinScore) {
    score_ = 0;
    next_trial_time_ = first_sample_.send_time + kRetryInterval;
  }
}

}  // namespace vantage
