#pragma once

#include "base/rate_meter.h"
#include "overload/load_monitor.h"

namespace vantage {

// Admission control for the CPU of a node with hundreds of links. It does nothing at other nodes.
//
// Most peers of such a node send too rarely to follow an announced limit, and all of them retry
// once the queue exceeds their timeouts. So each request, for a stream or a handshake, is judged by
// its own wait, and no estimate of the capacity can go stale. See docs/internals/overload.md.
class LoadShedder {
 public:
  static constexpr Duration kTimeoutDelay = 2s;

  // `load` must outlive this object.
  explicit LoadShedder(LoadMonitor& load) : load_(load) {}

  // Call once for the request for a stream that is being handled. Returns false to refuse it.
  bool AdmitRequest(Instant now);
  // The same for a handshake. Its opener can wait, so it gives way first, and throttles no stream.
  bool AdmitHandshake(Instant now);
  // Call for each new stream. It stands for `offered_count`, with those that its opener refused.
  void CountStream(Instant now, double offered_count, bool is_admitted);
  // The part of their streams that openers should send, as in gRPC's adaptive throttling.
  double GetOpenFraction(Instant now) const;
  double GetAdmittedStreamsPerSecond(Instant now) const {
    return admitted_rate_.GetRate(now).ToBytesPerSecond();
  }

  // Returns false for a datagram whose sender has timed out. Dropping it costs far less than
  // handling it, which bounds the wait.
  bool AdmitDatagram(Instant now, Instant receive_time);
  // True once drops have outlasted the backlog that began them. A missing answer then says nothing
  // about a peer or a route. Probes of thousands of peers would take the CPU time that their
  // answers need, so timeouts wait for kTimeoutDelay.
  bool IsDroppingInput(Instant now) const { return now < dropping_end_time_; }
  // How much longer the acknowledgment of a request waits for the reply, which a late event loop
  // reads a whole turn later. The peer's timeouts allow for three times the lateness.
  Duration GetAckDelay(Instant now) const;

 private:
  Duration GetMaxWait(Instant now) const;
  void RecordRefusal(Instant now);

  LoadMonitor& load_;
  // Of a series of drops without a long gap.
  Instant first_drop_time_ = kDistantPast;
  Instant last_drop_time_ = kDistantPast;
  Instant dropping_end_time_ = kDistantPast;
  Instant refusal_time_ = kDistantPast;
  // The streams per second that were being admitted at the last refusal.
  double stream_capacity_ = 0;
  // Of the last request that met no standing queue.
  Instant queue_start_time_;
  // The meters count requests instead of bytes. The first two use the time of arrival.
  Instant arrival_time_ = kDistantPast;
  RateMeter recent_arrival_rate_{100ms};
  RateMeter usual_arrival_rate_{2s};
  RateMeter offered_rate_{300ms};
  RateMeter admitted_rate_{300ms};
  RateMeter handshake_rate_{300ms};
};

}  // namespace vantage
