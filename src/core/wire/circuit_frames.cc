#include "wire/circuit_frames.h"

#include <algorithm>
#include <cmath>

#include "wire/circuit_packet.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

enum FrameType : uint8_t {
  kPadding = 0,
  // Plus the priority's index.
  kAck = 1,
  kProbe = 5,
  kRepair = 6,
  kClose = 7,
  kOpenLimit = 8,
  kDemand = 9,
  kPing = 10,
  kExtension = 0x0f,
  kFirstStreamFrame = 0x10,
};

constexpr uint64_t kStopExtension = 1;

constexpr uint8_t kFailingFlag = 1;
constexpr uint8_t kRoutineFlag = 2;
constexpr uint8_t kFailingListFlag = 4;
constexpr uint8_t kMirrorFlag = 8;

constexpr Duration kAckDelayUnit = 64us;
constexpr uint64_t kMaxAckDelayUnits = 1 << 20;
// In an open limit's bottleneck byte. A late node adds that frame to most packets, without a share.
constexpr uint8_t kHasShareFlag = 0x80;
constexpr Duration kOpenGapUnit = 100us;
constexpr double kOpenFractionUnit = 1.0 / 255;

AckFrame ReadAckFrame(Priority priority, ByteReader& reader) {
  AckFrame ack;
  ack.priority = priority;
  uint64_t end = reader.ReadVarint();
  ack.ack_delay =
      static_cast<int64_t>(std::min(reader.ReadVarint(), kMaxAckDelayUnits)) * kAckDelayUnit;
  ack.queue_delay = IsPaced(priority) ? reader.ReadU8() : 0;
  while (reader.IsValid()) {
    const uint64_t size = reader.ReadVarint();
    const uint64_t gap = reader.ReadVarint();
    if (size == 0 || size + gap > end || ack.ranges.size() == AckFrame::kMaxRangeCount) {
      reader.Invalidate();
      break;
    }
    ack.ranges.push_back({end - size, end});
    if (gap == 0) {
      break;
    }
    end -= size + gap;
  }
  return ack;
}

void WriteNumbers(const std::vector<CircuitNumber>& numbers, ByteWriter& writer) {
  writer.WriteVarint(numbers.size());
  for (const CircuitNumber number : numbers) {
    writer.WriteVarint(number);
  }
}

CircuitNumber ReadNumber(ByteReader& reader) {
  return static_cast<CircuitNumber>(reader.ReadVarint());
}

std::vector<CircuitNumber> ReadNumbers(ByteReader& reader) {
  const uint64_t count = reader.ReadVarint();
  if (count > kMaxCircuitsPerSession) {
    reader.Invalidate();
    return {};
  }
  std::vector<CircuitNumber> numbers(count);
  std::ranges::generate(numbers, [&] { return ReadNumber(reader); });
  return numbers;
}

ProbeFrame ReadProbeFrame(ByteReader& reader) {
  ProbeFrame probe;
  const uint8_t flags = reader.ReadU8();
  probe.is_failing = (flags & kFailingFlag) != 0;
  probe.is_routine = (flags & kRoutineFlag) != 0;
  probe.echoed_hops = ReadRouteMetrics(reader);
  CircuitPlan& plan = probe.plan;
  plan.version = reader.ReadVarint();
  plan.roles.interactive = ReadNumber(reader);
  if (const CircuitNumber standby_plus_one = ReadNumber(reader); standby_plus_one != 0) {
    plan.roles.standby = standby_plus_one - 1;
  }
  plan.roles.pull = ReadNumbers(reader);
  plan.open_circuits = ReadNumbers(reader);
  plan.next_number = ReadNumber(reader);
  if ((flags & kFailingListFlag) != 0) {
    probe.failing_circuits = ReadNumbers(reader);
  }
  if ((flags & kMirrorFlag) != 0) {
    plan.roles.mirror = ReadNumber(reader);
  }
  return probe;
}

RepairFrame ReadRepairFrame(uint64_t packet_number, ByteReader& reader) {
  RepairFrame repair;
  repair.source_count = reader.ReadU8();
  repair.index = reader.ReadU8();
  if (repair.source_count == 0 || repair.source_count + repair.index > packet_number) {
    reader.Invalidate();
  }
  repair.first_packet_number = packet_number - repair.source_count - repair.index;
  repair.symbol = reader.ReadRemaining();
  return repair;
}

OpenLimitFrame ReadOpenLimitFrame(ByteReader& reader) {
  const double open_fraction = reader.ReadU8() * kOpenFractionUnit;
  const uint8_t code = reader.ReadU8();
  // A bottleneck of a later release counts as kCpu, which all sessions share.
  const Bottleneck bottleneck =
      std::min(static_cast<Bottleneck>(code & ~kHasShareFlag), Bottleneck::kCpu);
  return {open_fraction,
          bottleneck,
          DecodeRate(reader.ReadU16()),
          DecodeDelay(reader.ReadU8()),
          DecodeDelay(reader.ReadU8()),
          reader.ReadU16() * kOpenGapUnit,
          DecodeDelay(reader.ReadU8()),
          (code & kHasShareFlag) != 0 ? reader.ReadVarint() : 0};
}

}  // namespace

bool CircuitRoles::HasBulkRole(CircuitNumber number) const {
  return std::ranges::count(pull, number) + std::ranges::count(push, number) > 0;
}

bool CircuitRoles::CarriesBulk(CircuitNumber number) const {
  return pull.empty() && push.empty() ? number == interactive : HasBulkRole(number);
}

