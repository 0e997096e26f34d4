#include "crypto/link_mac.h"
#include "fault_simulation/fault_harness.h"
#include "fuzz/fuzz_target.h"
#include "wire/byte_io.h"

// Mutates the datagrams of three nodes as they start, synchronize their directories and carry
// streams through a relay. With null_crypto.cc every mutation is authentic, so it reaches the link,
// relay, transport, stream and directory code, as a malicious member's packet would.
//
// The input is a list of mutations: the number of datagrams to skip, a mode, an offset and a blob.
namespace vantage::fuzz {
namespace {

enum class Mode : uint8_t { kXor, kOverwrite, kInsert, kReplaceTail, kCount };

constexpr std::string_view kScenario = R"(
name = "fuzz"
settle_s = 0
duration_s = 1
warmup_s = 0
node = [
  {name = "home", role = "home", site = "a", up_mbit = 20, down_mbit = 20, buffer_ms = 100},
  {name = "relay", role = "office", site = "b", up_mbit = 20, down_mbit = 20, buffer_ms = 100},
  {name = "office", role = "office", site = "c", up_mbit = 20, down_mbit = 20, buffer_ms = 100},
]
path = [{between = ["a", "b"], rtt_ms = 10}, {between = ["b", "c"], rtt_ms = 10, loss_percent = 5}]
)";

void MutateDatagram(ByteReader& input, Bytes& datagram) {
  const auto mode = static_cast<Mode>(input.ReadU8() % static_cast<uint8_t>(Mode::kCount));
  const size_t body_size = datagram.size() - std::min(datagram.size(), kLinkTagSize);
  const size_t offset = input.ReadVarint() % (body_size + 1);
  const ByteView blob = input.ReadBytes(input.ReadU8() % 64);
  if (mode == Mode::kReplaceTail) {
    datagram.erase(datagram.begin() + offset, datagram.begin() + body_size);
  }
  if (mode >= Mode::kInsert) {
    datagram.insert(datagram.begin() + offset, blob.begin(), blob.end());
    return;
  }
  for (size_t index = 0; index < std::min(blob.size(), body_size - offset); ++index) {
    datagram[offset + index] = blob[index] ^ (mode == Mode::kXor ? datagram[offset + index] : 0);
  }
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  std::vector<Bytes> inputs(20);
  SeededRandom random(1);
  for (Bytes& input : inputs) {
    for (int index = 0; index < 60; ++index) {
      const auto [skip, mode, offset, value] = random.DrawBytes<4>();
      input.insert(input.end(), {static_cast<uint8_t>(skip % 32), mode,
                                 static_cast<uint8_t>(offset % 64), 1, value});
    }
  }
  return inputs;
}

void RunInput(ByteView input) {
  testbed::FaultHarness harness(kScenario);
  testbed::Simulator& simulator = harness.GetSimulator();
  ByteReader reader(input);
  int skip_count = reader.ReadU8();
  simulator.SetPacketFilter([&](const testbed::NetworkPacket& packet) {
    if (reader.IsEmpty() || skip_count-- > 0) {
      return true;
    }
    testbed::NetworkPacket mutated = packet;
    MutateDatagram(reader, mutated.data);
    simulator.InjectPacket(simulator.GetNow(), std::move(mutated));
    skip_count = reader.ReadU8();
    return false;
  });
  for (const uint64_t response_size : {100, 10'000, 100'000}) {
    simulator.RunFor(300ms);
    harness.OpenStream(0, 2, {.request_size = 2000, .response_size = response_size});
  }
  simulator.RunFor(2s);
}

}  // namespace vantage::fuzz
