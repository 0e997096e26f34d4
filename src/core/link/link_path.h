#pragma once

#include <optional>

#include "base/ring_queue.h"
#include "congestion/bottleneck_model.h"
#include "congestion/delivery_window.h"
#include "congestion/link_pacer.h"
#include "link/batch_loss_detector.h"
#include "link/gso_fallback.h"
#include "link/gso_policy.h"
#include "link/link_context.h"
#include "link/mtu_discovery.h"
#include "link/neighbors.h"
#include "link/report_builder.h"

namespace vantage {

// Measures both directions of a link from its packets and reports, and feeds the link's controller
// and the node's uplink shaper and downlink allocator.
class LinkPath {
 public:
  // `first_sequence` is the number of the first packet that the link sends. With `is_tcp`, the path
  // measures only the base delay and the round trip: TCP hides loss, and turns it into delay.
  LinkPath(LinkContext& context, LinkId link_id, uint64_t first_sequence, bool is_tcp = false);

  bool IsTcp() const { return is_tcp_; }
  uint64_t GetSentBytes() const { return sent_bytes_; }
  uint64_t GetNextSequence() const { return first_unreported_ + sent_packets_.size(); }
  // Returns true if the next packet, of `priority`, may be part of a GSO batch.
  bool TryUseGso(Priority priority);
  // If true, control packets must leave as single datagrams too.
  bool HasGsoFailed() const { return gso_fallback_.IsActive(); }
  // Consumes the next sequence number.
  void HandlePacketSent(Priority priority, ReportUrgency urgency, size_t datagram_size,
                        size_t ip_size);
  // The bulk packets that may follow the last one at once, as a PacketRun.
  size_t GetMaxRunLength();
  // Equals HandlePacketSent() for each packet of that run.
  void HandleRunSent(size_t packet_count, size_t datagram_size, size_t ip_size);
  // Returns the highest sequence number that `report` newly shows as received.
  std::optional<uint64_t> HandleReport(const DelayReport& report, double bulk_weight);
  // Returns the send time of the oldest packet that no report has covered, or kDistantFuture.
  Instant GetOldestUnreportedTime() const;
  // The same among the packets that asked for a prompt report.
  Instant GetOldestElicitingTime() const;
  // Relayed requests for this link wait for the relay's rate cap, which is reported as an incast.
  void SetRateCapWait(Duration wait);
  // Call for each urgent or interactive packet of a relayed circuit that the link brings, with the
  // rate of such packets on its circuit. Each circuit adds its share to the link's interactive
  // limit.
  void AddRelayedPacket(size_t size, Bandwidth circuit_rate);
  // See DeliveryWindow.
  Instant GetWindowReleaseTime(Priority priority) const;

  // Returns the packet's queueing delay.
  Duration HandlePacketReceived(Instant receive_time, const LinkHeader& header, uint64_t sequence,
                                size_t ip_size, bool is_from_tcp);
  ReportBuilder& GetReportBuilder() { return report_builder_; }
  size_t GetUnreportedCount() const { return report_builder_.GetPacketCount(); }
  // For both, GetUnreportedCount() must be positive.
  size_t GetReportSize() const;
  DelayReport TakeReport();

  // The tunnel has no room for a waiting packet.
  void HandleFullTunnel() { full_tunnel_time_ = context_.runtime.GetNow(); }
  // Returns the UDP packets lost since the last call while the path had no queue.
  size_t TakeUnqueuedLossCount(Direction direction) {
    return std::exchange(unqueued_loss_counts_[static_cast<size_t>(direction)], 0);
  }

  LinkPacer& GetPacer() { return pacer_; }
  const LinkPacer& GetPacer() const { return pacer_; }
  bool IsSendingBulk() const { return pacer_.IsSendingBulk(context_.runtime.GetNow()); }
  MtuDiscovery& GetMtu() { return mtu_; }
  const MtuDiscovery& GetMtu() const { return mtu_; }
  // Zero until it is measured.
  Duration GetBaseRtt() const { return model_.GetDelays().GetBaseRtt().value_or(Duration()); }
  // Excludes the time that the peer holds a report.
  const RttEstimator& GetRtt() const { return model_.GetRtt(); }

  // See DelayReport::incast_delay. Zero unless a recent report has had one.
  Duration GetPeerIncastDelay() const;

