// The part of Link that sends bulk as a PacketRun.

#include <algorithm>
#include <utility>

#include "link/link.h"

namespace vantage {

// Its packets have the same header but for the sequence number, and no report.
class Link::Run final : public PacketRun {
 public:
  Run(std::unique_ptr<PacketRun> payloads, const LinkHeader& header, uint64_t first_sequence,
      const LinkMac& mac)
      : PacketRun(payloads->GetPacketCount(), payloads->GetPacketSize() + kCompactOverhead),
        payloads_(std::move(payloads)),
        header_(header),
        first_sequence_(first_sequence),
        mac_(mac) {}

  void WritePacket(size_t index, MutableByteView output) const override {
    const uint64_t sequence = first_sequence_ + index;
    const size_t payload_size = payloads_->GetPacketSize();
    LinkHeader header = header_;
    header.sequence = static_cast<uint32_t>(sequence);
    ByteWriter writer(output);
    WriteLinkHeader(header, writer);
    payloads_->WritePacket(index, writer.Reserve(payload_size));
    const LinkTag tag = ComputeTag(mac_, sequence, header, writer.GetWritten(), payload_size);
    writer.WriteBytes(ByteView(tag).first(GetTagSize(header)));
  }

 private:
  std::unique_ptr<PacketRun> payloads_;
  LinkHeader header_;
  uint64_t first_sequence_;
  LinkMac mac_;
};

// The preceding packet has armed the timers that the run's packets need.
size_t Link::SendRun(PacketSource& source, size_t max_packet_count) {
  max_packet_count = std::min(max_packet_count, path_.GetMaxRunLength());
  if (max_packet_count == 0 || tunnel_ != 0 || has_avoided_gso_ || validation_sequence_ ||
      probe_count_ > 0 || !liveness_timer_.IsArmed()) {
    return 0;
  }
  std::unique_ptr<PacketRun> payloads =
      source.TakeRun(path_.GetMtu().GetMaxDatagramSize() - kCompactOverhead, max_packet_count);
  if (!payloads) {
    return 0;
  }
  const LinkHeader header = BuildHeader(
      Priority::kBulk, {.writer = ByteWriter(MutableByteView()), .kind = PayloadKind::kCircuitBulk},
      /*has_report=*/false);
  const auto run =
      std::make_shared<const Run>(std::move(payloads), header, path_.GetNextSequence(), send_mac_);
  const size_t ip_size = GetIpSize(address_.remote, run->GetPacketSize());
  path_.HandleRunSent(run->GetPacketCount(), run->GetPacketSize(), ip_size);
  last_eliciting_sequence_ = path_.GetNextSequence() - 1;
  context_.SendRun(address_, run);
  return run->GetPacketCount() * ip_size;
}

}  // namespace vantage
