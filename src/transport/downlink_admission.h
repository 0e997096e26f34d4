#pragma once

#include "congestion/downlink_flood_monitor.h"
#include "congestion/rate_meter.h"
#include "stream/stream_growth.h"
#include "transport/admission_limiter.h"
#include "transport/arrival_history.h"

namespace vantage {

// Admission control for a node's downlink when several peers fill it (P5). See journal/overload.md.
//
// The backlog is spread over the network and the peers, so it is computed from the times at which
// streams opened. Refusals by a peer would wait in the downlink's queue, and a peer's request has
// crossed it before this node could refuse it. So openers refuse: this node its own streams, and
// each peer the part of its streams that this node announces.
class DownlinkAdmission {
 public:
  // `monitor` must outlive this object.
  explicit DownlinkAdmission(const DownlinkFloodMonitor& monitor) : monitor_(monitor) {}

  // Counts interactive data for this node.
  void AddData(Instant now, const StreamGrowth& growth);
  // Call for each new stream, with the base round trip of its route.
  void AddRtt(Duration rtt) { mean_rtt_ += (rtt - mean_rtt_) / 16; }
  // Call once for each stream that this node opens. Returns false to refuse it.
  bool AdmitOwnStream(Instant now);
  // Call once for each stream of a peer that arrives. Since its previous one, the peer has opened
  // `open_count` streams and refused `refusal_count`. Returns the fraction of their streams that
  // peers may open.
  double AddPeerStream(Instant now, double open_count, double refusal_count);

  // The rate of interactive packets that the downlink has carried.
  Bandwidth GetCapacity() const { return limiter_.GetCapacity(); }

 private:
  // Spans enough streams for a mean size even on the slowest link.
  static constexpr Duration kAveragingTime = 1s;

  void AddOfferedStreams(Instant now, Instant open_time, double offered_count);
  // True if the streams that opened until `open_time` overload a downlink of `capacity`.
  bool HasGrowingBacklog(Instant now, Instant open_time, Bandwidth capacity) const;

  const DownlinkFloodMonitor& monitor_;
  // See StreamGrowth. The first counts streams instead of bytes.
  RateMeter start_rate_{kAveragingTime};
  RateMeter initial_data_rate_{kAveragingTime};
  RateMeter later_data_rate_{kAveragingTime};
  Duration mean_rtt_ = 100ms;
  ArrivalHistory arrivals_;
  AdmissionLimiter limiter_;
  Instant last_draining_time_ = kDistantPast;
};

}  // namespace vantage
