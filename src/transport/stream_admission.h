#pragma once

#include "base/error.h"
#include "link/link_context.h"
#include "scheduler/egress_scheduler.h"
#include "transport/overload_detector.h"

namespace vantage {

// Refuses new streams while the interactive demand of all sessions exceeds the node's uplink or its
// event loop.
class NodeAdmission {
 public:
  NodeAdmission(LinkContext& context, const EgressScheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

 private:
  friend class SessionAdmission;

  Result<> AdmitStream();
  uint64_t GetQueuedBytes() const;

  LinkContext& context_;
  const EgressScheduler& scheduler_;
  InteractiveLoad load_;
  OverloadDetector detector_;
};

// Refuses new streams while a session's interactive demand exceeds its route, or the node's.
class SessionAdmission {
 public:
  // `node` must outlive this object.
  explicit SessionAdmission(NodeAdmission& node) : node_(node) {}
  SessionAdmission(const SessionAdmission&) = delete;
  SessionAdmission& operator=(const SessionAdmission&) = delete;
  ~SessionAdmission() { SetBacklog(0); }

  // Both count interactive stream data.
  void SetBacklog(uint64_t backlog_bytes);
  void AddSentBytes(size_t size);

  // Call once for each new stream, with the queueing delay and base round trip of the route.
  Result<> AdmitStream(Duration queue_delay, Duration rtt);
  // The route causes refusals.
  bool IsOverloaded() const { return detector_.IsOverloaded(GetNow()); }
  // See OverloadDetector::IsCongested(), for the route and the node.
  bool IsCongested() const;
  // How long a lasting backlog waits to be sent, or would if no stream were refused.
  Duration GetWait() const;

 private:
  Instant GetNow() const { return node_.context_.runtime.GetNow(); }

  NodeAdmission& node_;
  RateMeter send_rate_{300ms};
  Instant backlog_start_time_;
  InteractiveLoad load_;
  OverloadDetector detector_;
};

}  // namespace vantage
