#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "base/error.h"
#include "link/link_context.h"
#include "overload/admission_controller.h"
#include "overload/fair_share.h"
#include "overload/gap_controller.h"
#include "overload/open_throttle.h"
#include "overload/recent_openers.h"
#include "overload/refusal_period.h"
#include "overload/relay_admission.h"
#include "overload/service_rate_meter.h"
#include "overload/upload_window.h"
#include "stream/stream_multiplexer.h"

// Measures each bottleneck of interactive traffic for its AdmissionController.
namespace vantage {

// Refuses new streams while the interactive demand of all sessions exceeds the node's uplink, its
// downlink or its CPU.
class NodeAdmission {
 public:
  explicit NodeAdmission(LinkContext& context)
      : context_(context), update_timer_(context.runtime, [this] { HandleUpdateTimer(); }) {}

 private:
  friend class SessionAdmission;
  using Arrival = AdmissionController::Arrival;
  using Sample = AdmissionController::Sample;

  // One session's part of each bottleneck.
  struct Usage {
    DemandMeter demand;
    FairShare::Member uplink{demand};
    FairShare::Member downlink{demand};
    FairShare::Member cpu{demand};
  };

  AdmissionController CreateController(Bottleneck bottleneck) const {
    return AdmissionController(bottleneck, context_.tuning.queue_time_admission);
  }
  Result<> AdmitStream(const Arrival& arrival, bool is_own_stream, Duration rtt,
                       const Usage& usage);
  // The strictest of the three.
  OpenLimitFrame GetOpenLimit() const;
  Duration GetAnnouncedIncastDelay() const;
  bool ArePeersOpeningMost() const { return own_stream_fraction_ < 0.5; }
  // Call for each stream of a peer. See GapController.
  Duration AssignGap();
  bool NeedsUpdates() const;
  void StartUpdates();
  void HandleUpdateTimer();
  Sample SampleUplink() const;
  Sample SampleDownlink() const;
  Sample SampleCpu(const Sample& uplink);
  // Returns false if the LoadShedder, or the backlog of replies, refuses the stream.
  bool TryPassShedder(const Arrival& arrival, const Usage& usage);
  OpenLimitFrame GetCpuLimit() const;
  double GetUplinkQueuedBytes() const;
  Instant GetNow() const { return context_.runtime.GetNow(); }

  LinkContext& context_;
  // The base round trip of recent streams' routes.
  Duration mean_rtt_ = 100ms;
  double own_stream_fraction_ = 0;
  double admitted_count_ = 0;
  // Of interactive stream data.
  double backlog_bytes_ = 0;
  double requeued_bytes_ = 0;
  double sent_bytes_ = 0;
  // See StreamGrowth.
  Sample::Totals received_;
  RateMeter later_data_rate_{1s};
  // The backlog when the event loop last kept up. Any more waits for the CPU.
  double route_backlog_bytes_ = 0;
  ServiceRateMeter cpu_meter_;

  AdmissionController uplink_ = CreateController(Bottleneck::kUplink);
  AdmissionController downlink_ = CreateController(Bottleneck::kDownlink);
  AdmissionController cpu_ = CreateController(Bottleneck::kCpu);
  FairShare uplink_share_;
  FairShare downlink_share_;
  FairShare cpu_share_;
  GapController downlink_gap_;
  // Counts the streams that openers have refused for their UploadWindow.
  ExponentialMovingSum window_refusals_;
  // Of the refusals that openers report in an incast, while no limit applies.
  RefusalPeriod incast_refusals_;
  RecentOpeners openers_;
  // The sessions own these. An entry ends with its last session.
  std::map<NodeId, std::weak_ptr<RelayAdmission>> relays_;
  Timer update_timer_;
};

// Refuses new streams while a session's interactive demand exceeds its route, or the node's.
class SessionAdmission {
 public:
  // The interactive priority of the circuit in use.
  struct RouteState {
    Duration queue_delay{};
    Duration base_rtt{};
    uint64_t bytes_in_flight = 0;
    // The wait behind other interactive packets, in relays or in the next hop's downlink.
    Duration shared_wait{};
    Bandwidth delivery_rate;
    // Unlike SetBacklog(), also while the session is stalled.
    uint64_t backlog_bytes = 0;
    // The first relay's reports are overdue, so the outstanding bytes do not wait at the responder.
    bool is_relay_overdue = false;
    RelayAdmission::LinkState link;
    // See CircuitHealth.
    Instant unanswered_since = kDistantFuture;
    // As the first relay reports it for its own downlink, or zero.
    Duration relay_incast_delay{};
    // Of the first hop. See BottleneckModel::IsBufferOverflowing().
    bool has_full_buffer = false;
    // The session has another circuit.
    bool has_alternative = false;
  };

  // What a circuit has delivered at the interactive priority.
  struct Delivery {
    CircuitNumber circuit_number = 0;
    uint64_t total_bytes = 0;
    // See RelayAdmission::HandleAck().
    Duration delay{};
  };

  // `node` must outlive this object. `send_frame` must cause a packet that calls WriteFrame().
  SessionAdmission(
      NodeAdmission& node, bool is_opener, std::function<void()> send_frame = [] {})
      : node_(node), is_opener_(is_opener), send_frame_(std::move(send_frame)) {}
  SessionAdmission(const SessionAdmission&) = delete;
  SessionAdmission& operator=(const SessionAdmission&) = delete;
  ~SessionAdmission();