  // The loss that repair packets should be sized for.
  LossStatistics GetOutboundLoss() const;
  const DownlinkAllocator::Sender& GetDownlinkShare() const { return downlink_share_; }
  bool HasBatchLoss() const { return batch_loss_.HasDetected(); }
  // A queue that other programs do not explain is long enough to overflow.
  bool HasLongQueue() const;
  // A loss is probably the overflow of an incast or of a long queue.
  bool IsOverflowing() const;
  // See BottleneckModel.
  bool HasFullBuffer() const { return model_.IsBufferFull(context_.runtime.GetNow()); }
  bool IsBufferOverflowing() const { return model_.IsBufferOverflowing(context_.runtime.GetNow()); }
  // Such a packet, as a padded probe is, still waits in a long queue on the path.
  bool IsLargeUrgentPacketQueued() const;
  // `bulk_weight` is the weight of the bulk that the link carries.
  HopMetrics GetOutboundMetrics(double bulk_weight) const;
  // Fills the measured fields.
  LinkMetrics GetMetrics(double bulk_weight) const;
  LinkSummary GetSummary() const {
    return {GetBaseRtt(), inbound_queue_delay_, GetBottleneckBandwidth(Direction::kInbound)};
  }
  Bandwidth GetBottleneckBandwidth(Direction direction) const;
  // Prefetches the allocations that a received packet will need.
  void PrefetchState() const;

 private:
  struct SentPacket {
    Instant send_time;
    uint64_t preceding_bytes = 0;
    uint16_t datagram_size = 0;
    uint16_t ip_size = 0;
    PacingMark mark;
    // It was allowed to join a GSO batch, and `gso_policy_` decided that.
    bool is_gso = false;
    bool is_policy_gso = false;
    bool is_eliciting = true;
    // See PacketFeedback::burst_delay. Zero in a run.
    uint16_t burst_delay_us = 0;
  };

  // `delay` is empty for a lost packet.
  // True if `report` has many data-sized packets and only smaller ones arrived.
  bool ShowsBlackHole(const DelayReport& report, uint64_t first_sequence) const;
  void HandleFeedback(const SentPacket& packet, const SampledLink& link, bool is_black_hole,
                      Duration host_delay, std::optional<Duration> delay);
  void HandleTcpFeedback(const SentPacket& packet, std::optional<Duration> delay);
  void DropOldestPacket();
  Duration GetReportedIncastDelay() const;
  SampledLink DescribeForUplink();
  SendLimit GetSendLimit() const;

  LinkContext& context_;
  LinkId link_id_;
  bool is_tcp_;
  // By direction.
  std::array<uint16_t, 2> unqueued_loss_counts_{};
  Instant full_tunnel_time_ = kDistantPast;
  BottleneckModel model_;

  LinkPacer pacer_;
  DeliveryWindow window_;
  MtuDiscovery mtu_;
  BatchLossDetector batch_loss_;
  GsoPolicy gso_policy_;
  GsoFallback gso_fallback_;
  // See SentPacket.
  bool is_next_gso_ = false;
  bool is_next_policy_gso_ = false;
  RateMeter send_rate_{1s};
  uint64_t sent_bytes_ = 0;
  uint64_t first_unreported_;
  RingQueue<SentPacket> sent_packets_;
  // Their total IP size.
  uint32_t unreported_bytes_ = 0;
  // The sequence number after the last large urgent packet.
  uint64_t large_urgent_end_ = 0;
  // Of the last packet that a report covered.
  Instant previous_send_time_ = kDistantPast;
  bool was_previous_delivered_ = false;
  Duration peer_incast_delay_{};
  Instant peer_incast_end_time_ = kDistantPast;
  // Until then, losses may be those of a late peer's full socket.
  Instant peer_overflow_end_time_ = kDistantPast;
  // Its last packet announced a lateness, so it is short of CPU time.
  bool is_peer_busy_ = false;

  ReportBuilder report_builder_;
  DownlinkAllocator::Sender downlink_share_;
  LossEstimator inbound_loss_;
  RateMeter receive_rate_{1s};
  // The sum of the relayed circuits' rates with their headroom, each up to
  // IncastMonitor::GetSenderLimit().
  RateMeter circuit_share_rate_{500ms};
  Duration rate_cap_wait_{};
  Instant rate_cap_wait_expiry_ = kDistantPast;
  std::optional<uint64_t> highest_received_;
  Duration inbound_queue_delay_{};
  // The last nonzero demand code and its value.
  uint8_t demand_code_ = 0;
  double demand_weight_ = 0;
  // Of the last packet that arrived with LinkHeader::is_batched.
  Instant last_batch_time_ = kDistantPast;
};

}  // namespace vantage
