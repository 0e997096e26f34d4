#include "wire/preemption.h"

#include <algorithm>

#include "wire/link_packet.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

void WriteDuration(Duration duration, ByteWriter& writer) {
  writer.WriteU16(static_cast<uint16_t>(std::clamp(duration, Duration(), Preemption::kMaxDuration) /
                                        Preemption::kTimeUnit));
}

Duration ReadDuration(ByteReader& reader) {
  return std::min(reader.ReadU16() * Preemption::kTimeUnit, Preemption::kMaxDuration);
}

}  // namespace

Bytes EncodeSenderList(const SenderList& senders) {
  Bytes payload;
  ByteWriter writer(payload);
  WriteExtendedHeader(PayloadKind::kSenderList, writer);
  writer.WriteU8(static_cast<uint8_t>(senders.size()));
  for (const DownlinkSender& sender : senders) {
    writer.WriteU64(static_cast<uint64_t>(sender.node));
    WriteDuration(sender.base_rtt, writer);
    writer.WriteU16(EncodeRate(sender.bulk_rate));
    writer.WriteU8(EncodeWeight(sender.bulk_stream_count));
    writer.WriteU64(sender.token);
  }
  return payload;
}

Bytes EncodePreemption(const Preemption& preemption) {
  Bytes payload;
  ByteWriter writer(payload);
  WriteExtendedHeader(PayloadKind::kPreemption, writer);
  writer.WriteU16(preemption.id);
  writer.WriteU64(static_cast<uint64_t>(preemption.receiver));
  writer.WriteU64(static_cast<uint64_t>(preemption.target));
  writer.WriteU64(preemption.token);
  WriteDuration(preemption.lead_time, writer);
  WriteDuration(preemption.delay, writer);
  WriteDuration(preemption.duration, writer);
  writer.WriteU16(EncodeRate(preemption.rate));
  return payload;
}

std::optional<SenderList> ParseSenderList(ByteView encoded) {
  ByteReader reader(encoded);
  SenderList senders(std::min<size_t>(reader.ReadU8(), size_t{SenderList::static_capacity}));
  for (DownlinkSender& sender : senders) {
    sender = {NodeId{reader.ReadU64()}, ReadDuration(reader), DecodeRate(reader.ReadU16()),
              DecodeWeight(reader.ReadU8()), reader.ReadU64()};
  }
  return reader.IsValid() ? std::optional(senders) : std::nullopt;
}

std::optional<Preemption> ParsePreemption(ByteView encoded) {
  ByteReader reader(encoded);
  const Preemption preemption{.id = reader.ReadU16(),
                              .receiver = NodeId{reader.ReadU64()},
                              .target = NodeId{reader.ReadU64()},
                              .token = reader.ReadU64(),
                              .lead_time = ReadDuration(reader),
                              .delay = ReadDuration(reader),
                              .duration = ReadDuration(reader),
                              .rate = DecodeRate(reader.ReadU16())};
  return reader.IsValid() ? std::optional(preemption) : std::nullopt;
}

}  // namespace vantage
