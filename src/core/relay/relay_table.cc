#include "relay/relay_table.h"

#include <algorithm>
#include <utility>

#include "relay/owner_priority.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

constexpr size_t kMaxOfficeCircuitCount = 100'000;
constexpr size_t kMaxHomeCircuitCount = 2000;
constexpr size_t kMaxCircuitCountPerNeighbor = 10'000;
constexpr Duration kCircuitIdleTimeout = 60s;
constexpr Duration kMaintenanceInterval = 3s;
constexpr Duration kNoticeInterval = 200ms;
constexpr Duration kDrainQuietTime = 500ms;

// Of a relay's access link, one circuit's interactive priorities may take this fraction, and at
// least the rate. Their excess is scheduled as bulk.
constexpr double kMaxInteractiveFraction = 0.6;
constexpr Bandwidth kMinInteractiveLimit = Bandwidth::FromMbps(40);
// A circuit beyond the first fraction, beside other circuits' bulk of under the second, is capped
// at the third. The cap ends with that bulk, or after a fixed time, since its own queue cannot show
// whether it is needed.
constexpr double kFullFraction = 0.83;
constexpr double kStarvedFraction = 0.01;
constexpr double kCapFraction = 0.75;
constexpr Duration kCapDuration = 15s;
// A backlog of requests that fit drains within this many caps. The caps that follow them fall by
// the rate of bulk, down to this fraction, and last up to this long while bulk uses that room.
constexpr int kDrainCapCount = 2;
constexpr double kMinCapFraction = 0.5;
constexpr Duration kLongCapDuration = 60s;
// A cap that has kept no backlog for this long ends, and the next is a first one.
constexpr Duration kMaxCapIdleTime = 3s;
// An overload starts the next cap within this time. A later one is for a new peak.
constexpr Duration kMaxCapPause = 3s;
// A cap would keep an estimate of the capacity from recovering after a dip. So there is none while
// the estimate is below a rate that the relay has carried within this time.
constexpr Duration kPeakLifetime = 30s;
// Starved bulk still sends a packet in this time. Bulk that is more recent has not reached its
// rate.
constexpr Duration kBulkLifetime = 1s;
// A circuit whose interactive priorities stay backlogged for this long is scheduled as bulk.
constexpr Duration kMaxBacklogTime = 250ms;
constexpr Duration kDemotionTime = 1s;
constexpr double kGreedyLoad = 0.75;
constexpr Duration kMinReportedCapWait = 10ms;
constexpr Duration kRateUpdateInterval = 100ms;
// Smaller packets are acknowledgments and probes, which keep their priority up to this rate.
constexpr size_t kMinDataSize = 300;
constexpr Bandwidth kMaxControlRate = Bandwidth::FromMbps(1);

// Of the direction that has been full. Until one has, trains give a lower bound.
Bandwidth EstimateCapacity(const AccessMetrics& access) {
  if (!access.uplink_capacity && !access.downlink_capacity) {
    return std::max(access.uplink_bottleneck_bandwidth, access.downlink_bottleneck_bandwidth);
  }
  return std::min(access.uplink_capacity.value_or(Bandwidth::Unlimited()),
                  access.downlink_capacity.value_or(Bandwidth::Unlimited()));
}

}  // namespace

// The direction of a circuit that leads to `next_hop`.
struct RelayTable::Leg {
  Leg(RelayResources& resources, std::shared_ptr<Neighbor> neighbor, double weight_factor)
      : next_hop(std::move(neighbor)),
        queues{{{resources, *next_hop, Priority::kUrgent, weight_factor},
                {resources, *next_hop, Priority::kInteractive, weight_factor},
                {resources, *next_hop, Priority::kLargeMessage, weight_factor},
                {resources, *next_hop, Priority::kBulk, weight_factor}}},
        demoted_queue(resources, *next_hop, Priority::kBulk, weight_factor) {}

