#include "fuzz/fuzz_target.h"
#include "peer_distribution/holding_record.h"
#include "swarm/tracker.h"
#include "transfer/compression.h"
#include "transfer/peer_protocol.h"

namespace vantage::fuzz {
namespace {

// Each frame is an announcement of the member that its type names.
void CheckTracker(ByteView input) {
  SeededRandom random(1);
  Runtime runtime(random, {}, {});
  swarm::Tracker tracker(runtime);
  const auto announce = [&](uint8_t type, ByteView payload) {
    return swarm::Announcement::Decode(payload).map([&](const swarm::Announcement& announcement) {
      const swarm::TrackerReply reply = tracker.HandleAnnouncement(NodeId{type}, announcement);
      CheckInvariant(swarm::TrackerReply::Decode(reply.Encode()).has_value() &&
                         reply.counts.reader_count + reply.counts.holder_count <= UINT8_MAX,
                     "a reply is valid, and counts each other member once");
    });
  };
  swarm::FrameParser parser(1024);
  static_cast<void>(parser.Parse(input.first(input.size() / 2), announce).and_then([&] {
    return parser.Parse(input.subspan(input.size() / 2), announce);
  }));
  runtime.SetTime(Instant(1h), {});
  tracker.RemoveExpiredMembers();
  CheckInvariant(tracker.IsEmpty() && tracker.CountReaders() == 0, "every member expires");
}

void CheckLayout(ByteView input) {
  transfer::PieceLayout layout(uint64_t{input.size()} << 24);
  static_cast<void>(transfer::DecodeChunks(input, layout));
  const auto open_file = [](uint32_t) { return MakeError(ErrorCode::kIo, "the file is absent"); };
  for (swarm::PieceIndex index = 0; index < std::min<size_t>(layout.GetPieceCount() + 1, 4);
       ++index) {
    CheckInvariant(layout.ReadPiece(index, input, open_file).size() <= 1,
                   "a piece without files has no content");
  }
  std::vector<swarm::PieceNeed> needs(8);
  static_cast<void>(transfer::DecodeNeeds(input, needs));
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  const Bytes announcement = swarm::Announcement{
      .is_downloading = true,
      .is_serving = true,
      .vacancy_count = 2,
      .known_sources = {NodeId{3}},
      .failed_sources = {
          NodeId{1}}}.Encode();
  Bytes frames;
  for (const uint8_t type : {1, 2, 1}) {
    for (const Bytes& part :
         {swarm::FrameParser::EncodeHeader(type, announcement.size()), announcement}) {
      frames.insert(frames.end(), part.begin(), part.end());
    }
  }
  Bytes needs;
  transfer::EncodeNeed(1, {100, {5}}, needs);
  Bytes piece = transfer::CompressBlock(Bytes(50'000)).value_or(Bytes());
  piece.push_back(1);
  return {announcement,
          frames,
          needs,
          piece,
          swarm::TrackerReply{.grant = swarm::Grant(), .candidates = {{NodeId{1}}}}.Encode(),
          swarm::Subscription().Encode(),
          HoldingRecord{.files = {{1, "/a", 2}}}.Encode(),
          swarm::EncodeIndices(std::array<swarm::PieceIndex, 3>{0, 1, 900}),
          transfer::JoinRequest{"london", "builds"}.Encode(),
          transfer::EncodeChunks(std::array{transfer::PieceChunk{{40'000}, 1, 2}})};
}

void RunInput(ByteView input) {
  CheckCodec<swarm::Announcement>(input);
  CheckCodec<swarm::Denial>(input);
  CheckCodec<swarm::TrackerReply>(input);
  CheckCodec<swarm::Subscription>(input);
  CheckCodec<HoldingRecord>(input);
  CheckCodec<transfer::JoinRequest>(input);
  static_cast<void>(swarm::PieceMessage::Decode(input));
  if (const auto indices = swarm::DecodeIndices(input)) {
    CheckInvariant(swarm::DecodeIndices(swarm::EncodeIndices(*indices)) == *indices,
                   "a piece list survives a round trip");
  }
  Bytes buffer;
  CheckInvariant(transfer::DecodePiece(input, buffer).value_or(ByteView()).size() <=
                     std::max(input.size(), swarm::kMaxPayloadSize),
                 "a piece has a bounded size");
  CheckTracker(input);
  CheckLayout(input);
}

}  // namespace vantage::fuzz
