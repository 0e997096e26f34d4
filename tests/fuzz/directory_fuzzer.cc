#include "fuzz/fuzz_target.h"
#include "wire/control_message.h"
#include "wire/directory_message.h"

namespace vantage::fuzz {
namespace {

template <typename Decode, typename Encode>
void CheckCodec(ByteView input, Decode decode, Encode encode) {
  if (const auto message = decode(input)) {
    const auto decoded = decode(encode(*message));
    CheckInvariant(decoded && decoded->index() == message->index(), "a message encodes again");
  }
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  const DirectoryItems items = {{Bytes(3)}, {Bytes(5), Bytes(2)}};
  return {EncodeControlMessage(StatusMessage{}),
          EncodeControlMessage(RecordMessage{Bytes(10)}),
          EncodeControlMessage(MapPage{{NodeId{1}}, {{.member = NodeId{2}, .rtts = {20ms}}}}),
          EncodeControlMessage(LinkReport{.links = {{NodeId{1}, 20ms}}}),
          EncodeControlMessage(Introduction{}),
          EncodeControlMessage(Attestation{.status = Bytes(4), .signature = Bytes(64)}),
          EncodeControlMessage(HealthReport{.loss = 0.5, .problem = "a"}),
          EncodeHealthMessage(HealthList{{{.age_seconds = 1}}}),
          EncodeDirectoryMessage(items),
          EncodeDirectoryMessage(BucketDigests{.digests = {1, 2}}),
          EncodeDirectoryMessage(DifferenceRequest{.bucket_mask = {1, 0}, .fingerprints = {3}}),
          EncodeDirectoryMessage(DifferenceResponse{.items = items}),
          EncodeDirectoryMessage(ReservationRequest{.certificate = Bytes(3)}),
          EncodeDirectoryMessage(ReservationResponse{.is_reserved = true}),
          EncodeDirectoryMessage(NameResponse{.dependent_home_count = 1}),
          EncodeDirectoryMessage(RecordQuery{.includes_other_offices = true}),
          EncodeDirectoryMessage(RecordConfirmations{Bytes(3), {{NodeId{1}, 2, 3}}, {NodeId{4}}}),
          EncodeDirectoryMessage(MemberListResponse{{{.name = "london"}}})};
}

void RunInput(ByteView input) {
  CheckCodec(input, DecodeControlMessage, EncodeControlMessage);
  CheckCodec(input, DecodeDirectoryMessage, EncodeDirectoryMessage);
  CheckCodec(input, DecodeHealthMessage, EncodeHealthMessage);
}

}  // namespace vantage::fuzz
