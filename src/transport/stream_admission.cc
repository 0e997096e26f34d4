#include "transport/stream_admission.h"

#include <algorithm>
#include <array>
#include <utility>

#include "transport/overload_thresholds.h"

namespace vantage {
namespace {

// Enough for the opener to prefer any other route.
constexpr Duration kOverloadedWait = 1s;
// A shorter backlog is a burst, or a transfer that is about to be classified as bulk.
constexpr Duration kMinBacklogTime = 1s;
// Bulk has given way long before.
constexpr Duration kMaxCpuDelay = 80ms;
// Keeps waits finite.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.1);
// A refusal costs about six packets, so this many per second take a tenth of a core. Openers are
// asked to make the others.
constexpr double kMaxRefusalRate = 1000;
// The limit is computed when a stream arrives, and is announced until the next probe is overdue.
constexpr Duration kOpenLimitLifetime = OpenThrottle::kProbeInterval + 500ms;
// Streams that wait behind less are about to leave.
constexpr uint64_t kMaxFlightBytes = 20'000;
// One stream stands for at most this many, which is the lowest open fraction above 0.
constexpr double kMaxOfferedCount = 255;

// Raises `count` to `total`, and returns by how much.
double AdvanceCount(uint64_t& count, uint64_t total) {
  const uint64_t old_count = std::exchange(count, std::max(count, total));
  return std::min(static_cast<double>(count - old_count), kMaxOfferedCount);
}

Result<> MakeRefusal(const OpenLimitFrame& limit) {
  if (limit.bottleneck == Bottleneck::kCpu) {
    return MakeError(ErrorCode::kOverloaded,
                     "stream refused: the CPU is overloaded: max_input_delay_ms={}",
                     kMaxCpuDelay / 1ms);
  }
  constexpr std::array<std::string_view, 3> kNames = {"route", "node", "downlink"};
  return MakeError(ErrorCode::kOverloaded,
                   "stream refused: interactive demand exceeds {}_mbit={:.1f}",
                   kNames[static_cast<size_t>(limit.bottleneck)], limit.capacity.ToMbps());
}

}  // namespace

// Unless the node holds it back, the backlog waits for the sessions' own routes.
uint64_t NodeAdmission::GetQueuedBytes() const {
  const Instant now = context_.runtime.GetNow();
  const InteractiveShaper& shaper = context_.uplink.GetInteractiveShaper(now);
  const bool is_held = shaper.IsBlocking(now) || scheduler_.IsSaturated();
  return shaper.GetFifoBytes() + (is_held ? load_.backlog_bytes : 0);
}

Result<> NodeAdmission::AdmitOwnStream() {
  if (const std::optional<Bottleneck> bottleneck = FindBottleneck(1)) {
    return MakeRefusal(MakeLimit(*bottleneck));
  }
  return downlink_.AdmitOwnStream(context_.runtime.GetNow())
             ? Result<>()
             : MakeRefusal(MakeLimit(Bottleneck::kDownlink));
}

Result<> NodeAdmission::AdmitPeerStream(double open_count, double refusal_count) {
  const Instant now = context_.runtime.GetNow();
  const double receiving_fraction = downlink_.AddPeerStream(now, open_count, refusal_count);
  const std::optional<Bottleneck> bottleneck = FindBottleneck(1 + refusal_count);
  last_bottleneck_ = bottleneck.value_or(last_bottleneck_);
  admitted_rate_.Add(now, bottleneck ? 0 : 1);
  refused_rate_.Add(now, refusal_count + (bottleneck ? 1 : 0));

  const double admitted_rate = admitted_rate_.GetRate(now).ToBytesPerSecond();
  const double sending_fraction = (admitted_rate + kMaxRefusalRate) /
                                  (admitted_rate + refused_rate_.GetRate(now).ToBytesPerSecond());
  open_limit_ = sending_fraction < receiving_fraction
                    ? MakeLimit(last_bottleneck_, sending_fraction)
                    : MakeLimit(Bottleneck::kDownlink, receiving_fraction);
  open_limit_end_time_ = open_limit_.open_fraction < 1 ? now + kOpenLimitLifetime : kDistantPast;
  return bottleneck ? MakeRefusal(MakeLimit(*bottleneck)) : Result<>();
}

std::optional<Bottleneck> NodeAdmission::FindBottleneck(double offered_count) {
  const Instant now = context_.runtime.GetNow();
  if (context_.load.GetDelay(now) > kMaxCpuDelay) {
    return Bottleneck::kCpu;
  }
  UplinkShaper& uplink = context_.uplink;
  const Duration delay = uplink.GetInteractiveShaper(now).GetQueueDelay(now);
  const Duration rtt = std::max(uplink.GetFeedbackAge() - delay, Duration());
  // The limit must not grow until the CPU is the bottleneck. A reply waits for it about as long as
  // the request has, hence twice.
  const Duration cpu_delay =
      detector_.IsOverloaded(now) ? 2 * context_.load.GetDelay(now) : Duration();
  return detector_.AdmitStream(now,
                               {load_, GetQueuedBytes(), delay + cpu_delay, rtt, offered_count})
             ? std::nullopt
             : std::optional(Bottleneck::kUplink);
}

OpenLimitFrame NodeAdmission::MakeLimit(Bottleneck bottleneck, double open_fraction) const {
  return {open_fraction, bottleneck,
          bottleneck == Bottleneck::kDownlink ? downlink_.GetCapacity() : detector_.GetCapacity()};
}

std::optional<OpenLimitFrame> NodeAdmission::GetOpenLimit() const {
  return context_.runtime.GetNow() < open_limit_end_time_ ? std::optional(open_limit_)
                                                          : std::nullopt;
}

void SessionAdmission::SetBacklog(uint64_t backlog_bytes) {
  backlog_start_time_ = load_.backlog_bytes == 0 ? GetNow() : backlog_start_time_;
  node_.load_.backlog_bytes += backlog_bytes - std::exchange(load_.backlog_bytes, backlog_bytes);
}

void SessionAdmission::AddSentBytes(size_t size) {
  send_rate_.Add(GetNow(), static_cast<double>(size));
  load_.carried_bytes += size;
  node_.load_.carried_bytes += size;
}

void SessionAdmission::HandleFrames(Lane lane, const PacketFrames& frames) {
  if (!is_opener_) {
    reported_demand_ = {std::max(reported_demand_.open_count, frames.demand.open_count),
                        std::max(reported_demand_.refusal_count, frames.demand.refusal_count)};
  } else if (!frames.acks.empty() || (!IsPaced(lane) && !frames.stream_frames.empty())) {
    throttle_.SetLimit(GetNow(), frames.open_limit);
  }
}

void SessionAdmission::WriteFrame(const StreamMultiplexer::OpenCounts& counts,
                                  ByteWriter& writer) const {
  if (is_opener_) {
    if ((counts.waiting_count > 0 && load_.backlog_bytes > kMaxFlightBytes) ||
        throttle_.HasRecentRefusal(GetNow())) {
      WriteDemandFrame({counts.total_count, throttle_.GetRefusalCount()}, writer);
    }
    return;
  }
  const double route_fraction = detector_.GetOpenFraction(GetNow(), load_.backlog_bytes);
  const std::optional<OpenLimitFrame> node_limit = node_.GetOpenLimit();
  if (route_fraction < node_limit.value_or(OpenLimitFrame()).open_fraction) {
    WriteOpenLimitFrame(MakeRouteLimit(route_fraction), writer);
  } else if (node_limit) {
    WriteOpenLimitFrame(*node_limit, writer);
  }
}

OpenLimitFrame SessionAdmission::MakeRouteLimit(double open_fraction) const {
  return {open_fraction, Bottleneck::kRoute, detector_.GetCapacity()};
}

Result<> SessionAdmission::AdmitStream(const StreamMultiplexer::OpenCounts& counts,
                                       Duration queue_delay, Duration rtt) {
  if (!throttle_.AdmitStream(GetNow())) {
    return MakeRefusal(throttle_.GetLimit());
  }
  const double open_count = AdvanceCount(
      counted_demand_.open_count,
      std::max(counts.total_count, reported_demand_.open_count) - counts.internal_count);
  const double refusal_count =
      AdvanceCount(counted_demand_.refusal_count, reported_demand_.refusal_count);
  // While the uplink drains a flood, the backlog does not wait for the route.
  const uint64_t queued_bytes =
      node_.context_.uplink.WasFlooded(GetNow()) ? 0 : load_.backlog_bytes;
  if (!detector_.AdmitStream(GetNow(),
                             {load_, queued_bytes, queue_delay, rtt, 1 + refusal_count})) {
    return MakeRefusal(MakeRouteLimit());
  }
  node_.downlink_.AddRtt(rtt);
  node_.context_.load.GetBulkThrottle().AddRequestRtt(rtt);
  // Refusals for the route's own limit are no demand on the node.
  return is_opener_ ? node_.AdmitOwnStream()
                    : node_.AdmitPeerStream(open_count, IsOverloaded() ? 0 : refusal_count);
}

bool SessionAdmission::IsCongested(Duration flood_delay) const {
  return flood_delay > kLongQueueWait || detector_.IsCongested(GetNow(), load_.backlog_bytes) ||
         node_.detector_.IsCongested(GetNow(), node_.GetQueuedBytes());
}

Duration SessionAdmission::GetWait() const {
  const Instant now = GetNow();
  const Duration min_wait = IsOverloaded() ? kOverloadedWait : 0s;
  if (load_.backlog_bytes == 0 || now - backlog_start_time_ < kMinBacklogTime) {
    return min_wait;
  }
  const Bandwidth rate = std::max(send_rate_.GetRate(now), kMinRate);
  return std::max(rate.GetTransferTime(static_cast<double>(load_.backlog_bytes)), min_wait);
}

}  // namespace vantage
