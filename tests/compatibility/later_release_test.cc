// Nodes interoperate with a later release. Encryption and link tags are disabled in this program,
// so a packet filter can add what such a release might send.

#include <map>

#include "crypto/packet_protector.h"
#include "faults/relayed_mesh.h"
#include "link/link.h"
#include "wire/circuit_frames.h"
#include "wire/circuit_packet.h"
#include "wire/stream_frames.h"

namespace vantage::testbed {
namespace {

enum class Addition : uint8_t {
  kLinkFlags,
  kLinkExtension,
  kPayloadKind,
  kMessageType,
  kMessageField,
  kNoticeReason,
  kHeaderExtension,
  kCircuitFrame,
  kStreamFrame,
  // Not optional, so it must close the session.
  kUnassignedFrameType,
};

constexpr uint64_t kUnknownType = 1000;
constexpr auto kExtensionList = std::to_array<uint8_t>({100, 2, 0xff, 0xff, 101, 0});
// Field 100, a blob of two bytes.
constexpr auto kUnknownField = std::to_array<uint8_t>({0xa2, 6, 2, 0xff, 0xff});

// Applies one Addition to every link packet that has room for it.
class PacketRewriter {
 public:
  PacketRewriter(Simulator& simulator, Addition addition) : addition_(addition) {
    simulator.SetPacketFilter([this, &simulator](const NetworkPacket& packet) {
      if (!IsLinkPacket(packet.data)) {
        return true;
      }
      NetworkPacket rewritten = packet;
      rewritten.data = RewriteLinkPacket(packet);
      if (rewritten.data.size() > kMaxDatagramSize) {
        rewritten.data = packet.data;
      }
      rewrite_count_ += rewritten.data == packet.data ? 0 : 1;
      simulator.InjectPacket(simulator.GetNow(), std::move(rewritten));
      return false;
    });
  }

  size_t GetRewriteCount() const { return rewrite_count_; }
  // Counts the probes that kept their header extensions when a relay added its hop.
  size_t GetForwardedExtensionCount() const { return forwarded_extension_count_; }

 private:
  // Restores the bits that a compact header omits, because an addition can need the full header.
  void ExpandHeader(NodeIndex source, LinkHeader& header) {
    LinkHeader& previous = previous_headers_[{source, static_cast<ShortLinkId>(header.link_id)}];
    if (header.IsCompact()) {
      header.link_id = previous.link_id;
      header.sequence = static_cast<uint32_t>(
          ExpandTruncatedNumber(header.sequence, kCompactSequenceBits, previous.sequence));
    }
    previous = header;
  }

  Bytes RewriteLinkPacket(const NetworkPacket& packet) {
    ByteReader reader(packet.data);
    LinkHeader header = ReadLinkHeader(reader);
    ExpandHeader(packet.source, header);
    if (header.link_id == 0) {  // No full header has passed yet.
      return packet.data;
    }
    const ByteView body =
        reader.ReadBytes(reader.PeekRemaining().size() - Link::GetTagSize(header));
    ByteView payload = body;
    if (DelayReport report; header.has_report) {
      payload = payload.first(ParseTrailingDelayReport(payload, report).value());
    }
    Bytes new_payload;
    ByteWriter payload_writer(new_payload);
    header.payload_kind = RewritePayload(header.payload_kind, payload, payload_writer);

    Bytes rewritten;
    ByteWriter writer(rewritten);
    WriteLinkHeader(header, writer);
    writer.WriteBytes(new_payload);
    writer.WriteBytes(body.subspan(payload.size()));
    writer.WriteBytes(ByteView(LinkMac({}).ComputeTag(0, {})).first(Link::GetTagSize(header)));
    if (addition_ == Addition::kLinkFlags && !header.IsCompact()) {
      rewritten[1 + sizeof(LinkId)] |= 0xc0;
    }
    return rewritten;
  }

  PayloadKind RewritePayload(PayloadKind kind, ByteView payload, ByteWriter& writer) {
    using enum PayloadKind;
    if (addition_ == Addition::kLinkExtension ||
        (addition_ == Addition::kPayloadKind && kind == kNone)) {
      writer.WriteU8(addition_ == Addition::kPayloadKind ? 200 : static_cast<uint8_t>(kind));
      writer.WriteBlob(kExtensionList);
      writer.WriteBytes(payload);
      return kExtended;
    }
    if (addition_ == Addition::kMessageType && kind == kNone) {
      writer.WriteBytes(kUnknownField);
      return kMessage;
    }
    if (addition_ == Addition::kNoticeReason && kind == kNone) {
      WriteCircuitNotice({last_circuit_id_, CircuitNotice::Reason{200}}, writer);
      writer.WriteBytes(kUnknownField);
      return kCircuitNotice;
    }
    if (addition_ == Addition::kMessageField && kind == kMessage) {
      ByteReader reader(payload);
      writer.WriteVarint(reader.ReadVarint());
      Bytes fields = CopyBytes(reader.ReadBlob());
      ByteWriter(fields).WriteBytes(kUnknownField);
      writer.WriteBlob(fields);
    } else if ((kind == kCircuit || kind == kCircuitBulk) && !payload.empty()) {
      RewriteCircuitPacket(payload, writer);
    } else {
      writer.WriteBytes(payload);
    }
    return addition_ == Addition::kHeaderExtension && kind == kCircuitBulk && !payload.empty()
               ? kCircuit
               : kind;
  }