  // The first relay of the interactive circuit, or std::nullopt on the direct path.
  void SetRelay(std::optional<NodeId> relay_id);
  // See RoutedSession for both.
  void HandlePathFault() { node_.downlink_ = AdmissionController(Bottleneck::kDownlink); }
  void ExpectRouteChange(Instant time) { route_change_time_ = time; }
  // The capacity and the queue of the former route do not limit the next.
  void HandleRouteChange() {
    route_ = node_.CreateController(Bottleneck::kRoute);
    upload_window_.HandleRouteChange(GetNow());
  }
  // Call for each acknowledgment of interactive packets on that circuit.
  void HandleAck(const Delivery& delivery);

  // These count interactive stream data.
  void SetBacklog(uint64_t backlog_bytes);
  void AddSentBytes(size_t size);
  // Lost data returns to the backlog, but is no new demand.
  void AddRequeuedBytes(int64_t size);
  void AddReceivedData(const StreamGrowth& growth);

  // Call for each packet of the session.
  void HandleFrames(const PacketFrames& frames);
  // Writes the responder's limit or the opener's demand, if there is one.
  void WriteFrame(const StreamMultiplexer::OpenCounts& counts, ByteWriter& writer);

  // Call once for each new stream.
  Result<> AdmitStream(const StreamMultiplexer::OpenCounts& counts, const RouteState& route);
  // At the opener: the part of its new streams that the responder is expected to accept.
  double GetOpenFraction(Duration rtt) const { return throttle_.GetOpenFraction(GetNow(), rtt); }
  // At the opener: an access link or a CPU causes refusals, as it would on any route.
  bool IsEndpointOverloaded() const {
    return node_.GetOpenLimit().IsLimiting() || IsPeerOverloaded();
  }
  bool IsPeerOverloaded() const;
  OpenLimitFrame GetNodeLimit() const { return node_.GetOpenLimit(); }
  // At the opener: the limit that the responder has last announced.
  const OpenLimitFrame& GetLimit() const { return throttle_.GetLimit(); }
  // The longest recent wait of the opener's uploads behind those of others, or zero. Its
  // acknowledgments wait with them.
  Duration GetUploadWait() const;
  // At the opener: the responder's downlink is overloaded, and its queue has drained.
  bool IsGapped() const;
  // The route or its first relay causes refusals.
  bool IsOverloaded() const;
  // See AdmissionController::IsCongested(), for the route and the node. `incast_delay` is the queue
  // in the next hop's downlink.
  bool IsCongested(Duration incast_delay) const;
  // How long a lasting backlog waits to be sent, or would if no stream were refused.
  Duration GetWait() const;

 private:
  Instant GetNow() const { return node_.GetNow(); }
  // False while the uplink drains or the event loop is slow.
  bool IsBacklogWaitingForRoute() const;
  AdmissionController::Sample SampleRoute(const RouteState& route);
  // At the responder: returns the streams since the previous call, of `open_count` in all.
  AdmissionController::Arrival CountDemand(uint64_t open_count);
  // At the responder: the opener has reported new refusals.
  void HandleRefusalReport();
  void RecordUploadWait(Duration wait);
  void ReportRefusals(Duration min_interval);
  bool IsLimitedByRelay() const;
  // Returns how many further streams are within this session's share of each limiting bottleneck.
  uint64_t CountSpareStreams() const;
  Result<> ApplyOwnLimits(const StreamMultiplexer::OpenCounts& counts, const RouteState& route);
  void AddAdmittedStream();
  RecentOpeners::Opener CreateOpener();
  Result<> ApplyResponderLimits(const RouteState& route);

  NodeAdmission& node_;
  bool is_opener_;
  std::function<void()> send_frame_;
  double admitted_count_ = 0;
  double backlog_bytes_ = 0;
  double requeued_bytes_ = 0;
  double sent_bytes_ = 0;
  RateMeter send_rate_{300ms};
  NodeAdmission::Usage usage_;
  Instant backlog_start_time_;
  Instant route_change_time_ = kDistantPast;
  // At the opener.
  OpenThrottle throttle_;
  UploadWindow upload_window_;
  RefusalPeriod first_hop_refusals_;
  Instant refusal_report_time_ = kDistantPast;
  Duration upload_wait_{};
  Instant upload_queue_time_ = kDistantPast;
  // At the responder: what the opener has reported, and what the node has counted.
  DemandFrame reported_demand_;
  DemandFrame counted_demand_;
  uint64_t internal_count_ = 0;
  // The last frame had a limit, and no room in the share.
  bool is_share_exhausted_ = false;
  RecentOpeners::Opener opener_ = CreateOpener();
  Duration open_gap_{};
  ServiceRateMeter send_meter_;
  AdmissionController route_ = node_.CreateController(Bottleneck::kRoute);
  std::optional<NodeId> relay_id_;
  // Null on the direct path.
  std::shared_ptr<RelayAdmission> relay_;
  RelayAdmission::Sender relay_sender_{.opener = CreateOpener(),
                                       .usage = FairShare::Member(usage_.demand)};
  std::optional<Delivery> last_delivery_;
};

}  // namespace vantage