  // A circuit that nearly fills the relay's link starves bulk on the hop before the relay, which
  // no priority here can change. So its rate is capped for a while, and that slows its
  // sender. Returns true meanwhile.
  bool UpdateCap(Instant now, Bandwidth capacity, Bandwidth bulk_rate, bool has_starved_bulk) {
    const Bandwidth full_rate = std::max(kMinInteractiveLimit, capacity * kFullFraction);
    if (has_starved_bulk && now >= cap_end && interactive_rate.GetRate(now) > full_rate) {
      cap_count = now < cap_end + kMaxCapPause ? cap_count + 1 : 1;
      cap_idle_start = now;
      cap_start = now;
      cap_end = now + kCapDuration;
    }
    RelayQueue& queue = queues[GetIndex(Priority::kInteractive)];
    if (queue.GetBacklogTime() > kMaxBacklogTime) {
      cap_idle_start = now;
    } else if (now < cap_end && now > cap_idle_start + kMaxCapIdleTime) {
      cap_end = now;
      cap_count = 0;
    }
    Bandwidth cap = capacity * kCapFraction;
    if (now < cap_end && cap_count > kDrainCapCount) {
      if (bulk_rate > capacity * (1 - kCapFraction)) {
        cap_end = std::clamp(now + kBulkLifetime, cap_end, cap_start + kLongCapDuration);
      }
      cap = std::clamp(full_rate - bulk_rate, capacity * kMinCapFraction, cap);
    }
    cap = std::max(kMinInteractiveLimit, cap);
    queue.SetMaxRate(now < cap_end ? cap : Bandwidth::Unlimited());
    return now < cap_end;
  }

  // Polices a packet of the urgent or the interactive priority. The share of one bulk stream can
  // be less than a demand that fits, so a backlog of demoted packets renews the demotion only while
  // they arrive at nearly the rate of the hop, or `is_cap_full` of such packets beside bulk.
  RelayQueue& SelectInteractiveQueue(Instant now, Priority priority, size_t size, bool is_data,
                                     bool is_office, bool is_cap_full, Bandwidth max_rate) {
    RelayQueue& queue = queues[GetIndex(priority)];
    (is_data ? interactive_rate : control_rate).Add(now, static_cast<double>(size));
    if (!is_data && control_rate.GetRate(now) < kMaxControlRate) {
      return queue;
    }
    // A circuit's own bulk needs no protection from its requests, and its demoted packets must not
    // prolong their own demotion.
    const bool has_other_bulk =
        next_hop->IsSendingBulk() &&
        !next_hop->IsOnlyBulkSource(queues[GetIndex(Priority::kBulk)], now - kDemotionTime) &&
        !next_hop->IsOnlyBulkSource(demoted_queue, now - kDemotionTime);
    // Without such bulk, an office would only let other circuits' requests starve this one.
    const bool is_contended = !is_office || has_other_bulk;
    if (is_contended &&
        (queue.GetBacklogTime() > kMaxBacklogTime ||
         (demoted_queue.GetBacklogTime() > kMaxBacklogTime &&
          (is_cap_full || interactive_rate.GetRate(now) + control_rate.GetRate(now) >
                              next_hop->GetOutboundMetrics().allowed_rate * kGreedyLoad)))) {
      demotion_end = now + kDemotionTime;
    }
    if (now < demotion_end || prioritized_rate.GetRate(now) > max_rate) {
      return demoted_queue;
    }
    prioritized_rate.Add(now, static_cast<double>(size));
    return queue;
  }

  std::shared_ptr<Neighbor> next_hop;
  std::array<RelayQueue, kPriorityCount> queues;
  // Has the weight of one bulk stream.
  RelayQueue demoted_queue;
  RateMeter interactive_rate{1s};
  RateMeter control_rate{1s};
  // The part of `interactive_rate` that has kept its priority.
  RateMeter prioritized_rate{1s};
  Instant demotion_end = kDistantPast;
  Instant cap_start = kDistantPast;
  Instant cap_end = kDistantPast;
  // Of consecutive caps.
  int cap_count = 0;
  Instant cap_idle_start = kDistantPast;
};

struct RelayTable::Circuit {
  Leg to_opener;
  Leg to_responder;
  Instant last_packet_time;
  Instant last_notice_time = kDistantPast;

