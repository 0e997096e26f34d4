#include "transport/sent_packets.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr int kMaxBackoffExponent = 2;
// Leaves time for several attempts within the 3 s in which a stream must resume.
constexpr Duration kMaxBackoffTimeout = 600ms;
// A packet that timed out is remembered this long, so that a late acknowledgment still measures the
// round trip.
constexpr Duration kRetentionTime = 3s;
// Beyond its round trip, a packet that was overtaken is remembered this long.
constexpr Duration kLostRetentionTime = 250ms;
constexpr size_t kMaxLostPacketCount = 1024;

// Passes acknowledged frames to the streams. Consecutive data of one stream becomes one frame.
class AckedFrameJoiner {
 public:
  explicit AckedFrameJoiner(StreamMultiplexer& streams) : streams_(streams) {}

  void AddFrames(const SentFrames& frames) {
    if (frames.size() == 1 && joined_.size() == 1 && joined_[0].TryAppend(frames[0])) {
      return;
    }
    Flush();
    joined_ = frames;
  }
  void Flush() {
    if (!joined_.empty()) {
      streams_.HandleAcked(joined_);
    }
  }

 private:
  StreamMultiplexer& streams_;
  SentFrames joined_;
};

}  // namespace

void SentPackets::AddPacket(Instant now, size_t size, size_t plaintext_size, bool is_tracked,
                            SentFrames frames) {
  PushGrowing(packets_, {now, now, delivered_bytes_, static_cast<uint16_t>(size),
                         is_tracked ? State::kInFlight : State::kUntracked,
                         plaintext_size >= kLargePacketSize, std::move(frames)});
  if (is_tracked) {
    bytes_in_flight_ += size;
    data_packet_count_ += size >= kDataPacketSize ? 1 : 0;
  } else {
    Trim(now);
  }
}

void SentPackets::PostponeLoss(size_t packet_count, Instant time, Duration max_delay) {
  for (size_t index = packets_.size() - std::min(packet_count, packets_.size());
       index < packets_.size(); ++index) {
    packets_[index].last_redundancy_time = std::min(time, packets_[index].send_time + max_delay);
  }
}

void SentPackets::RemoveFromFlight(Packet& packet, State state) {
  if (packet.state == State::kInFlight) {
    bytes_in_flight_ -= packet.size;
    data_packet_count_ -= packet.size >= kDataPacketSize ? 1 : 0;
  }
  packet.state = state;
}

std::optional<SentPackets::AckResult> SentPackets::HandleAck(Instant now, const AckFrame& ack,
                                                             StreamMultiplexer& streams) {
  const uint64_t end = ack.ranges.front().end;
  if (end > GetNextNumber()) {
    return std::nullopt;
  }
  AckResult result;
  uint64_t delivered_bytes_at_send = 0;
  if (end > acked_end_ && end > first_number_) {
    result.highest_send_time = GetPacket(end - 1).send_time;
    delivered_bytes_at_send = GetPacket(end - 1).delivered_bytes_at_send;
    highest_packet_rtt_ = now - *result.highest_send_time - ack.ack_delay;
  }
  const uint64_t previous_end = std::exchange(acked_end_, std::max(acked_end_, end));
  Instant oldest_reordered_time = UndoSpuriousLosses(ack, streams);
  size_t acked_count = 0;
  AckedFrameJoiner acked_frames(streams);

  for (auto range = ack.ranges.rbegin(); range != ack.ranges.rend(); ++range) {
    for (uint64_t number = std::max(range->begin, first_number_); number < range->end; ++number) {
      Packet& packet = GetPacket(number);
      if (packet.state == State::kInFlight || packet.state == State::kLost) {
        result.acked_bytes += packet.size;
        result.newest_acked_send_time = packet.send_time;
        result.max_acked_size = std::max<size_t>(result.max_acked_size, packet.size);
        if (packet.has_large_plaintext) {
          result.newest_large_send_time = packet.send_time;
        }
        if (number < previous_end) {
          oldest_reordered_time = std::min(oldest_reordered_time, packet.last_redundancy_time);
        }
        ++acked_count;
        acked_redundancy_time_ = packet.last_redundancy_time;
        RemoveFromFlight(packet, State::kAcked);
        acked_frames.AddFrames(packet.frames);
      }
    }
  }
  acked_frames.Flush();
  if (oldest_reordered_time != kDistantFuture) {
    reorder_window_.AddLag(now - oldest_reordered_time - highest_packet_rtt_);
  }
  reorder_window_.CountPackets(now, acked_count);
  delivered_bytes_ += result.acked_bytes;
  if (result.acked_bytes > 0) {
    last_ack_time_ = now;
    backoff_exponent_ = 0;
  }
  if (result.highest_send_time && now > *result.highest_send_time) {
    result.delivery_rate =
        Bandwidth::FromBytes(static_cast<double>(delivered_bytes_ - delivered_bytes_at_send),
                             now - *result.highest_send_time);
  }
  Trim(now);
  return result;
}

