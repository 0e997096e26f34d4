#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/packet_run.h"
#include "base/timer.h"
#include "congestion/uplink_shaper.h"
#include "overload/bulk_throttle.h"
#include "scheduler/fair_queue.h"
#include "wire/byte_io.h"
#include "wire/link_packet.h"
#include "wire/priority.h"

namespace vantage {

class EgressPort;
class EgressScheduler;

// The payload of a link packet, which a PacketSource writes in place.
struct OutgoingPayload {
  // Has room for the largest payload that the link carries.
  ByteWriter writer;
  PayloadKind kind = PayloadKind::kCircuit;
  ReportUrgency urgency = ReportUrgency::kPrompt;
  // As in LinkHeader.
  bool is_reply_fragment = false;
  // Set by the link: how long large messages wait for other senders to yield. It is no congestion.
  Duration lead_time{};
  // The packet's circuit has a relay.
  bool is_relayed = false;
  // A relayed packet arrived with LinkHeader::is_batched.
  bool is_batched = false;
  // Set by the link: bulk that was queued before this time has waited for a large message.
  Instant preemption_end_time = kDistantPast;
};

// Produces the packets of one priority for one port. They are built when they leave, so they carry
// current data and never wait in a queue of their own.
class PacketSource : public FairQueueItem {
 public:
  // `port` must outlive the source.
  PacketSource(EgressPort& port, Priority priority) : port_(port), priority_(priority) {}
  PacketSource(const PacketSource&) = delete;
  PacketSource& operator=(const PacketSource&) = delete;
  virtual ~PacketSource();

  // Makes the scheduler poll this source. Call whenever HasPacket() may have become true.
  void Activate();
  Priority GetPriority() const { return priority_; }

  virtual bool HasPacket() = 0;
  // Called after HasPacket() returned true. May write nothing. Must not destroy a source.
  virtual void WritePacket(OutgoingPayload& payload) = 0;
  // Follows WritePacket() at bulk priority. Returns further kCircuitBulk payloads, which count as
  // sent with prompt urgency, or null.
  virtual std::unique_ptr<PacketRun> TakeRun(size_t /*max_payload_size*/,
                                             size_t /*max_packet_count*/) {
    return nullptr;
  }
  // In bulk streams. Positive.
  virtual double GetWeight() const { return 1; }
  // The part of that weight which counts on this node's uplink.
  virtual double GetWeightFactor() const { return 1; }
  // At large-message priority: about the IP bytes that wait.
  virtual double GetBacklogBytes() const { return 0; }
  // See base/prefetch.h.
  virtual void PrefetchState() const {}

 private:
  friend class EgressPort;

  EgressPort& port_;
  Priority priority_;
  double queued_weight_ = 0;
  double queued_demand_ = 0;
  // Sent since the source took the front of its queue.
  size_t uncharged_bytes_ = 0;
  // Of bulk on the BatchGrid.
  RateMeter batch_rate_{500ms};
};

// The way out to one neighbour, with that link's pacing.
class EgressPort {
 public:
  explicit EgressPort(EgressScheduler& scheduler);
  EgressPort(const EgressPort&) = delete;
  EgressPort& operator=(const EgressPort&) = delete;
  virtual ~EgressPort();

  // The total weight of the bulk sources when one of them last sent.
  double GetBulkWeight() const { return bulk_weight_; }
  // The same without their weight factors.
  double GetBulkDemand() const { return bulk_demand_; }
  // In IP bytes.
  double GetLargeMessageBacklog() const;
  // True if `source` has sent the port's last bulk, and no other source has sent any since `time`.
  bool IsOnlyBulkSource(const PacketSource& source, Instant time) const {
    return last_bulk_source_ == &source && bulk_source_change_time_ < time;
  }
  // True if a source of `priority` waits for its turn.
  bool HasSources(Priority priority) const {
    return !queues_[GetIndex(priority)].sources.IsEmpty();
  }

 protected:
  // Call when a release time may have moved earlier.
  void WakePriorities();

  // A result that is not after the current time allows a packet. kDistantFuture waits for
  // WakePriorities().
  virtual Instant GetReleaseTime(Priority priority) = 0;
  // Sends one packet of `source` and returns its IP size, or 0 if the source wrote nothing.
  virtual size_t SendPacket(PacketSource& source) = 0;
  // Follows SendPacket() at bulk priority. Sends what is released as a PacketRun, and returns its
  // IP size.
  virtual size_t SendRun(PacketSource& /*source*/, size_t /*max_packet_count*/) { return 0; }
  // Follows a turn of this port. May advance the Runtime's time.
  virtual void FinishBurst() {}
  // Precedes a turn of bulk, which follows a pause and so finds its state in no CPU cache.
  virtual void PrefetchTurn(const PacketSource& /*source*/) const {}