  void RewriteCircuitPacket(ByteView packet, ByteWriter& writer) {
    ByteReader reader(packet);
    CircuitHeader header = ReadCircuitHeader(reader);
    last_circuit_id_ = header.circuit_id;
    forwarded_extension_count_ +=
        header.hops && std::ranges::equal(header.extensions, kExtensionList) ? 1 : 0;
    if (addition_ == Addition::kHeaderExtension) {
      header.extensions = kExtensionList;
    }
    WriteCircuitHeader(header, writer);
    const ByteView body = reader.PeekRemaining();
    const ByteView plaintext = body.first(body.size() - kPacketTagSize);
    if (PacketFrames frames;
        !header.is_rejection && ParsePacketFrames(plaintext, header.packet_number, frames)) {
      if (addition_ == Addition::kCircuitFrame) {
        WriteExtensionFrame({kUnknownType, kUnknownField}, writer);
      } else if (addition_ == Addition::kUnassignedFrameType) {
        writer.WriteU8(0x0e);
      } else if (addition_ == Addition::kStreamFrame && !frames.stream_frames.empty()) {
        writer.WriteBytes(reader.ReadBytes(plaintext.size() - frames.stream_frames.size()));
        WriteFrame(Extension{kUnknownType, kUnknownField}, writer);
      }
    }
    writer.WriteBytes(reader.ReadRemaining());
  }

  Addition addition_;
  std::map<std::pair<NodeIndex, ShortLinkId>, LinkHeader> previous_headers_;
  CircuitId last_circuit_id_ = 0;
  size_t rewrite_count_ = 0;
  size_t forwarded_extension_count_ = 0;
};

class LaterReleaseTest : public testing::TestWithParam<int> {
 protected:
  uint64_t SumCounter(uint64_t vantage::NodeCounters::* counter) const {
    uint64_t sum = 0;
    for (NodeIndex node = 0; node <= kRelays.back(); ++node) {
      sum += simulator.FindNode(node)->GetStatus().counters.*counter;
    }
    return sum;
  }

  // A repair symbol would not match the rewritten packets.
  FaultHarness harness{MakeRelayedScenario(), {.configure = [](NodeIndex, NodeConfig& config) {
                         config.tuning.erasure_coding = false;
                       }}};
  Simulator& simulator = harness.GetSimulator();
};

TEST_P(LaterReleaseTest, OptionalAdditionIsSkipped) {
  const auto addition = static_cast<Addition>(GetParam());
  const uint64_t initial_invalid_count = SumCounter(&vantage::NodeCounters::invalid_datagrams);
  const uint64_t initial_failover_count = SumCounter(&vantage::NodeCounters::failovers);
  PacketRewriter rewriter(simulator, addition);
  harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 10, .bulk_stream_count = 1});
  simulator.RunFor(15s);

  EXPECT_GT(ExpectNoViolation(harness).completed_count, 100);
  EXPECT_GT(rewriter.GetRewriteCount(), 10);
  // A rejected addition would make every rewritten packet invalid. Without any addition, a late
  // setup of a closed circuit counts as invalid too.
  EXPECT_LE(SumCounter(&vantage::NodeCounters::invalid_datagrams), initial_invalid_count + 2);
  EXPECT_EQ(SumCounter(&vantage::NodeCounters::failovers), initial_failover_count);
  EXPECT_EQ(rewriter.GetForwardedExtensionCount() > 0, addition == Addition::kHeaderExtension);

  // A start needs handshakes and control messages.
  simulator.Restart(kClient);
  EXPECT_TRUE(
      simulator.RunUntil([&] { return simulator.FindNode(kClient)->GetStatus().ready; }, 2s));
}

INSTANTIATE_TEST_SUITE_P(Additions, LaterReleaseTest,
                         testing::Range(0, static_cast<int>(Addition::kUnassignedFrameType)));

TEST_F(LaterReleaseTest, UnassignedFrameTypeIsNotSkipped) {
  PacketRewriter rewriter(simulator, Addition::kUnassignedFrameType);
  harness.OpenStream(kClient, kServer, kLookup);
  const checker::Verdict verdict = harness.DrainAndCheck();
  EXPECT_GT(rewriter.GetRewriteCount(), 0);
  EXPECT_EQ(verdict.completed_count, 0);
  EXPECT_FALSE(verdict.violations.empty());
}

}  // namespace
}  // namespace vantage::testbed
