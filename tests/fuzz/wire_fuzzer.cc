#include "fuzz/fuzz_target.h"
#include "wire/circuit_frames.h"
#include "wire/circuit_packet.h"
#include "wire/link_packet.h"
#include "wire/preemption.h"
#include "wire/stream_frames.h"

// Gives the input to every link and circuit codec. What parses must encode, and then be stable.
namespace vantage::fuzz {
namespace {

template <typename Value, typename Write>
Bytes Encode(const Value& value, Write write) {
  Bytes encoded;
  ByteWriter writer(encoded);
  write(value, writer);
  return encoded;
}

template <typename Read, typename Write>
void CheckCodec(ByteView input, Read read, Write write) {
  ByteReader reader(input);
  const auto value = read(reader);
  if (reader.IsValid()) {
    const Bytes encoded = Encode(value, write);
    ByteReader second_reader(encoded);
    const auto decoded = read(second_reader);
    CheckInvariant(second_reader.IsComplete() && Encode(decoded, write).size() == encoded.size(),
                   "a parsed value survives a round trip");
  }
}

void WriteWholeAck(const AckFrame& ack, ByteWriter& writer) {
  WriteAckFrame(ack, /*max_size=*/1000, writer);
}

void CheckPacketFrames(ByteView input) {
  PacketFrames frames;
  if (!ParsePacketFrames(input, /*packet_number=*/input.size() % 100, frames)) {
    return;
  }
  for (const AckFrame& ack : frames.acks) {
    uint64_t limit = UINT64_MAX;
    for (const Range& range : ack.ranges) {
      CheckInvariant(range.begin < range.end && range.end <= limit, "ack ranges descend");
      limit = range.begin;
    }
    CheckInvariant(!ack.ranges.empty(), "an ack has a range");
  }
  if (frames.probe) {
    PacketFrames decoded;
    CheckInvariant(ParsePacketFrames(Encode(*frames.probe, WriteProbeFrame), 0, decoded) &&
                       decoded.probe->plan.roles == frames.probe->plan.roles,
                   "a probe survives a round trip");
  }
  ByteReader reader(frames.stream_frames);
  while (!reader.IsEmpty() && ReadStreamFrame(reader)) {
  }
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  const RouteMetrics hops = {HopMetrics{.base_rtt = 40ms, .max_datagram_size = 1200}};
  CircuitHeader header;
  header.setup = {.relays = {NodeId{2}}, .initiation = AsBytes("noise message")};
  header.hops = hops;
  DelayReport report;
  report.offsets = {0, DelayReport::kMissing, 3};
  return {Encode(LinkHeader{.has_report = true}, WriteLinkHeader),
          Encode(report, WriteDelayReport),
          Encode(Hello{1, 2, AsBytes("noise message")}, WriteHello),
          Encode(header, WriteCircuitHeader),
          Encode(SessionRejection{.message = "message"}, WriteSessionRejection),
          Encode(AckFrame{.ranges = {{7, 9}, {1, 3}}}, WriteWholeAck),
          Encode(ProbeFrame{hops, {1, {0, 1, {0}}, {0, 1}, 2}}, WriteProbeFrame),
          Encode(RepairFrame{.source_count = 2, .symbol = AsBytes("symbol")}, WriteRepairFrame)};
}

void RunInput(ByteView input) {
  ParseSetupDatagram(input);
  ParseHello(input);
  ParseCircuitNotice(input);
  ParseExtendedPayload(input);
  ParseReservation(input);
  ParseSenderList(input);
  ParsePreemption(input);
  if (DelayReport report; const auto payload_size = ParseTrailingDelayReport(input, report)) {
    CheckInvariant(*payload_size + Encode(report, WriteDelayReport).size() == input.size(),
                   "a report has its encoded size");
  }
  CheckCodec(input, ReadLinkHeader, WriteLinkHeader);
  CheckCodec(input, ReadCircuitHeader, WriteCircuitHeader);
  CheckCodec(input, ReadRouteMetrics, WriteRouteMetrics);
  CheckCodec(input, ReadSessionRejection, WriteSessionRejection);
  CheckPacketFrames(input);
}

}  // namespace vantage::fuzz