  // Returns the leg that continues a packet from `from`, or null if `from` is not on the circuit.
  Leg* FindLeg(const Neighbor& from) {
    if (&from == to_opener.next_hop.get()) {
      return &to_responder;
    }
    return &from == to_responder.next_hop.get() ? &to_opener : nullptr;
  }
};

RelayTable::RelayTable(LinkContext& context, LinkTable& links, StateStore& state_store,
                       const Certificate& own_certificate,
                       std::function<void()> willingness_callback)
    : context_(context),
      links_(links),
      own_id_(own_certificate.GetId()),
      is_office_(own_certificate.role == Role::kOffice),
      willingness_callback_(std::move(willingness_callback)),
      quota_(context.runtime, state_store, context.counters),
      resources_(context.runtime, context.counters, quota_),
      maintenance_timer_(context.runtime, [this] { HandleMaintenanceTimer(); }) {
  context.try_charge_resend = [this](size_t size) { return resources_.TryChargeResend(size); };
}

RelayTable::~RelayTable() = default;

void RelayTable::Reconfigure(const RelayLimits& limits) {
  // A cap of zero leaves nothing to relay with.
  is_enabled_ = limits.enabled && limits.max_rate != Bandwidth();
  configured_max_rate_ = is_enabled_ ? limits.max_rate : std::nullopt;
  UpdateMaxRate();
  quota_.SetLimit(limits.monthly_quota);
  maintenance_timer_.ArmAt(context_.runtime.GetNow());
}

void RelayTable::UpdateMaxRate() {
  const Instant now = context_.runtime.GetNow();
  rate_update_time_ = now;
  const AccessMetrics access = links_.GetAccessMetrics();
  capacity_ = EstimateCapacity(access);
  const Bandwidth carried_rate = interactive_rate_.GetRate(now) + bulk_rate_.GetRate(now);
  if (carried_rate > peak_rate_ || now > peak_time_ + kPeakLifetime) {
    peak_rate_ = carried_rate;
    peak_time_ = now;
  }
  max_circuit_rate_ = std::max(kMinInteractiveLimit, capacity_ * kMaxInteractiveFraction);
  const SpareRates spare =
      is_office_ ? SpareRates()
                 : ComputeSpareRates(access, {context_.own_bulk_send_rate.GetRate(now),
                                              context_.own_bulk_receive_rate.GetRate(now),
                                              interactive_rate_.GetRate(now)});
  const Bandwidth cap = configured_max_rate_.value_or(Bandwidth::Unlimited());
  resources_.SetMaxRates({std::min(cap, spare.bulk), std::min(cap, spare.interactive)},
                         /*reserves_bulk=*/cap < spare.interactive);
}

void RelayTable::StartDrain() {
  is_draining_ = true;
  if (!circuits_.empty()) {
    last_data_time_ = context_.runtime.GetNow();
  }
  for (const auto& [id, circuit] : circuits_) {
    NotifyOpener(id, *circuit, CircuitNotice::Reason::kDraining);
  }
  quota_.Save();
  maintenance_timer_.ArmAt(context_.runtime.GetNow());
}

bool RelayTable::IsDrained() const {
  return context_.runtime.GetNow() - last_data_time_ >= kDrainQuietTime;
}

bool RelayTable::ForwardPacket(Neighbor& from, const IncomingPayload& payload,
                               const CircuitHeader& header, ByteView body) {
  const CircuitId id = header.circuit_id;
  const bool sets_up_relay = header.setup && header.setup->responder != own_id_;
  const auto entry = circuits_.find(id);
  Circuit* circuit = entry != circuits_.end() ? entry->second.get() : nullptr;
  if (circuit == nullptr && sets_up_relay) {
    circuit = CreateCircuit(from, id, *header.setup);
  }
  Leg* leg = circuit != nullptr ? circuit->FindLeg(from) : nullptr;
  if (leg == nullptr) {
    if (sets_up_relay) {
      SendCircuitNotice(from, {id, CircuitNotice::Reason::kRefused});
    }
    return sets_up_relay;
  }
  if (!is_enabled_ || quota_.IsExhausted()) {
    NotifyOpener(id, *circuit, CircuitNotice::Reason::kRefused);
    return true;
  }
  if (is_draining_) {
    NotifyOpener(id, *circuit, CircuitNotice::Reason::kDraining);
  }
  circuit->last_packet_time = context_.runtime.GetNow();
  if (IsPaced(header.priority)) {
    context_.runtime.GetBatchGrid().HandleBulkRelayed(circuit->last_packet_time);
  }
  const bool is_compact = IsPaced(header.priority) && IsPacedData(payload.kind, payload.urgency);
  if (payload.bytes.size() + (is_compact ? Link::kCompactOverhead : Link::kOverhead) >
      leg->next_hop->GetMaxDatagramSize()) {
    ++context_.counters.relay_drops;
    SendCircuitNotice(from, {id, CircuitNotice::Reason::kTooLarge});
  } else {
    EnqueuePacket(from, *leg, payload, header, body);
  }
  return true;
}

