// The framing of a tunnel's TCP connections.

#include "base/datagram_sink.h"
#include "fuzz/fuzz_target.h"
#include "wire/tunnel_framing.h"

namespace vantage::fuzz {
namespace {

// Parses `input` as it would arrive in reads of `read_size` bytes, and frames the payloads again.
Bytes ReframeInput(ByteView input, size_t read_size) {
  Bytes output;
  Bytes pending;
  while (!input.empty()) {
    const ByteView read = input.first(std::min(read_size, input.size()));
    input = input.subspan(read.size());
    pending.insert(pending.end(), read.begin(), read.end());
    MutableByteView rest = pending;
    Result<MutableByteView> payload;
    while ((payload = TakeTunnelFrame(rest)) && !payload->empty()) {
      AppendTunnelFrame(*payload, output);
      if (const std::optional<TunnelGreeting> greeting = ParseTunnelGreeting(*payload)) {
        CheckInvariant(ParseTunnelGreeting(EncodeTunnelGreeting(*greeting)) == greeting,
                       "a greeting round-trips");
      }
    }
    if (!payload) {
      break;
    }
    CheckInvariant(rest.size() < kMaxDatagramSize + 2, "less than one frame is kept");
    pending = CopyBytes(rest);
  }
  return output;
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  Bytes input;
  AppendTunnelFrame(EncodeTunnelGreeting({.lane = Lane::kBulk}), input);
  AppendTunnelFrame(Bytes(kMaxDatagramSize, 1), input);
  return {input};
}

void RunInput(ByteView input) {
  const Bytes whole = ReframeInput(input, input.size());
  CheckInvariant(std::ranges::equal(whole, input.first(whole.size())), "frames round-trip");
  CheckInvariant(ReframeInput(input, 7) == whole, "frames do not depend on how input is split");
}

}  // namespace vantage::fuzz
