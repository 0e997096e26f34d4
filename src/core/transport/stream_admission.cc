#include "transport/stream_admission.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

namespace vantage {
namespace {

// Enough for the opener to prefer any other route.
constexpr Duration kOverloadedWait = 1s;
// A shorter backlog is a burst, or a transfer that is about to be classified as bulk.
constexpr Duration kMinBacklogTime = 1s;
// Of the node's limit, while a link is overloaded.
constexpr Duration kUpdateInterval = 25ms;
// A longer incast is announced. At ten times the capacity, each 10 ms more admits 100 ms of queue.
constexpr Duration kMinAnnouncedIncastDelay = 30ms;
// Between an opener's reports of a full UploadWindow.
constexpr Duration kRefusalReportInterval = 100ms;
// Between its reports of refusals in a longer gap. If they waited for the next stream, the
// responder would take the admitted streams for the whole demand, and end the overload.
constexpr Duration kGapReportInterval = 400ms;
// A burst can fill the window of one or two openers by chance.
constexpr double kMaxBurstRefusalCount = 3;
constexpr Duration kRefusalAveragingTime = 300ms;
// Packets of several peers arrive unevenly, however their streams are paced, so the mean delay must
// be this much lower for the same tail.
constexpr double kUploadDelayWeight = 1.8;
constexpr double kReplyDelayWeight = 1.1;
// For the same reason, requests can replace only this part of what a downlink carries with bulk.
constexpr double kUsableDownlinkFraction = 0.6;
// Data that is unacknowledged for this long beyond a round trip is lost, or in an announced incast.
constexpr Duration kMaxAckLateness = 200ms;
// Behind a longer incast at the first relay, an opener adds no upload to those that wait. The
// responder's pause would have to cross the same queue.
constexpr Duration kMaxRelayIncastDelay = 300ms;
// Behind a buffer that another program keeps full, uploads that fit wait for less than this.
constexpr Duration kMaxFirstHopWait = 250ms;
// An opener that is about to leave its route ignores the pause, and its change crosses the queue.
constexpr Duration kRouteChangeGrace = 1100ms;
// Keeps waits finite.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.1);
// Streams that wait behind less are about to leave.
constexpr double kMaxFlightBytes = 20'000;
// One stream stands for at most this many, which is the lowest open fraction above 0.
constexpr double kMaxOfferedCount = 255;
// The part of a full packet that is stream data.
constexpr double kPayloadFraction = 0.92;
// The CPU's controller counts each stream as this many bytes.
constexpr double kCpuStreamSize = 10'000;
// If fewer streams wait for the CPU, its delay has another cause, which refusals would not remove.
constexpr double kMinCpuQueueCount = 5;
// Of the replies that wait for the CPU, which the wait of a request does not show.
constexpr double kMaxCpuBacklogBytes = 2'000'000;

// Raises `count` to `total`, and returns by how much.
double AdvanceCount(uint64_t& count, uint64_t total) {
  const uint64_t old_count = std::exchange(count, std::max(count, total));
  return std::min(static_cast<double>(count - old_count), kMaxOfferedCount);
}

Result<> MakeRefusal(const OpenLimitFrame& limit) {
  if (limit.bottleneck == Bottleneck::kCpu) {
    return MakeError(ErrorCode::kOverloaded,
                     "stream refused: the CPU is overloaded: max_streams_per_s={:.0f}",
                     limit.capacity.ToBytesPerSecond() / kCpuStreamSize);
  }
  constexpr std::array<std::string_view, 3> kNames = {"route", "node", "downlink"};
  return MakeError(ErrorCode::kOverloaded,
                   "stream refused: interactive demand exceeds {}_mbit={:.1f}",
                   kNames[static_cast<size_t>(limit.bottleneck)], limit.capacity.ToMbps());
}

OpenLimitFrame CombineLimits(const OpenLimitFrame& first, const OpenLimitFrame& second) {
  OpenLimitFrame limit =
      second.open_fraction < first.open_fraction || !first.IsLimiting() ? second : first;
  limit.pause = std::max(first.pause, second.pause);
  limit.incast_delay = std::max(first.incast_delay, second.incast_delay);
  return limit;
}

}  // namespace

// Unless the node holds it back, the backlog waits for the sessions' own routes.
double NodeAdmission::GetUplinkQueuedBytes() const {
  const InteractiveShaper& shaper = context_.uplink.GetInteractiveShaper(GetNow());
  return shaper.GetFifoBytes() + (shaper.IsBlocking(GetNow()) ? backlog_bytes_ : 0);
}

NodeAdmission::Sample NodeAdmission::SampleUplink() const {
  const Instant now = GetNow();
  const InteractiveShaper& shaper = context_.uplink.GetInteractiveShaper(now);
  return {.totals = {admitted_count_, sent_bytes_ + backlog_bytes_ - requeued_bytes_, sent_bytes_},
          .service_rate = shaper.IsBlocking(now)
                              ? std::optional(shaper.GetRate() * kPayloadFraction)
                              : std::nullopt,
          .queued_bytes = GetUplinkQueuedBytes(),
          .delay = shaper.GetQueueDelay(now),
          .rtt = mean_rtt_,
          .total_bytes = static_cast<double>(context_.counters.bytes_sent)};
}

// Most of the queue is in the peers, or has overflowed the FIFO.
NodeAdmission::Sample NodeAdmission::SampleDownlink() const {
  const Instant now = GetNow();
  const IncastMonitor& monitor = context_.downlink.GetIncastMonitor();
  Sample sample{.totals = received_,
                .is_queue_hidden = true,
                .delay = Scale(monitor.GetMeanDelay(now),
                               ArePeersOpeningMost() ? kUploadDelayWeight : kReplyDelayWeight),
                .rtt = mean_rtt_,
                .has_random_arrivals = ArePeersOpeningMost(),
                .total_bytes =
                    kUsableDownlinkFraction * static_cast<double>(context_.counters.bytes_received),
                .open_stream_rate = later_data_rate_.GetRate(now),
                .open_gap = ArePeersOpeningMost() ? downlink_gap_.GetGap() : Duration()};
  if (const std::optional<Bandwidth> rate = monitor.GetIncastRate(now)) {
    sample.service_rate = (*rate * kPayloadFraction) - sample.open_stream_rate;
    sample.queued_bytes = rate->GetBytesIn(monitor.GetIncastDelay(now));
  }
  return sample;
}

NodeAdmission::Sample NodeAdmission::SampleCpu(const Sample& uplink) {
  const Instant now = GetNow();
  const double byte_count = admitted_count_ * kCpuStreamSize;
  const Duration delay = context_.load.GetDelay(now);
  // A reply waits for the event loop about as long as its request has. One stall must not count.
  Sample sample{.totals = {admitted_count_, byte_count, byte_count - backlog_bytes_},
                .is_queue_hidden = true,
                .delay = 2 * std::min(context_.load.GetLatestDelay(), 4 * delay),
                .rtt = mean_rtt_};
  // The limit must not grow until the uplink is the bottleneck.
  sample.delay +=
      uplink.delay +
      uplink.service_rate.value_or(Bandwidth::Unlimited()).GetTransferTime(uplink.queued_bytes);
  if (delay < LoadMonitor::kMinLateness) {
    cpu_meter_.Reset();
    route_backlog_bytes_ = backlog_bytes_;
    return sample;
  }
  // The LoadShedder replaces the controller.
  if (context_.load.HasManyLinks()) {
    return sample;
  }
  const double unsent_bytes = std::max(0.0, backlog_bytes_ - route_backlog_bytes_);
  // Behind refusals, the CPU's queue no longer shows how many streams it could serve.
  const Bandwidth known_rate = cpu_.GetOpenLimit(now).capacity;
  const std::optional<Bandwidth> measured_rate =
      cpu_.IsOverloaded(now) ? known_rate : cpu_meter_.MeasureRate(now, byte_count - unsent_bytes);
  if (!measured_rate) {
    return sample;
  }
  const Bandwidth rate = std::max(*measured_rate, known_rate);
  const double queued_bytes = rate.GetBytesIn(delay) + unsent_bytes;
  if (queued_bytes >= kMinCpuQueueCount * kCpuStreamSize) {
    sample.service_rate = rate;
    sample.queued_bytes = queued_bytes;
  }
  return sample;
}

bool NodeAdmission::TryPassShedder(const Arrival& arrival, const Usage& usage) {
  const bool has_backlog =
      context_.load.HasManyLinks() && backlog_bytes_ - route_backlog_bytes_ > kMaxCpuBacklogBytes;
  const bool is_admitted = context_.shedder.AdmitRequest(GetNow(), has_backlog) ||
                           cpu_share_.CountSpareStreams(GetNow(), usage.cpu) > 0;
  context_.shedder.CountStream(GetNow(), arrival.opened_count + arrival.refused_count, is_admitted);
  return is_admitted;
}

OpenLimitFrame NodeAdmission::GetCpuLimit() const {
  const Instant now = GetNow();
  if (!context_.load.HasManyLinks()) {
    return cpu_.GetOpenLimit(now);
  }
  OpenLimitFrame limit{.bottleneck = Bottleneck::kCpu};
  limit.open_fraction = context_.shedder.GetOpenFraction(now);
  limit.capacity = Bandwidth::FromBytesPerSecond(context_.shedder.GetAdmittedStreamsPerSecond() *
                                                 kCpuStreamSize);
  return limit;
}

Result<> NodeAdmission::AdmitStream(const Arrival& arrival, bool is_own_stream, Duration rtt,
                                    const Usage& usage) {
  const Instant now = GetNow();
  mean_rtt_ += (rtt - mean_rtt_) / 16;
  own_stream_fraction_ += ((is_own_stream ? 1 : 0) - own_stream_fraction_) / 16;
  context_.load.GetBulkThrottle().SetRequestRtt(mean_rtt_);
  const auto add_arrival = [&](AdmissionController& controller, const Sample& sample,
                               Duration age) {
    controller.AddArrival(now,
                          {.age = is_own_stream ? Duration() : age,
                           .opened_count = arrival.opened_count,
                           .refused_count = arrival.refused_count,
                           .follows_stall = context_.shedder.FollowsStall()},
                          sample);
    return sample;
  };
  const Sample uplink = add_arrival(uplink_, SampleUplink(), {});
  const Sample cpu = add_arrival(cpu_, SampleCpu(uplink), context_.load.GetLatestDelay());
  const Sample downlink = add_arrival(downlink_, SampleDownlink(),
                                      context_.downlink.GetIncastMonitor().GetIncastDelay(now));
  StartUpdates();
  if (cpu_.IsOverloaded(now)) {
    context_.load.HandleRefusals(now);
  }
  if (uplink_.IsOverloaded(now)) {
    context_.uplink.GetInteractiveShaper(now).HandleRefusals(now);
  }
  if (!TryPassShedder(arrival, usage)) {
    return MakeRefusal(GetCpuLimit());
  }
  if (!is_own_stream && (cpu_.IsInGracePeriod(now) || uplink_.IsInGracePeriod(now))) {
    ++admitted_count_;
    return {};
  }
  if (!cpu_share_.TryAdmit(now, usage.cpu, cpu_, cpu)) {
    return MakeRefusal(cpu_.GetOpenLimit(now));
  }
  if (!uplink_share_.TryAdmit(now, usage.uplink, uplink_, uplink)) {
    return MakeRefusal(uplink_.GetOpenLimit(now));
  }
  // A peer's request has crossed the downlink already, so only its opener can spare that.
  if (is_own_stream && !downlink_share_.TryAdmit(now, usage.downlink, downlink_, downlink)) {
    return MakeRefusal(downlink_.GetOpenLimit(now));
  }
  ++admitted_count_;
  return {};
}

OpenLimitFrame NodeAdmission::GetOpenLimit() const {
  const Instant now = GetNow();
  OpenLimitFrame downlink = downlink_.GetOpenLimit(now);
  downlink.incast_delay = GetAnnouncedIncastDelay();
  if (downlink_.IsOverloaded(now) && ArePeersOpeningMost()) {
    downlink.open_gap = downlink_gap_.GetGap();
  }
  return CombineLimits(CombineLimits(GetCpuLimit(), uplink_.GetOpenLimit(now)), downlink);
}

Duration NodeAdmission::GetAnnouncedIncastDelay() const {
  const Duration delay = context_.downlink.GetIncastMonitor().GetIncastDelay(GetNow());
  return delay > kMinAnnouncedIncastDelay ? delay : Duration();
}

bool NodeAdmission::NeedsUpdates() const {
  return GetAnnouncedIncastDelay() > Duration::zero() || downlink_.IsOverloaded(GetNow()) ||
         uplink_.IsDraining(GetNow());
}

void NodeAdmission::StartUpdates() {
  if (!update_timer_.IsArmed() && NeedsUpdates()) {
    update_timer_.ArmAt(GetNow());
  }
}

// While openers pause, no stream arrives that would sample the queue or carry a limit back.
void NodeAdmission::HandleUpdateTimer() {
  if (!NeedsUpdates()) {
    return;
  }
  const Instant now = GetNow();
  const bool is_draining = downlink_.IsDraining(now);
  if (is_draining) {
    downlink_.AddArrival(now, {.opened_count = 0}, SampleDownlink());
  }
  const OpenLimitFrame limit = GetOpenLimit();
  const size_t opener_count = openers_.RenewLimits(now, limit);
  if (is_draining) {
    downlink_gap_.Restart(now + limit.pause + mean_rtt_, opener_count,
                          downlink_.GetStreamInterval());
  }
  update_timer_.ArmAfter(kUpdateInterval);
}

Duration NodeAdmission::AssignGap() {
  return downlink_.IsOverloaded(GetNow())
             ? downlink_gap_.AssignGap(GetNow(), downlink_.GetStreamInterval(), mean_rtt_)
             : Duration();
}

SessionAdmission::~SessionAdmission() {
  SetBacklog(0);
  SetRelay(std::nullopt);
}

void SessionAdmission::SetRelay(std::optional<NodeId> relay_id) {
  if (relay_id == relay_id_) {
    return;
  }
  relay_sender_.usage.unlink();
  if (relay_id_) {
    relay_->ChangeBacklog(backlog_bytes_, 0);
    if (std::exchange(relay_, nullptr).use_count() == 1) {
      node_.relays_.erase(*relay_id_);
    }
  }
  relay_id_ = relay_id;
  upload_window_.HandleRouteFault(GetNow());
  relay_sender_.opener.unlink();
  relay_sender_.is_exempt = false;
  if (relay_id) {
    std::weak_ptr<RelayAdmission>& entry = node_.relays_[*relay_id];
    relay_ = entry.expired()
                 ? std::make_shared<RelayAdmission>(node_.context_.runtime,
                                                    node_.context_.tuning.queue_time_admission)
                 : entry.lock();
    entry = relay_;
    relay_->ChangeBacklog(0, backlog_bytes_);
  }
}

void SessionAdmission::HandleAck(const Delivery& delivery) {
  const std::optional<Delivery> previous = std::exchange(last_delivery_, delivery);
  if (relay_ != nullptr && previous && previous->circuit_number == delivery.circuit_number) {
    relay_->HandleAck(relay_sender_,
                      static_cast<double>(delivery.total_bytes - previous->total_bytes),
                      delivery.delay);
  }
}

void SessionAdmission::SetBacklog(uint64_t backlog_bytes) {
  if (backlog_bytes_ == 0) {
    backlog_start_time_ = GetNow();
    send_meter_.Reset();
  }
  const auto byte_count = static_cast<double>(backlog_bytes);
  if (relay_ != nullptr) {
    relay_->ChangeBacklog(backlog_bytes_, byte_count);
  }
  usage_.uplink.SetBacklog(byte_count);
  relay_sender_.usage.SetBacklog(byte_count);
  node_.backlog_bytes_ += byte_count - std::exchange(backlog_bytes_, byte_count);
}

void SessionAdmission::AddSentBytes(size_t size) {
  const auto byte_count = static_cast<double>(size);
  send_rate_.Add(GetNow(), byte_count);
  sent_bytes_ += byte_count;
  node_.sent_bytes_ += byte_count;
  node_.uplink_share_.AddBytes(GetNow(), usage_.uplink, byte_count);
  node_.cpu_share_.AddBytes(GetNow(), usage_.cpu, byte_count);
  if (relay_ != nullptr) {
    relay_->AddSentBytes(byte_count);
    relay_->GetShare().AddBytes(GetNow(), relay_sender_.usage, byte_count);
  }
}

void SessionAdmission::AddRequeuedBytes(int64_t size) {
  // Behind a relay, only retransmissions show the route's controller a queue that they sustain.
  requeued_bytes_ += relay_ == nullptr ? static_cast<double>(size) : 0;
  node_.requeued_bytes_ += static_cast<double>(size);
  if (relay_ != nullptr) {
    relay_->AddSentBytes(-static_cast<double>(size));
  }
}

void SessionAdmission::AddReceivedData(const StreamGrowth& growth) {
  node_.received_.stream_count += static_cast<double>(growth.started_count);
  node_.received_.demanded_bytes += static_cast<double>(growth.initial_bytes);
  node_.received_.carried_bytes = node_.received_.demanded_bytes;
  node_.later_data_rate_.Add(GetNow(), static_cast<double>(growth.later_bytes));
  node_.context_.downlink.GetIncastMonitor().AddOpenStreamBytes(
      GetNow(), static_cast<double>(growth.repeated_bytes));
  const auto byte_count = static_cast<double>(growth.initial_bytes + growth.later_bytes);
  node_.downlink_share_.AddBytes(GetNow(), usage_.downlink, byte_count);
  node_.cpu_share_.AddBytes(GetNow(), usage_.cpu, byte_count);
  // Both directions cross the relay's uplink and its downlink.
  if (relay_ != nullptr) {
    relay_->GetShare().AddBytes(GetNow(), relay_sender_.usage, byte_count);
  }
}

AdmissionController::Arrival SessionAdmission::CountDemand(uint64_t open_count) {
  return {
      .opened_count =
          AdvanceCount(counted_demand_.open_count,
                       std::max(open_count, reported_demand_.open_count) - internal_count_),
      .refused_count = AdvanceCount(counted_demand_.refusal_count, reported_demand_.refusal_count)};
}

void SessionAdmission::HandleRefusalReport() {
  const Instant now = GetNow();
  const AdmissionController::Sample sample = node_.SampleDownlink();
  const Duration incast_delay = node_.GetAnnouncedIncastDelay();
  // Without a limit, only a full UploadWindow or a full buffer makes an opener refuse.
  const bool is_limiting = node_.GetOpenLimit().IsLimiting();
  const bool is_overflowing =
      !is_limiting && sample.service_rate && node_.incast_refusals_.AddRefusal(now);
  if (is_overflowing || (!is_limiting && incast_delay > Duration::zero())) {
    AdmissionController::Arrival arrival = CountDemand(internal_count_);
    arrival.age = incast_delay;
    node_.window_refusals_.Add(static_cast<uint64_t>(arrival.refused_count), now,
                               kRefusalAveragingTime);
    arrival.is_sustained =
        node_.window_refusals_.GetValue(now, kRefusalAveragingTime) > kMaxBurstRefusalCount;
    arrival.is_overflowing = is_overflowing;
    node_.downlink_.AddArrival(now, arrival, sample);
  } else if (open_gap_ > kGapReportInterval) {
    node_.downlink_.AddArrival(now, CountDemand(internal_count_), sample);
  }
}

void SessionAdmission::HandleFrames(const PacketFrames& frames) {
  if (!is_opener_) {
    const bool has_new_refusal = frames.demand.refusal_count > reported_demand_.refusal_count;
    if (has_new_refusal) {
      usage_.demand.AddRefusals(
          GetNow(), AdvanceCount(reported_demand_.refusal_count, frames.demand.refusal_count));
    }
    reported_demand_.open_count = std::max(reported_demand_.open_count, frames.demand.open_count);
    if (has_new_refusal && !IsOverloaded()) {
      HandleRefusalReport();
    }
    node_.StartUpdates();
  } else if (frames.open_limit || !frames.acks.empty()) {
    throttle_.SetLimit(GetNow(), frames.open_limit);
    if (frames.open_limit && frames.open_limit->incast_delay > Duration::zero()) {
      upload_window_.HandleIncast(GetNow(), frames.open_limit->incast_delay);
      RecordUploadWait(frames.open_limit->incast_delay);
    }
  }
}

void SessionAdmission::WriteFrame(const StreamMultiplexer::OpenCounts& counts, ByteWriter& writer) {
  const Instant now = GetNow();
  if (is_opener_) {
    if ((counts.waiting_count > 0 && backlog_bytes_ > kMaxFlightBytes) ||
        throttle_.HasUnreportedRefusal(now)) {
      WriteDemandFrame({counts.total_count, throttle_.GetRefusalCount()}, writer);
    }
    return;
  }
  OpenLimitFrame limit = CombineLimits(route_.GetOpenLimit(now), node_.GetOpenLimit());
  if (IsLimitedByRelay()) {
    limit = CombineLimits(limit, relay_->GetController().GetOpenLimit(now));
  }
  if (limit.open_gap > Duration::zero() && limit.pause == Duration::zero()) {
    // A gap of seconds must not outlast the demand that caused it.
    limit.open_gap = std::min(open_gap_, 2 * limit.open_gap);
  }
  open_gap_ = limit.open_gap;
  const uint64_t spare_count = limit.IsLimiting() ? CountSpareStreams() : 0;
  is_share_exhausted_ = limit.IsLimiting() && spare_count == 0;
  limit.share_open_count = spare_count > 0 ? counts.total_count + spare_count : 0;
  limit.lateness = std::max(
      {node_.context_.load.GetLateness(now),
       limit.bottleneck == Bottleneck::kRoute || spare_count > 0 ? Duration() : limit.pause,
       limit.incast_delay > AdmissionController::kLongQueueWait ? limit.incast_delay : Duration()});
  if (limit.IsLimiting() || std::max(limit.lateness, limit.incast_delay) > Duration::zero()) {
    WriteOpenLimitFrame(limit, writer);
    opener_.RecordLimit(now, limit);
    relay_sender_.opener.RecordLimit(now, limit);
    RecordUploadWait(limit.incast_delay);
  }
}

bool SessionAdmission::IsBacklogWaitingForRoute() const {
  return !node_.context_.uplink.WasOverloaded(GetNow()) && !node_.uplink_.IsDraining(GetNow()) &&
         node_.context_.load.GetLatestDelay() < LoadMonitor::kMinLateness;
}

AdmissionController::Sample SessionAdmission::SampleRoute(const RouteState& route) {
  const Instant now = GetNow();
  // Only a packet renews the delay, so refusals for it would last until the limit is at its lowest.
  const bool is_delay_stale = route.bytes_in_flight == 0 && route_.IsOverloaded(now);
  AdmissionController::Sample sample{
      .totals = {admitted_count_, sent_bytes_ + backlog_bytes_ - requeued_bytes_, sent_bytes_},
      .delay = is_delay_stale ? Duration() : route.queue_delay,
      .rtt = route.base_rtt};
  if (!IsBacklogWaitingForRoute()) {
    return sample;
  }
  if (backlog_bytes_ > 0) {
    // A window can be closed for longer than the meter's shortest measurement.
    if (const auto rate = send_meter_.MeasureRate(now, sent_bytes_)) {
      sample.service_rate = std::max(*rate, send_rate_.GetRate(now) / 2);
    }
    sample.queued_bytes = backlog_bytes_;
  }
  return sample;
}

void SessionAdmission::RecordUploadWait(Duration wait) {
  if (wait > AdmissionController::kLongQueueWait) {
    upload_wait_ = std::max(GetUploadWait(), wait);
    upload_queue_time_ = GetNow();
  }
}

void SessionAdmission::ReportRefusals(Duration min_interval) {
  if (GetNow() - refusal_report_time_ > min_interval) {
    refusal_report_time_ = GetNow();
    send_frame_();
  }
}

Result<> SessionAdmission::ApplyResponderLimits(const RouteState& route) {
  const Instant now = GetNow();
  const bool awaits_route =
      now < route_change_time_ && throttle_.GetLimit().bottleneck == Bottleneck::kRoute;
  if (!awaits_route &&
      !throttle_.AdmitStream(now, route.base_rtt, node_.context_.runtime.GetRandom())) {
    if (IsGapped() && throttle_.GetLimit().open_gap > kGapReportInterval) {
      ReportRefusals(kGapReportInterval);
    }
    return MakeRefusal(throttle_.GetLimit());
  }
  if (static_cast<double>(route.bytes_in_flight) > UploadWindow::kMinUploadBytes) {
    RecordUploadWait(std::max(route.shared_wait, route.relay_incast_delay));
  }
  if (route.unanswered_since < now - route.base_rtt - kMaxAckLateness) {
    upload_window_.HandleRouteFault(now);
  }
  const auto outstanding_bytes = static_cast<double>(route.bytes_in_flight + route.backlog_bytes);
  const bool is_relay_full = route.relay_incast_delay > kMaxRelayIncastDelay &&
                             outstanding_bytes > UploadWindow::kMinUploadBytes;
  // No other node can tell which senders share that buffer, so none announces a limit for it.
  // A relay that has failed leaves a backlog too, which the standby is about to carry.
  const bool is_first_hop_full = route.has_full_buffer && !route.is_relay_overdue &&
                                 route.backlog_bytes > 0 &&
                                 now - backlog_start_time_ >= kMaxFirstHopWait &&
                                 outstanding_bytes > UploadWindow::kMinUploadBytes;
  if ((!is_relay_full && !is_first_hop_full &&
       (route.is_relay_overdue ||
        upload_window_.TryAdmit(now, outstanding_bytes, route.delivery_rate))) ||
      throttle_.IsWithinShare(now)) {
    return {};
  }
  if (is_first_hop_full) {
    // These refusals keep the backlog too short for the route's controller to see an overload.
    route_.AddArrival(now,
                      {.opened_count = 0,
                       .refused_count = 1,
                       .is_overflowing = first_hop_refusals_.AddRefusal(now)},
                      SampleRoute(route));
  }
  throttle_.RecordRefusal();
  ReportRefusals(kRefusalReportInterval);
  const std::string_view downlink = is_relay_full ? "relay's downlink" : "peer's downlink";
  return MakeError(
      ErrorCode::kOverloaded, "stream refused: uploads queue for the {}: outstanding_bytes={}",
      is_first_hop_full ? "first hop" : downlink, route.bytes_in_flight + route.backlog_bytes);
}

Result<> SessionAdmission::AdmitStream(const StreamMultiplexer::OpenCounts& counts,
                                       const RouteState& route) {
  throttle_.SetOpenCount(counts.total_count);
  Result<> result = is_opener_ ? ApplyResponderLimits(route) : Result<>();
  if (result) {
    result = ApplyOwnLimits(counts, route);
  }
  if (result) {
    AddAdmittedStream();
  } else {
    usage_.demand.AddRefusals(GetNow(), 1);
  }
  return result;
}

Result<> SessionAdmission::ApplyOwnLimits(const StreamMultiplexer::OpenCounts& counts,
                                          const RouteState& route) {
  const Instant now = GetNow();
  AdmissionController::Arrival arrival;
  if (!is_opener_) {
    node_.openers_.AddStream(now, opener_);
    open_gap_ = node_.AssignGap();
    internal_count_ = counts.internal_count;
    arrival = CountDemand(counts.total_count);
  }
  const AdmissionController::Sample sample = SampleRoute(route);
  route_.AddArrival(now, arrival, sample);
  const Instant grace_time = now - (route.has_alternative ? kRouteChangeGrace : Duration());
  if ((is_opener_ ? now >= route_change_time_ : !route_.IsInGracePeriod(grace_time)) &&
      !route_.TryAdmit(now, sample)) {
    return MakeRefusal(route_.GetOpenLimit(now));
  }
  // Refusals for the limit of one bottleneck are no demand on the next.
  arrival.refused_count = route_.IsOverloaded(now) ? 0 : arrival.refused_count;
  RelayAdmission::LinkState link = route.link;
  link.is_backlogged = link.is_backlogged && IsBacklogWaitingForRoute();
  link.is_relay_full = route.relay_incast_delay > Duration::zero();
  if (relay_ != nullptr && relay_sender_.is_exempt && backlog_bytes_ <= kMaxFlightBytes) {
    relay_->AddExemptStream();
  } else if (relay_ != nullptr &&
             !relay_->TryAdmit(arrival, route.base_rtt, link, relay_sender_, is_opener_)) {
    return MakeRefusal(relay_->GetController().GetOpenLimit(now));
  }
  arrival.refused_count = IsOverloaded() ? 0 : arrival.refused_count;
  return node_.AdmitStream(arrival, is_opener_, route.base_rtt, usage_);
}

void SessionAdmission::AddAdmittedStream() {
  const Instant now = GetNow();
  ++admitted_count_;
  usage_.demand.AddAdmission(now);
  node_.uplink_share_.AddStream(now, usage_.uplink);
  node_.downlink_share_.AddStream(now, usage_.downlink);
  node_.cpu_share_.AddStream(now, usage_.cpu);
  node_.cpu_share_.AddBytes(now, usage_.cpu, kCpuStreamSize);
  if (relay_ != nullptr) {
    relay_->GetShare().AddStream(now, relay_sender_.usage);
  }
}

RecentOpeners::Opener SessionAdmission::CreateOpener() {
  return {.send_limit = send_frame_,
          .has_regained_share = [this] { return is_share_exhausted_ && CountSpareStreams() > 0; }};
}

uint64_t SessionAdmission::CountSpareStreams() const {
  const Instant now = GetNow();
  // The route has no other member.
  if (route_.GetOpenLimit(now).IsLimiting()) {
    return 0;
  }
  uint64_t count = std::numeric_limits<uint32_t>::max();
  const auto apply_share = [&](bool is_overloaded, FairShare& share,
                               const FairShare::Member& usage) {
    count = is_overloaded ? std::min(count, share.CountSpareStreams(now, usage)) : count;
  };
  apply_share(node_.uplink_.IsOverloaded(now), node_.uplink_share_, usage_.uplink);
  apply_share(node_.downlink_.IsOverloaded(now), node_.downlink_share_, usage_.downlink);
  apply_share(node_.GetCpuLimit().IsLimiting(), node_.cpu_share_, usage_.cpu);
  if (relay_ != nullptr) {
    apply_share(IsLimitedByRelay(), relay_->GetShare(), relay_sender_.usage);
  }
  return count;
}

Duration SessionAdmission::GetUploadWait() const {
  return GetNow() - upload_queue_time_ < kMinBacklogTime + upload_wait_ ? upload_wait_ : Duration();
}

bool SessionAdmission::IsLimitedByRelay() const {
  return relay_ != nullptr && !relay_sender_.is_exempt &&
         relay_->GetController().IsOverloaded(GetNow());
}

bool SessionAdmission::IsOverloaded() const {
  return route_.IsOverloaded(GetNow()) ||
         (IsLimitedByRelay() &&
          relay_->GetShare().CountSpareStreams(GetNow(), relay_sender_.usage) == 0);
}

bool SessionAdmission::IsGapped() const {
  if (throttle_.GetLimit().open_gap == Duration::zero()) {
    return false;
  }
  const double fraction = GetOpenFraction({});
  return fraction > 0 && fraction < 1;
}

bool SessionAdmission::IsPeerOverloaded() const {
  return GetOpenFraction({}) < 1 && throttle_.GetLimit().bottleneck != Bottleneck::kRoute;
}

bool SessionAdmission::IsCongested(Duration incast_delay) const {
  return std::max(incast_delay, is_opener_ ? GetUploadWait() : Duration()) >
             AdmissionController::kLongQueueWait ||
         route_.IsCongested(GetNow(), backlog_bytes_) ||
         (relay_ != nullptr && relay_->GetController().IsCongested(GetNow(), 0)) ||
         node_.uplink_.IsCongested(GetNow(), node_.GetUplinkQueuedBytes());
}

Duration SessionAdmission::GetWait() const {
  const Instant now = GetNow();
  const Duration min_wait = IsOverloaded() ? kOverloadedWait : 0s;
  if (backlog_bytes_ == 0 || now - backlog_start_time_ < kMinBacklogTime) {
    return min_wait;
  }
  const Bandwidth rate = std::max(send_rate_.GetRate(now), kMinRate);
  return std::max(rate.GetTransferTime(backlog_bytes_), min_wait);
}

}  // namespace vantage