RelayTable::Circuit* RelayTable::CreateCircuit(Neighbor& from, CircuitId id,
                                               const CircuitSetup& setup) {
  const auto position = std::ranges::find(setup.relays, own_id_);
  if (position == setup.relays.end() || !IsWilling() ||
      circuits_.size() >= (is_office_ ? kMaxOfficeCircuitCount : kMaxHomeCircuitCount)) {
    return nullptr;
  }
  const NodeId previous = position == setup.relays.begin() ? setup.opener : *(position - 1);
  const NodeId next = position + 1 == setup.relays.end() ? setup.responder : *(position + 1);
  if (previous != from.GetId() || next == previous || next == own_id_ || !links_.IsKnown(next)) {
    return nullptr;
  }
  const auto count = circuit_counts_.find(previous);
  if ((count != circuit_counts_.end() && count->second >= kMaxCircuitCountPerNeighbor) ||
      !links_.AcquireNeighbor(next)->TryAdmitCircuit()) {
    return nullptr;
  }
  ++circuit_counts_[previous];
  const double factor = is_office_ ? kOfficeWeightFactor : kHomeWeightFactor;
  // Not make_unique, which cannot initialize an aggregate of immovable members.
  std::unique_ptr<Circuit> circuit(
      new Circuit{{resources_, links_.AcquireNeighbor(previous), factor},
                  {resources_, links_.AcquireNeighbor(next), factor}});
  return circuits_.emplace(id, std::move(circuit)).first->second.get();
}

