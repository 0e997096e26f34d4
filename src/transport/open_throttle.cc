#include "transport/open_throttle.h"

namespace vantage {
namespace {

// Outlasts a probe's round trip through the responder's queue. If the limit expired before that,
// all openers would resume at their full rate together.
constexpr Duration kLimitLifetime = 2s;

}  // namespace

void OpenThrottle::SetLimit(Instant now, const std::optional<OpenLimitFrame>& limit) {
  limit_ = limit.value_or(limit_);
  limit_time_ = limit ? now : kDistantPast;
}

bool OpenThrottle::AdmitStream(Instant now) {
  credit_ += now - limit_time_ < kLimitLifetime ? limit_.open_fraction : 1;
  if (credit_ < 1 && now - last_admission_time_ < kProbeInterval) {
    ++refusal_count_;
    last_refusal_time_ = now;
    return false;
  }
  credit_ -= credit_ >= 1 ? 1 : 0;
  last_admission_time_ = now;
  return true;
}

bool OpenThrottle::HasRecentRefusal(Instant now) const {
  return now - last_refusal_time_ < kLimitLifetime;
}

}  // namespace vantage
