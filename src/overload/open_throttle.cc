#include "overload/open_throttle.h"

#include <algorithm>

namespace vantage {
namespace {

// Refusals must end within 3 s of an overload.
constexpr Duration kLimitLifetime = 2s;
// A responder with a limit counts as silent once an answer is this much overdue. From the second
// time on, a failure is more likely than an overload.
constexpr Duration kMinSilence = 500ms;
constexpr Duration kMaxSilence = 3s;
// Covers the retransmissions of the next stream, whose arrival makes the responder count.
constexpr Duration kReportDuration = 1s;

}  // namespace

void OpenThrottle::SetLimit(Instant now, const std::optional<OpenLimitFrame>& limit) {
  const bool is_limited = limit && limit->IsLimiting();
  limit_ = is_limited ? *limit : OpenLimitFrame();
  limit_time_ = now;
  unanswered_since_ = kDistantFuture;
}

double OpenThrottle::GetOpenFraction(Instant now, Duration rtt) const {
  const Duration silence = now - unanswered_since_ - rtt;
  if (now < limit_time_ + limit_.pause || (silence > kMinSilence && silence < kMaxSilence)) {
    return 0;
  }
  return now < limit_time_ + kLimitLifetime ? limit_.open_fraction : 1;
}

bool OpenThrottle::AdmitStream(Instant now, Duration rtt, RandomSource& random) {
  const double fraction = GetOpenFraction(now, rtt);
  if (fraction == 0) {
    return false;
  }
  if (fraction < 1) {
    const double credit = (credit_ ? *credit_ : random.DrawFraction()) + fraction;
    credit_ = credit < 1 ? credit : credit - 1;
    if (credit < 1) {
      ++refusal_count_;
      report_end_time_ = kDistantFuture;
      return false;
    }
  }
  if (limit_.IsLimiting()) {
    unanswered_since_ = std::min(unanswered_since_, now);
  }
  report_end_time_ = std::min(report_end_time_, now + kReportDuration);
  return true;
}

}  // namespace vantage