 private:
  friend class EgressScheduler;
  friend class PacketSource;

  // Is in the scheduler's queue while it has sources, unless it waits for its release time.
  struct PriorityQueue : FairQueueItem {
    PriorityQueue(EgressPort& owner, Priority own_priority);

    EgressPort& port;
    Priority priority;
    FairQueue<PacketSource> sources;
    double total_weight = 0;
    double total_demand = 0;
    Timer release_timer;
    // What urgent and interactive turns have sent since this queue, waiting, last had a turn, and
    // the time of the first such packet.
    double overtaken_bytes = 0;
    Instant overtaken_since = kDistantFuture;
  };

  void AddSource(PacketSource& source);
  void RemoveSource(PacketSource& source);
  void WakePriority(PriorityQueue& queue);
  // Call when `priority` may have lost its last source.
  void ResumeBulkAfter(Priority priority);
  // Sends one packet of the front source, and a run of up to `max_run_length`. Returns their size.
  size_t ServeSource(PriorityQueue& queue, size_t max_run_length);
  // Returns the queue that sends the next packet of a turn of `queue`.
  PriorityQueue& SelectQueue(PriorityQueue& queue);
  // Returns a lower priority that the turns of `queue` have starved, or else `queue`.
  PriorityQueue& SelectStarvedQueue(PriorityQueue& queue);
  // Call for each packet that `served` sends in a turn of `queue`.
  void RecordService(const PriorityQueue& queue, PriorityQueue& served, size_t size);
  // While large messages wait, the port's bulk is sent only within their turns.
  bool NeedsTurn(Priority priority) const {
    return HasSources(priority) &&
           (priority != Priority::kBulk || !HasSources(Priority::kLargeMessage));
  }

  EgressScheduler& scheduler_;
  std::array<PriorityQueue, kPriorityCount> queues_;
  double bulk_weight_ = 0;
  double bulk_demand_ = 0;
  // The packets of large messages that have passed the next bulk packet.
  int bypass_count_ = 0;
  Instant last_bulk_time_ = kDistantPast;
  const PacketSource* last_bulk_source_ = nullptr;
  Instant bulk_source_change_time_ = kDistantPast;
};

// Orders everything that a node sends: by priority, and within a priority fairly across ports and
// across each port's sources, by weight. Large messages leave bulk a part of each port's rate and
// of the node's. Urgent and interactive packets that fill a port leave each lower priority a part.
class EgressScheduler {
 public:
  EgressScheduler(Runtime& runtime, UplinkShaper& shaper, BulkThrottle& bulk_throttle)
      : runtime_(runtime),
        shaper_(shaper),
        bulk_throttle_(bulk_throttle),
        resume_timer_(runtime, [] {}) {}

  // See ComputeTurnLength().
  void SetTurnLength(int packet_count) { turn_length_ = packet_count; }
  // The bound below leaves bulk this rate, however rare the calls are.
  void SetMinBulkRate(Bandwidth rate) { min_bulk_rate_ = rate; }
  // Sends what pacing allows, up to a bound that keeps input from waiting. Arms a timer for the
  // rest.
  void SendPackets();
  // The last call reached that bound.
  bool HasBacklog() const { return has_backlog_; }

 private:
  friend class EgressPort;

  using PacketCounts = std::array<int, kPriorityCount>;

  // Returns the highest priority that is within its bound and has a ready port that the shaper
  // releases.
  std::optional<Priority> SelectPriority(const PacketCounts& packet_counts);
  // Returns the number of packets sent.
  int ServePort(EgressPort::PriorityQueue& queue);
  // The bytes of one turn in the bulk priority, per unit of weight.
  double GetBulkQuantum() const;
  void UpdateBulkCredit(Priority priority, size_t byte_count);

  Runtime& runtime_;
  UplinkShaper& shaper_;
  BulkThrottle& bulk_throttle_;
  std::array<FairQueue<EgressPort::PriorityQueue>, kPriorityCount> ready_ports_;
  // The bytes that bulk may send ahead of large messages, for those that have passed it.
  double bulk_credit_ = 0;
  int turn_length_ = 0;
  Bandwidth min_bulk_rate_;
  // What the running SendPackets() leaves to bulk at least, and when it began.
  int min_bulk_packet_count_ = 0;
  Instant call_time_;
  bool has_backlog_ = false;
  // Only wakes the node, which then calls SendPackets().
  Timer resume_timer_;
};

}  // namespace vantage
