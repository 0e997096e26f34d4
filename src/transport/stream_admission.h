#pragma once

#include "base/error.h"
#include "link/link_context.h"
#include "scheduler/egress_scheduler.h"
#include "stream/stream_multiplexer.h"
#include "transport/downlink_admission.h"
#include "transport/open_throttle.h"
#include "transport/overload_detector.h"

namespace vantage {

// Refuses new streams while the interactive demand of all sessions exceeds the node's uplink, its
// downlink or its event loop.
class NodeAdmission {
 public:
  NodeAdmission(LinkContext& context, const EgressScheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

 private:
  friend class SessionAdmission;

  // About a round trip, after which openers have applied a limit.
  static constexpr Duration kRateAveragingTime = 300ms;

  Result<> AdmitOwnStream();
  // See DownlinkAdmission::AddPeerStream().
  Result<> AdmitPeerStream(double open_count, double refusal_count);
  // Returns the sending resource that has no room for a new stream, if any.
  std::optional<Bottleneck> FindBottleneck(double offered_count);
  OpenLimitFrame MakeLimit(Bottleneck bottleneck, double open_fraction = 1) const;
  // What openers are asked to apply, if anything.
  std::optional<OpenLimitFrame> GetOpenLimit() const;
  uint64_t GetQueuedBytes() const;

  LinkContext& context_;
  const EgressScheduler& scheduler_;
  InteractiveLoad load_;
  OverloadDetector detector_;
  DownlinkAdmission downlink_{context_.downlink.GetFloodMonitor()};

  // Of the peers' streams, wherever they were refused. They count streams instead of bytes.
  RateMeter admitted_rate_{kRateAveragingTime};
  RateMeter refused_rate_{kRateAveragingTime};
  Bottleneck last_bottleneck_ = Bottleneck::kUplink;
  OpenLimitFrame open_limit_;
  Instant open_limit_end_time_ = kDistantPast;
};

// Refuses new streams while a session's interactive demand exceeds its route, or the node's.
class SessionAdmission {
 public:
  // `node` must outlive this object.
  SessionAdmission(NodeAdmission& node, bool is_opener) : node_(node), is_opener_(is_opener) {}
  SessionAdmission(const SessionAdmission&) = delete;
  SessionAdmission& operator=(const SessionAdmission&) = delete;
  ~SessionAdmission() { SetBacklog(0); }

  // Both count interactive stream data.
  void SetBacklog(uint64_t backlog_bytes);
  void AddSentBytes(size_t size);

  // Counts interactive data.
  void AddReceivedData(const StreamGrowth& growth) { node_.downlink_.AddData(GetNow(), growth); }
  // Call for each packet of the session.
  void HandleFrames(Lane lane, const PacketFrames& frames);
  // Writes the responder's limit or the opener's demand, if there is one.
  void WriteFrame(const StreamMultiplexer::OpenCounts& counts, ByteWriter& writer) const;

  // Call once for each new stream, with the queueing delay and base round trip of the route.
  Result<> AdmitStream(const StreamMultiplexer::OpenCounts& counts, Duration queue_delay,
                       Duration rtt);
  // The route causes refusals.
  bool IsOverloaded() const { return detector_.IsOverloaded(GetNow()); }
  // See OverloadDetector::IsCongested(), for the route and the node. `flood_delay` is the queue in
  // the next hop's downlink.
  bool IsCongested(Duration flood_delay) const;
  // How long a lasting backlog waits to be sent, or would if no stream were refused.
  Duration GetWait() const;

 private:
  Instant GetNow() const { return node_.context_.runtime.GetNow(); }
  OpenLimitFrame MakeRouteLimit(double open_fraction = 1) const;

  NodeAdmission& node_;
  bool is_opener_;
  RateMeter send_rate_{300ms};
  Instant backlog_start_time_;
  InteractiveLoad load_;
  OverloadDetector detector_;
  // At the opener.
  OpenThrottle throttle_;
  // At the responder: what the opener has reported, and what the node has counted.
  DemandFrame reported_demand_;
  DemandFrame counted_demand_;
};

}  // namespace vantage
