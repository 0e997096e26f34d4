#include "network/bottleneck.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace vantage::testbed {

CapacityCurve::CapacityCurve(const BottleneckSpec& spec) {
  segments_.push_back({.start = 0s, .rate = spec.rate});
  for (const RateChange& change : spec.trace) {
    SetRate(change.time, change.rate);
  }
}

void CapacityCurve::SetRate(Duration time, Bandwidth rate) {
  Segment& first = segments_.front();
  if (time <= first.start) {
    first = {
        .start = time - 1s, .rate = first.rate, .cumulative_bytes = GetCumulativeBytes(time - 1s)};
  }
  auto segment = std::ranges::lower_bound(segments_, time, {}, &Segment::start);
  if (segment == segments_.end() || segment->start != time) {
    segment = segments_.insert(segment, {.start = time});
  }
  segment->rate = rate;
  for (; segment != segments_.end(); ++segment) {
    const Segment& previous = *std::prev(segment);
    segment->cumulative_bytes =
        previous.cumulative_bytes + previous.rate.GetBytesIn(segment->start - previous.start);
  }
}

const CapacityCurve::Segment& CapacityCurve::FindSegment(Duration time) const {
  return *std::prev(
      std::ranges::upper_bound(segments_.begin() + 1, segments_.end(), time, {}, &Segment::start));
}

Bandwidth CapacityCurve::GetRate(Duration time) const { return FindSegment(time).rate; }

double CapacityCurve::GetCumulativeBytes(Duration time) const {
  const Segment& segment = FindSegment(time);
  return segment.cumulative_bytes + segment.rate.GetBytesIn(time - segment.start);
}

Duration CapacityCurve::FindTime(double cumulative_bytes) const {
  const Segment& segment = *std::prev(std::ranges::lower_bound(
      segments_.begin() + 1, segments_.end(), cumulative_bytes, {}, &Segment::cumulative_bytes));
  if (segment.rate == Bandwidth()) {
    return kNever;
  }
  const double seconds =
      (cumulative_bytes - segment.cumulative_bytes) / segment.rate.ToBytesPerSecond();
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
  return Passage{.departure = tail_departure_, .queue_delay = queue_delay};
}

}  // namespace vantage::testbed