void WriteAckFrame(const AckFrame& ack, size_t max_size, ByteWriter& writer) {
  const size_t size_limit = writer.GetSize() + max_size;
  writer.WriteU8(static_cast<uint8_t>(kAck + GetIndex(ack.priority)));
  writer.WriteVarint(ack.ranges.front().end);
  writer.WriteVarint(static_cast<uint64_t>(ack.ack_delay / kAckDelayUnit));
  if (IsPaced(ack.priority)) {
    writer.WriteU8(ack.queue_delay);
  }
  writer.WriteVarint(ack.ranges.front().GetSize());
  for (size_t index = 1; index < ack.ranges.size(); ++index) {
    const uint64_t gap = ack.ranges[index - 1].begin - ack.ranges[index].end;
    const uint64_t size = ack.ranges[index].GetSize();
    if (writer.GetSize() + GetVarintSize(gap) + GetVarintSize(size) >= size_limit) {
      break;
    }
    writer.WriteVarint(gap);
    writer.WriteVarint(size);
  }
  writer.WriteVarint(0);
}

void WritePingFrame(ByteWriter& writer) { writer.WriteU8(kPing); }

void WriteProbeFrame(const ProbeFrame& probe, ByteWriter& writer) {
  const CircuitPlan& plan = probe.plan;
  writer.WriteU8(kProbe);
  writer.WriteU8((probe.is_failing ? kFailingFlag : 0) | (probe.is_routine ? kRoutineFlag : 0) |
                 (probe.failing_circuits.empty() ? 0 : kFailingListFlag) |
                 (plan.roles.mirror ? kMirrorFlag : 0));
  WriteRouteMetrics(probe.echoed_hops, writer);
  writer.WriteVarint(plan.version);
  writer.WriteVarint(plan.roles.interactive);
  writer.WriteVarint(plan.roles.standby ? uint64_t{*plan.roles.standby} + 1 : 0);
  WriteNumbers(plan.roles.pull, writer);
  WriteNumbers(plan.open_circuits, writer);
  writer.WriteVarint(plan.next_number);
  if (!probe.failing_circuits.empty()) {
    WriteNumbers(probe.failing_circuits, writer);
  }
  if (plan.roles.mirror) {
    writer.WriteVarint(*plan.roles.mirror);
  }
}

void WriteCloseFrame(ByteWriter& writer) { writer.WriteU8(kClose); }

void WriteOpenLimitFrame(const OpenLimitFrame& limit, ByteWriter& writer) {
  writer.WriteU8(kOpenLimit);
  writer.WriteU8(
      static_cast<uint8_t>(std::max(1.0, std::round(limit.open_fraction / kOpenFractionUnit))));
  const bool has_share = limit.share_open_count > 0;
  writer.WriteU8(static_cast<uint8_t>(limit.bottleneck) | (has_share ? kHasShareFlag : 0));
  writer.WriteU16(EncodeRate(limit.capacity));
  writer.WriteU8(EncodeDelay(limit.pause));
  writer.WriteU8(EncodeDelay(limit.lateness));
  writer.WriteU16(static_cast<uint16_t>(std::min<int64_t>(limit.open_gap / kOpenGapUnit, 0xffff)));
  writer.WriteU8(EncodeDelay(limit.incast_delay));
  if (has_share) {
    writer.WriteVarint(limit.share_open_count);
  }
}

void WriteDemandFrame(const DemandFrame& demand, ByteWriter& writer) {
  writer.WriteU8(kDemand);
  writer.WriteVarint(demand.open_count);
  writer.WriteVarint(demand.refusal_count);
}

void WriteExtensionFrame(const Extension& extension, ByteWriter& writer) {
  writer.WriteU8(kExtension);
  WriteExtension(extension, writer);
}

void WriteStopFrame(ByteWriter& writer) { WriteExtensionFrame({.type = kStopExtension}, writer); }

void WriteRepairFrame(const RepairFrame& repair, ByteWriter& writer) {
  writer.WriteU8(kRepair);
  writer.WriteU8(static_cast<uint8_t>(repair.source_count));
  writer.WriteU8(static_cast<uint8_t>(repair.index));
  writer.WriteBytes(repair.symbol);
}

void WritePadding(size_t size, ByteWriter& writer) {
  std::ranges::fill(writer.Reserve(size), kPadding);
}

bool ParsePacketFrames(ByteView plaintext, uint64_t packet_number, PacketFrames& frames) {
  ByteReader reader(plaintext);
  while (!reader.IsEmpty()) {
    if (reader.PeekRemaining().front() >= kFirstStreamFrame) {
      frames.stream_frames = reader.ReadRemaining();
      break;
    }
    const uint8_t type = reader.ReadU8();
    if (type == kPadding) {
      break;
    }
    if (type < kAck + kPriorityCount && frames.acks.size() < kPriorityCount) {
      frames.acks.push_back(ReadAckFrame(kPriorities[type - kAck], reader));
    } else if (type == kPing) {
      frames.has_ping = true;
    } else if (type == kProbe) {
      frames.probe = ReadProbeFrame(reader);
    } else if (type == kRepair) {
      frames.repair = ReadRepairFrame(packet_number, reader);
    } else if (type == kClose) {
      frames.has_close = true;
    } else if (type == kOpenLimit) {
      frames.open_limit = ReadOpenLimitFrame(reader);
    } else if (type == kDemand) {
      frames.demand = {.open_count = reader.ReadVarint(), .refusal_count = reader.ReadVarint()};
    } else if (type == kExtension) {
      frames.has_stop |= ReadExtension(reader).type == kStopExtension;
    } else {
      return false;
    }
  }
  return reader.IsValid();
}

}  // namespace vantage
