#include "overload/recent_openers.h"

#include <algorithm>

namespace vantage {
namespace {

// Bounds a renewal at about 20 KB.
constexpr size_t kMaxOpenerCount = 256;
constexpr Duration kOpenerLifetime = 10s;
// Below the lifetimes in OpenThrottle (2 s) and UploadWindow (1 s).
constexpr Duration kLimitRenewalInterval = 1500ms;
constexpr Duration kIncastRenewalInterval = 250ms;
// A pause is renewed this long before it ends, if that extends it by the second value.
constexpr Duration kPauseRenewalLead = 100ms;
constexpr Duration kMinPauseExtension = 25ms;

}  // namespace

void RecentOpeners::AddStream(Instant now, Opener& opener) {
  opener.open_time = now;
  opener.unlink();
  openers_.push_front(opener);
}

size_t RecentOpeners::RenewLimits(Instant now, const OpenLimitFrame& limit) const {
  const Duration min_pause = std::min(limit.pause - kMinPauseExtension, kPauseRenewalLead);
  const Duration max_age =
      limit.incast_delay > Duration::zero() ? kIncastRenewalInterval : kLimitRenewalInterval;
  size_t opener_count = 0;
  for (const Opener& opener : openers_) {
    if (opener_count == kMaxOpenerCount || now - opener.open_time > kOpenerLifetime) {
      break;
    }
    ++opener_count;
    if (std::max(now, opener.pause_end_time) < now + min_pause ||
        now - opener.limit_time > max_age || opener.has_regained_share()) {
      opener.send_limit();
    }
  }
  return opener_count;
}

}  // namespace vantage
