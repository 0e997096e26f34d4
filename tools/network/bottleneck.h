#pragma once

#include <optional>
#include <vector>

#include "network/scenario.h"

namespace vantage::testbed {

// A piecewise-constant rate, and its integral: the bytes that a link could have carried by a time.
class CapacityCurve {
 public:
  explicit CapacityCurve(const BottleneckSpec& spec);

  // Sets the rate from `time` until the next change already known. Variation still applies.
  void SetRate(Duration time, Bandwidth rate);

  Bandwidth GetRate(Duration time) const;
  double GetCumulativeBytes(Duration time) const;
  // The inverse of GetCumulativeBytes(). Returns kNever if the rate stays zero before that.
  Duration FindTime(double cumulative_bytes) const;
  Duration GetTransferTime(Duration start, double byte_count) const;

 private:
  struct Segment {
    Duration start{};
    Bandwidth nominal_rate;
    double factor = 1;
    bool is_rate_change = false;  // Otherwise `nominal_rate` is that of the preceding segment.
    double cumulative_bytes = 0;  // At `start`.

    Bandwidth GetRate() const { return nominal_rate * factor; }
  };
  using SegmentIterator = std::vector<Segment>::iterator;

  // Returns the segment that starts at `time`, which is never the first one.
  SegmentIterator SplitSegment(Duration time);
  // Recomputes the inherited rates and the integral from `first` on.
  void UpdateSegments(SegmentIterator first);
  const Segment& FindSegment(Duration time) const;

  // The first segment also extends backwards from its start.
  std::vector<Segment> segments_;
};

// Applies the rates of a set_rate event to one node.
void ApplyRateEvent(const EventSpec& event, CapacityCurve& uplink, CapacityCurve& downlink);

// A drop-tail FIFO in front of a rate limit. It holds no packets: a departure is computed on
// arrival, from a curve that already includes scheduled rate changes.
class Bottleneck {
 public:
  struct Passage {
    Duration departure{};
    Duration queue_delay{};  // Without the packet's own serialization.
  };

  explicit Bottleneck(const BottleneckSpec& spec);

  // Returns std::nullopt if the packet does not fit the buffer.
  std::optional<Passage> Enqueue(Duration arrival, uint32_t size);
  CapacityCurve& GetCapacity() { return capacity_; }
  const CapacityCurve& GetCapacity() const { return capacity_; }

 private:
  CapacityCurve capacity_;
  double buffer_bytes_;
  double burst_bytes_;
  Bandwidth peak_rate_;  // Of a token bucket.
  // The position on the capacity curve at which the last accepted packet ends, and its departure.
  double tail_bytes_;
  Duration tail_departure_ = -kNever;
};

}  // namespace vantage::testbed
