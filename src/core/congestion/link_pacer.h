#pragma once

#include <utility>
#include <vector>

#include "base/rate_meter.h"
#include "base/token_bucket.h"
#include "congestion/large_message_pacer.h"
#include "congestion/link_controller.h"
#include "congestion/send_tick.h"
#include "wire/link_packet.h"
#include "wire/priority.h"

namespace vantage {

// Decides when each priority of a link may send. Interactive packets leave at the path's raw rate
// and overdraw the link's budget; bulk waits until the debt is repaid, so the FIFO is empty again
// for the next burst.
class LinkPacer {
 public:
  explicit LinkPacer(Runtime& runtime) : runtime_(runtime) {}

  LinkController& GetController() { return controller_; }
  const LinkController& GetController() const { return controller_; }
  LargeMessagePacer& GetLargeMessagePacer() { return large_messages_; }
  Bandwidth GetLargeMessageCapacity() const { return large_messages_.GetCapacity(controller_); }
  Bandwidth GetFairRate(Instant now, double bulk_weight) const {
    return large_messages_.GetFairRate(now, controller_, bulk_weight);
  }

  // See DelayReport::interactive_limit.
  void SetInteractiveLimit(Bandwidth limit) {
    interactive_limit_ = std::max(limit, RateController::kMinRate);
  }
  // While set, bulk also waits for its turn among the other links of the node.
  void SetUplinkShared(bool is_shared) { is_uplink_shared_ = is_shared; }
  // While set, packets leave in larger bursts, which saves CPU time at both ends.
  void SetManyPeers(bool has_many_peers) { has_many_peers_ = has_many_peers; }
  // The same on a fast uplink: see ComputeTurnLength().
  void SetTurnLength(int packet_count) { turn_length_ = packet_count; }
  // The same if the tick is long: one link then takes a whole tick of the uplink.
  void SetTick(const SendTick& tick) { tick_ = tick; }
  // The same while the node is short of CPU time. Call before each report is handled.
  void SetBatching(bool is_batching);

  // Call only if `priority` has a packet to send. A result that is not after `now` means "send".
  Instant GetReleaseTime(Instant now, Priority priority);
  // `size` is in IP bytes.
  PacingMark HandlePacketSent(Instant now, Priority priority, size_t size);
  bool HasLongTurns() const { return turn_length_ > 0; }
  // After a bulk packet at `now`: how many more GetReleaseTime() would release. Zero unless
  // HasLongTurns(). For those, the next two methods replace both calls above.
  size_t GetMaxRunLength(Instant now);
  PacingMark HandleRunPacketSent(size_t size);
  void FinishRun(Instant now, size_t size);

  // Returns how many of `count` copies of an urgent packet of `size` IP bytes the link has room
  // for.
  size_t ChargeCopies(Instant now, size_t count, size_t size);

  void AddReservation(Instant now, const Reservation& reservation);
  // The IP bytes that wait at large-message priority.
  void SetLargeBacklog(double backlog) { large_backlog_ = backlog; }
  // See LargeMessagePacer.
  std::optional<PreemptionSchedule::Slot> PlanSlot(Instant now, Duration lead_time) {
    Refill(now);
    return large_messages_.PlanSlot(runtime_, controller_, large_backlog_, lead_time);
  }
  // While a large message is being sent: other senders leave room for this packet.
  bool IsPreempting() const { return is_excess_released_ && large_messages_.HasOwnSlot(); }
  // Returns the bytes that reservations have taken from bulk since the last call.
  uint32_t TakeSkippedBytes() { return std::exchange(skipped_bytes_, 0); }

  // The controller allows most of `rate`, so a hop of that rate can be the one that limits the
  // link.
  bool FillsRate(Bandwidth rate) const;
  // The same for the steady rate that the link's trains measure.
  bool FillsNarrowestHop() const;
  bool IsSendingBulk(Instant now) const;
  // The fraction of the rate that the link has recently used. Zero without bulk.
  double GetUtilization(Instant now) const;
  // Bulk has recently used nearly all of the rate.
  bool IsRateLimited(Instant now) const;
  // While a large message is being sent: its priority has waited for the link for a long time.
  bool HasLargeBacklog(Instant now) const;
  // When a long message, of this link or of another sender, last took the rate from bulk.
  Instant GetPreemptionEndTime() const { return preemption_end_time_; }

 private:
  static constexpr Duration kUsageAveragingTime = 100ms;

  // The packets that may leave back to back.
  int GetTrainLength() const;
  int GetBurstLength() const;
  int GetUnpacedPacketCount() const;
  // The bytes of credit that the link keeps while it waits for its turn on a shared uplink.
  double GetTurnCredit() const;
  // The same for a turn of `turn_length_` packets.
  double GetLongTurnCredit() const;
  // Also true in the middle of such a turn.
  bool HasSavedLongTurn(Instant now) const;
  // Of interactive packets beyond the burst allowance.
  Bandwidth GetSustainedRate() const;
  void ApplyReservations(Instant now);
  bool AllowsLargeBatches() const;
  // How long bulk waits beyond its release time, so that it leaves in fewer batches.
  Duration GetBatchDelay() const;
  void Refill(Instant now);
  bool IsBehindBurst() const;
  void LimitDebt();
  bool IsFarBelowBandwidth() const;
  void StartTrain(Instant now);
  void ChargeSustainedBudget(Instant now, Priority priority, size_t size);
  Instant GetInteractiveReleaseTime(Instant now) const;
  Instant GetPacedReleaseTime(Instant now, Priority priority);
  Instant GetLargeMessageReleaseTime(Instant now);

  Runtime& runtime_;
  LinkController controller_;
  TokenBucket budget_;
  // Bulk waits for `budget_`, so only a late wake-up can make it overflow.
  bool is_awaiting_budget_ = false;
  TokenBucket burst_budget_;
  TokenBucket sustained_budget_;
  Bandwidth interactive_limit_ = Bandwidth::Unlimited();
  TokenBucket copy_budget_;
  LargeMessagePacer large_messages_;
  Instant large_backlog_start_ = kDistantPast;
  Instant large_release_time_ = kDistantPast;
  Instant preemption_end_time_ = kDistantPast;
  double large_backlog_ = 0;
  // The next packet of a large message exceeds the controller's rate.
  bool is_excess_released_ = false;
  // In debt by the bytes that this link alone would keep queued at its narrowest hop.
  TokenBucket own_queue_;
  // The same for its urgent and interactive packets alone.
  TokenBucket interactive_queue_;
  RateMeter unused_rate_{kUsageAveragingTime};
  RateMeter interactive_rate_{400ms};
  Instant last_bulk_time_ = kDistantPast;
  bool is_uplink_shared_ = false;
  bool has_many_peers_ = false;
  bool is_batching_ = false;
  int turn_length_ = 0;
  SendTick tick_;

  // Bulk regularly leaves as a train, which shows the bottleneck bandwidth.
  Instant next_train_time_ = kDistantPast;
  int train_packet_count_ = 0;
  // An interactive backlog regularly sends a pair, whose second packet may leave at this time.
  Instant pair_start_time_ = kDistantPast;
  Instant next_pair_time_ = kDistantPast;

  uint32_t skipped_bytes_ = 0;
  // Their times and sizes.
  std::vector<std::pair<Instant, uint16_t>> reservations_;
};

}  // namespace vantage
