#include "overload/open_throttle.h"

#include <algorithm>
#include <cmath>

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
  if (limit_.pause > Duration::zero()) {
    gap_start_time_.reset();
  }
  unanswered_since_ = kDistantFuture;
}

double OpenThrottle::GetOpenFraction(Instant now, Duration rtt) const {
  if (IsWithinShare(now)) {
    return 1;
  }
  const Duration silence = now - unanswered_since_ - rtt;
  if (now < limit_time_ + limit_.pause || (silence > kMinSilence && silence < kMaxSilence)) {
    return 0;
  }
  // The limits of all openers can expire together. Each then sends one stream, whose answer renews
  // or ends the limit, rather than all its streams of a round trip.
  const bool awaits_renewal = limit_.bottleneck == Bottleneck::kCpu && unanswered_since_ <= now &&
                              now < limit_time_ + kLimitLifetime + (2 * rtt);
  return now < limit_time_ + kLimitLifetime || awaits_renewal ? limit_.open_fraction : 1;
}

bool OpenThrottle::AdmitStream(Instant now, Duration rtt, RandomSource& random) {
  const double fraction = GetOpenFraction(now, rtt);
  if (fraction == 0) {
    demand_.AddRefusals(now, 1);
    return false;
  }
  const bool has_gap = limit_.open_gap > Duration::zero() && now < limit_time_ + kLimitLifetime &&
                       !IsWithinShare(now);
  if (has_gap ? !TryStartGap(now, random) : fraction < 1 && !TryConsumeCredit(fraction, random)) {
    RecordRefusal();
    return false;
  }
  if (limit_.IsLimiting()) {
    unanswered_since_ = std::min(unanswered_since_, now);
  }
  demand_.AddAdmission(now);
  report_end_time_ = std::min(report_end_time_, now + kReportDuration);
  return true;
}

void OpenThrottle::RecordRefusal() {
  ++refusal_count_;
  report_end_time_ = kDistantFuture;
}

bool OpenThrottle::IsWithinShare(Instant now) const {
  return static_cast<double>(open_count_) + std::floor(demand_.GetChargedRefusalCount(now)) <
         static_cast<double>(limit_.share_open_count);
}

bool OpenThrottle::TryConsumeCredit(double fraction, RandomSource& random) {
  const double credit = (credit_ ? *credit_ : random.DrawFraction()) + fraction;
  credit_ = credit < 1 ? credit : credit - 1;
  return credit >= 1;
}

bool OpenThrottle::TryStartGap(Instant now, RandomSource& random) {
  // The pauses of all openers end together, so each starts at a random phase of its gap.
  if (!gap_start_time_) {
    gap_start_time_ = limit_time_ + limit_.pause - Scale(limit_.open_gap, random.DrawFraction());
  }
  if (now < *gap_start_time_ + limit_.open_gap) {
    return false;
  }
  gap_start_time_ = now;
  return true;
}

}  // namespace vantage