Instant SentPackets::UndoSpuriousLosses(const AckFrame& ack, StreamMultiplexer& streams) {
  Instant oldest_time = kDistantFuture;
  for (const Range& range : ack.ranges) {
    auto packet = std::ranges::lower_bound(lost_packets_, range.begin, {}, &LostPacket::number);
    while (packet != lost_packets_.end() && packet->number < range.end) {
      oldest_time = std::min(oldest_time, packet->last_redundancy_time);
      streams.HandleAcked(packet->frames);
      packet = lost_packets_.erase(packet);
    }
  }
  return oldest_time;
}

Instant SentPackets::GetLossDeadline(const Timing& timing) const {
  if (oldest_in_flight_ == GetNextNumber()) {
    return kDistantFuture;
  }
  const Instant send_time = packets_[oldest_in_flight_ - first_number_].last_redundancy_time;
  if (oldest_in_flight_ < acked_end_) {
    return send_time + timing.rtt + std::max(timing.reorder_window, reorder_window_.GetDuration());
  }
  // Redundancy makes the loss of a whole flight rarer than a delay or a lost acknowledgment, and
  // resending flights into a queue that has just grown would make it grow further.
  const bool is_partly_acked = send_time == acked_redundancy_time_;
  const Duration timeout =
      timing.rtt_upper_bound + timing.max_ack_delay +
      std::max(is_partly_acked ? Duration() : timing.silence_margin, reorder_window_.GetDuration());
  return std::min(
      send_time + timing.max_age,
      (is_bulk_ || timing.restarts_on_ack ? std::max(send_time, last_ack_time_) : send_time) +
          std::max(timeout, std::min(timeout * (1 << backoff_exponent_), kMaxBackoffTimeout)));
}

SentPackets::LossResult SentPackets::DetectLosses(Instant now, const Timing& timing,
                                                  StreamMultiplexer& streams) {
  LossResult result;
  bool is_repeated_timeout = false;
  while (GetLossDeadline(timing) <= now) {
    Packet& packet = GetPacket(oldest_in_flight_);
    if (oldest_in_flight_ >= acked_end_) {
      result.has_timed_out = true;
      is_repeated_timeout = is_repeated_timeout || (packet.send_time >= last_backoff_time_ &&
                                                    packet.send_time >= last_ack_time_);
    }
    result.lost_bytes += packet.size;
    ++result.lost_count;
    RemoveFromFlight(packet, State::kLost);
    streams.HandleLost(packet.frames);
    Trim(now);
  }
  if (is_repeated_timeout) {
    backoff_exponent_ = std::min(backoff_exponent_ + 1, kMaxBackoffExponent);
    last_backoff_time_ = now;
  }
  return result;
}

void SentPackets::DeclareAllLost(StreamMultiplexer& streams) {
  for (; oldest_in_flight_ < GetNextNumber(); ++oldest_in_flight_) {
    if (Packet& packet = GetPacket(oldest_in_flight_); packet.state == State::kInFlight) {
      RemoveFromFlight(packet, State::kLost);
      streams.HandleLost(packet.frames);
    }
  }
}

void SentPackets::Trim(Instant now) {
  while (oldest_in_flight_ < GetNextNumber() &&
         GetPacket(oldest_in_flight_).state != State::kInFlight) {
    ++oldest_in_flight_;
  }
  while (first_number_ < oldest_in_flight_ &&
         (first_number_ < acked_end_ || packets_.front().state == State::kUntracked ||
          now - packets_.front().send_time > kRetentionTime)) {
    if (Packet& packet = packets_.front(); packet.state == State::kLost) {
      PushGrowing(lost_packets_,
                  {first_number_, packet.last_redundancy_time, std::move(packet.frames)});
    }
    packets_.pop_front();
    ++first_number_;
  }
  while (!lost_packets_.empty() && (lost_packets_.size() > kMaxLostPacketCount ||
                                    now - lost_packets_.front().last_redundancy_time >
                                        highest_packet_rtt_ + kLostRetentionTime)) {
    lost_packets_.pop_front();
  }
  ShrinkIfSparse(lost_packets_);
  ShrinkIfSparse(packets_);
}

}  // namespace vantage
