#include "network/bottleneck.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace vantage::testbed {
namespace {

constexpr Bandwidth kMinPeakRate = Bandwidth::FromMbps(1000);

}  // namespace

CapacityCurve::CapacityCurve(const BottleneckSpec& spec) {
  segments_.push_back({.start = 0s, .nominal_rate = spec.rate});
  for (const RateFactor& step : spec.variation) {
    SplitSegment(step.time)->factor = step.factor;
  }
  for (const RateChange& change : spec.trace) {
    const auto segment = SplitSegment(change.time);
    segment->nominal_rate = change.rate;
    segment->is_rate_change = true;
  }
  UpdateSegments(segments_.begin() + 1);
}

CapacityCurve::SegmentIterator CapacityCurve::SplitSegment(Duration time) {
  if (Segment& first = segments_.front(); time <= first.start) {
    first.cumulative_bytes = GetCumulativeBytes(time - 1s);
    first.start = time - 1s;
  }
  const auto next = std::ranges::lower_bound(segments_, time, {}, &Segment::start);
  if (next != segments_.end() && next->start == time) {
    return next;
  }
  const Segment& previous = *std::prev(next);
  return segments_.insert(
      next, {.start = time, .nominal_rate = previous.nominal_rate, .factor = previous.factor});
}

void CapacityCurve::UpdateSegments(SegmentIterator first) {
  for (auto segment = first; segment != segments_.end(); ++segment) {
    const Segment& previous = *std::prev(segment);
    if (!segment->is_rate_change) {
      segment->nominal_rate = previous.nominal_rate;
    }
    segment->cumulative_bytes =
        previous.cumulative_bytes + previous.GetRate().GetBytesIn(segment->start - previous.start);
  }
}

void CapacityCurve::SetRate(Duration time, Bandwidth rate) {
  const auto segment = SplitSegment(time);
  segment->nominal_rate = rate;
  segment->is_rate_change = true;
  UpdateSegments(segment);
}

const CapacityCurve::Segment& CapacityCurve::FindSegment(Duration time) const {
  return *std::prev(
      std::ranges::upper_bound(segments_.begin() + 1, segments_.end(), time, {}, &Segment::start));
}

Bandwidth CapacityCurve::GetRate(Duration time) const { return FindSegment(time).GetRate(); }

double CapacityCurve::GetCumulativeBytes(Duration time) const {
  const Segment& segment = FindSegment(time);
  return segment.cumulative_bytes + segment.GetRate().GetBytesIn(time - segment.start);
}

Duration CapacityCurve::FindTime(double cumulative_bytes) const {
  const Segment& segment = *std::prev(std::ranges::lower_bound(
      segments_.begin() + 1, segments_.end(), cumulative_bytes, {}, &Segment::cumulative_bytes));
  if (segment.GetRate() == Bandwidth()) {
    return kNever;
  }
  const double seconds =
      (cumulative_bytes - segment.cumulative_bytes) / segment.GetRate().ToBytesPerSecond();
  return segment.start + Duration(std::llround(seconds * 1e9));
}

Duration CapacityCurve::GetTransferTime(Duration start, double byte_count) const {
  return std::max(FindTime(GetCumulativeBytes(start) + byte_count), start) - start;
}

void ApplyRateEvent(const EventSpec& event, CapacityCurve& uplink, CapacityCurve& downlink) {
  if (event.up_rate) {
    uplink.SetRate(event.time, *event.up_rate);
  }
  if (event.down_rate) {
    downlink.SetRate(event.time, *event.down_rate);
  }
}

Bottleneck::Bottleneck(const BottleneckSpec& spec)
    : capacity_(spec),
      buffer_bytes_(spec.buffer_bytes),
      burst_bytes_(spec.burst_bytes),
      peak_rate_(std::max(kMinPeakRate, spec.rate)),
      tail_bytes_(std::numeric_limits<double>::lowest()) {}

std::optional<Bottleneck::Passage> Bottleneck::Enqueue(Duration arrival, uint32_t size) {
  // Tokens are capacity that went unused, so a packet may start up to one burst in the past.
  const double now_bytes = capacity_.GetCumulativeBytes(arrival);
  const double end_bytes = std::max(tail_bytes_, now_bytes - burst_bytes_) + size;
  const bool is_idle = burst_bytes_ == 0 && tail_bytes_ <= now_bytes;
  if (end_bytes - now_bytes > buffer_bytes_ && !is_idle) {
    return std::nullopt;
  }
  const Duration queue_delay = std::max(tail_departure_, arrival) - arrival;
  tail_bytes_ = end_bytes;
  tail_departure_ =
      end_bytes <= now_bytes ? arrival : std::max(capacity_.FindTime(end_bytes), arrival);
  if (burst_bytes_ > 0) {
    tail_departure_ =
        std::max(tail_departure_, arrival + queue_delay + peak_rate_.GetTransferTime(size));
  }
  return Passage{.departure = tail_departure_, .queue_delay = queue_delay};
}

}  // namespace vantage::testbed
