// The part of Circuit that sends bulk as a PacketRun.

#include <algorithm>
#include <utility>

#include "transport/circuit.h"

namespace vantage {
namespace {

class CircuitRun final : public PacketRun {
 public:
  // `header` and `nonce` are those of the first packet.
  CircuitRun(size_t packet_size, CircuitHeader header, const AesGcm& cipher, AesGcm::Nonce nonce,
             BulkRun frames)
      : PacketRun(frames.frame_count, packet_size),
        header_(std::move(header)),
        cipher_(cipher),
        nonce_(nonce),
        frames_(std::move(frames)) {}

  void WritePacket(size_t index, MutableByteView output) const override {
    CircuitHeader header = header_;
    header.packet_number += static_cast<uint32_t>(index);
    ByteWriter writer(output);
    WriteCircuitHeader(header, writer);
    const MutableByteView body = writer.GetUnwritten();
    frames_.WriteDataFrame(index, writer);
    CheckInvariant(writer.GetRemainingSize() == kPacketTagSize, "the frame fills the packet");
    cipher_.Seal({nonce_.prefix, nonce_.counter + index}, {},
                 body.first(body.size() - kPacketTagSize), body);
  }

 private:
  CircuitHeader header_;
  AesGcm cipher_;
  AesGcm::Nonce nonce_;
  BulkRun frames_;
};

}  // namespace

std::unique_ptr<PacketRun> Circuit::TakeBulkRun(size_t max_packet_size, size_t max_packet_count) {
  CircuitHeader header = BuildHeader(Priority::kBulk);
  if (header.HasOptionalParts() || ShouldRepairBulk() ||
      !owner_.HasStreamData(*this, Priority::kBulk)) {
    return nullptr;
  }
  std::array<uint8_t, kMaxDatagramSize> buffer;
  OutgoingPayload payload{ByteWriter(MutableByteView(buffer).first(max_packet_size))};
  const size_t frame_size = StartPacket(header, payload).frames.GetRemainingSize();
  const size_t size = payload.writer.GetSize() + frame_size + kPacketTagSize;

  SentPackets& sent = recovery_.GetSent(Priority::kBulk);
  const uint64_t first_number = sent.GetNextNumber();
  constexpr uint64_t kEpochSize = PacketProtector::kPacketsPerEpoch;
  BulkRun frames = owner_.TakeBulkRun(
      frame_size, std::min({max_packet_count, bulk_pacer_.GetMaxRunLength(sent.GetBytesInFlight()),
                            static_cast<size_t>(kEpochSize - (first_number % kEpochSize))}));
  if (frames.frame_count == 0) {
    return nullptr;
  }
  const bool was_idle = sent.GetBytesInFlight() == 0;
  for (size_t index = 0; index < frames.frame_count; ++index) {
    sent.AddPacket(runtime_.GetNow(), size, frame_size, /*is_tracked=*/true,
                   {frames.GetRecord(index)});
  }
  HandleTrackedPacketSent(size, was_idle);
  RecordBulkSent(size * frames.frame_count);
  const auto [cipher, nonce] =
      protection_.GetSealingProtector().PrepareSeal(Priority::kBulk, first_number);
  return std::make_unique<CircuitRun>(size, std::move(header), cipher, nonce, std::move(frames));
}

}  // namespace vantage
