#pragma once

#include "base/rate_meter.h"
#include "base/timer.h"
#include "overload/load_monitor.h"

namespace vantage {

// Admission control for the CPU of a node with hundreds of links. It does nothing at other nodes.
//
// Most peers of such a node send too rarely to follow an announced limit, and all of them retry
// once the queue exceeds their timeouts. So each request is judged by its own wait, and no estimate
// of the capacity can go stale. A queue that drains causes no refusal. See
// docs/internals/overload.md.
class LoadShedder {
 public:
  static constexpr Duration kTimeoutDelay = 2s;

  // Both must outlive this object.
  LoadShedder(const Runtime& runtime, LoadMonitor& load) : runtime_(runtime), load_(load) {}

  // Call for each datagram other than bulk, which the event loop reads late on purpose.
  void MeasureWait(Instant now, Instant receive_time);
  // Call once for the request for a stream that is being handled. `has_reply_backlog`: a long queue
  // of replies waits for the CPU, which the wait of a request does not show. Returns false to
  // refuse it.
  bool AdmitRequest(Instant now, bool has_reply_backlog);
  // Call for each incoming handshake, admitted or not.
  void CountHandshake() { handshake_rate_.Add(arrival_time_, 1); }
  // Call for each new stream. It stands for `offered_count`, with those that its opener refused.
  void CountStream(Instant now, double offered_count, bool is_admitted);
  // The part of their streams that openers should send, as in gRPC's adaptive throttling.
  double GetOpenFraction(Instant now) const;
  // Per second in which the host runs.
  double GetAdmittedStreamsPerSecond() const {
    return admitted_rate_.GetRate(GetRunningClock()).ToBytesPerSecond();
  }

  // Returns false for a datagram whose sender has timed out. Dropping it costs far less than
  // handling it, which bounds the wait.
  bool AdmitDatagram(Instant now, Instant receive_time);
  // True for as long as the backlog of a stall of the host may need to drain.
  bool FollowsStall() const;
  // True if the datagram that is being handled has waited for longer than its sender's timeout.
  bool IsInputOverdue() const;
  // True once drops have outlasted the backlog that began them. A missing answer then says nothing
  // about a peer or a route. Probes of thousands of peers would take the CPU time that their
  // answers need, so timeouts wait for kTimeoutDelay.
  bool IsDroppingInput(Instant now) const { return now < dropping_end_time_; }
  // How much longer the acknowledgment of a request waits for the reply, which a late event loop
  // reads a whole turn later. The peer's timeouts allow for three times the lateness.
  Duration GetAckDelay(Instant now) const;

 private:
  bool IsOverloaded(Instant now) const;
  bool CanQueueDrain() const;
  Instant GetRunningClock() const { return Instant() + runtime_.GetRunningTime(); }

  const Runtime& runtime_;
  LoadMonitor& load_;
  // Of a series of drops without a long gap.
  Instant first_drop_time_ = kDistantPast;
  Instant last_drop_time_ = kDistantPast;
  Instant dropping_end_time_ = kDistantPast;
  // The latest evidence of an overload.
  Instant overload_time_ = kDistantPast;
  // The streams per second that were being admitted then.
  double stream_capacity_ = 0;
  // On the running clock: when a datagram last met no queue, when one last waited for a long stall,
  // and when the last one was handled.
  Instant drain_time_;
  Instant stall_time_ = kDistantPast;
  Instant handling_time_;
  // On that clock: since when every request has met a backlog of replies.
  Instant reply_backlog_time_ = kDistantFuture;
  // Of the last datagram: its arrival, and how long it would have waited on a host that does not
  // stall.
  Instant arrival_time_;
  Duration work_wait_{};
  // The meters count requests instead of bytes. The first three use the time of arrival, and the
  // last the running clock.
  RateMeter recent_arrival_rate_{100ms};
  RateMeter usual_arrival_rate_{2s};
  RateMeter handshake_rate_{500ms};
  RateMeter offered_rate_{300ms};
  RateMeter admitted_rate_{300ms};
};

}  // namespace vantage