void RelayTable::EnqueuePacket(Neighbor& from, Leg& leg, const IncomingPayload& payload,
                               const CircuitHeader& header, ByteView body) {
  const Instant now = context_.runtime.GetNow();
  const bool is_data = header.priority != Priority::kUrgent || body.size() >= kMinDataSize;
  RelayQueue* queue = &leg.queues[GetIndex(header.priority)];
  if (IsPaced(header.priority)) {
    queue->SetWeight(header.weight);
    if (std::exchange(bulk_circuit_id_, header.circuit_id) != header.circuit_id) {
      other_bulk_time_ = bulk_time_;
    }
    if (std::exchange(bulk_time_, now) < now - kBulkLifetime) {
      bulk_start_time_ = now;
    }
    bulk_rate_.Add(now, static_cast<double>(payload.bytes.size()));
    is_bulk_starved_ = now > bulk_start_time_ + kBulkLifetime &&
                       bulk_rate_.GetRate(now) < capacity_ * kStarvedFraction;
  } else {
    interactive_rate_.Add(now, static_cast<double>(payload.bytes.size()));
    const Instant bulk_time = header.circuit_id == bulk_circuit_id_ ? other_bulk_time_ : bulk_time_;
    const bool allows_cap = now <= bulk_time + kBulkLifetime && peak_rate_ <= capacity_;
    if (!allows_cap) {
      leg.cap_end = std::min(leg.cap_end, now);
    }
    const bool is_capped =
        leg.UpdateCap(now, capacity_, bulk_rate_.GetRate(now), is_bulk_starved_ && allows_cap);
    queue = &leg.SelectInteractiveQueue(
        now, header.priority, payload.bytes.size(), is_data, is_office_,
        interactive_rate_.GetRate(now) > resources_.GetMaxPacedRate() * kGreedyLoad,
        is_capped ? Bandwidth::Unlimited() : max_circuit_rate_);
    context_.downlink.GetIncastMonitor().AddForwardedBytes(
        now, static_cast<double>(payload.bytes.size()));
    from.AddRelayedPacket(payload.bytes.size(),
                          leg.interactive_rate.GetRate(now) + leg.control_rate.GetRate(now));
    if (header.priority == Priority::kInteractive && configured_max_rate_ &&
        interactive_rate_.GetRate(now) > *configured_max_rate_ * kGreedyLoad &&
        queue->GetWaitTime() > kMinReportedCapWait) {
      // Either end may be the one that has all the sessions, and can refuse their excess.
      from.SetRateCapWait(queue->GetWaitTime());
      leg.next_hop->SetRateCapWait(queue->GetWaitTime());
    }
  }
  last_data_time_ = is_data ? now : last_data_time_;
  if (now - rate_update_time_ >= kRateUpdateInterval) {
    UpdateMaxRate();
  }

  const bool adds_hop = header.hops && header.hops->size() < RouteMetrics::static_capacity &&
                        payload.bytes.size() + CircuitHeader::kHopMetricsSize <= kMaxDatagramSize;
  RelayedPacket* packet = queue->AppendPacket();
  if (packet == nullptr) {
    return;
  }
  ByteWriter writer(packet->bytes);
  if (adds_hop) {
    CircuitHeader extended = header;
    HopMetrics hop = leg.next_hop->GetOutboundMetrics();
    hop.relay_wait = std::max(leg.queues[GetIndex(Priority::kInteractive)].GetWaitTime(),
                              leg.demoted_queue.GetWaitTime());
    hop.allowed_rate = std::min(std::max(hop.allowed_rate, leg.next_hop->GetLargeMessageCapacity()),
                                resources_.GetMaxPacedRate());
    extended.hops.value().push_back(hop);
    WriteCircuitHeader(extended, writer);
    writer.WriteBytes(body);
  } else {
    writer.WriteBytes(payload.bytes);
  }
  packet->size = writer.GetSize();
  packet->kind = payload.kind;
  packet->urgency = payload.urgency;
  packet->is_batched = payload.is_batched;
  packet->queue_delay.reset();
  if (header.priority != Priority::kUrgent) {
    packet->queue_delay = DecodeDelay(header.queue_delay) + payload.queue_delay;
  }
}

bool RelayTable::ForwardNotice(const Neighbor& from, const CircuitNotice& notice) {
  const auto entry = circuits_.find(notice.circuit_id);
  const Leg* leg = entry != circuits_.end() ? entry->second->FindLeg(from) : nullptr;
  if (leg != nullptr) {
    SendCircuitNotice(*leg->next_hop, notice);
  }
  return leg != nullptr;
}

void RelayTable::NotifyOpener(CircuitId id, Circuit& circuit, CircuitNotice::Reason reason) {
  if (context_.runtime.GetNow() - circuit.last_notice_time >= kNoticeInterval) {
    circuit.last_notice_time = context_.runtime.GetNow();
    SendCircuitNotice(*circuit.to_opener.next_hop, {id, reason});
  }
}

void RelayTable::HandleMaintenanceTimer() {
  Runtime& runtime = context_.runtime;
  boost::unordered::erase_if(circuits_, [&](const auto& entry) {
    const bool is_idle = runtime.GetNow() - entry.second->last_packet_time > kCircuitIdleTimeout;
    const NodeId creator = entry.second->to_opener.next_hop->GetId();
    if (is_idle && --circuit_counts_[creator] == 0) {
      circuit_counts_.erase(creator);
    }
    return is_idle;
  });
  resources_.GetPool().Trim();
  quota_.Update();
  maintenance_timer_.ArmAfter(
      is_draining_ ? kDrainQuietTime / 4 : runtime.GetRandom().DrawInterval(kMaintenanceInterval));
  if (std::exchange(was_willing_, IsWilling()) != IsWilling()) {
    willingness_callback_();
  }
}

}  // namespace vantage
