#include <benchmark/benchmark.h>

#include "crypto/link_mac.h"
#include "crypto/noise.h"
#include "crypto/packet_protector.h"

namespace vantage {
namespace {

void MeasureSeal(benchmark::State& state) {
  PacketProtector protector(Secret{});
  const Bytes header(16);
  Bytes packet(state.range() + kPacketTagSize);
  uint64_t number = 0;
  while (state.KeepRunning()) {
    protector.Seal(Priority::kBulk, number++, header, packet);
  }
}
BENCHMARK(MeasureSeal)->Arg(40)->Arg(1400);

void MeasureOpen(benchmark::State& state) {
  PacketProtector protector(Secret{});
  const Bytes header(16);
  Bytes packet(state.range() + kPacketTagSize);
  Bytes output(packet.size());
  protector.Seal(Priority::kBulk, 0, header, packet);
  while (state.KeepRunning()) {
    CheckInvariant(protector.Open(Priority::kBulk, 0, header, packet, output).has_value(),
                   "the packet is authentic");
  }
}
BENCHMARK(MeasureOpen)->Arg(40)->Arg(1400);

void MeasureLinkMac(benchmark::State& state) {
  const LinkMac mac(Secret{});
  const Bytes packet(state.range());
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(mac.ComputeTag(0, packet));
  }
}
BENCHMARK(MeasureLinkMac)->Arg(40)->Arg(1400);

// Both sides of one handshake.
void MeasureHandshake(benchmark::State& state) {
  SeededRandom random(1);
  const DhKeyPair key = DhKeyPair::Generate(random);
  const Bytes payload(200);
  while (state.KeepRunning()) {
    const auto initiator = NoiseInitiator::Create(key, key.GetPublicKey(), {}, payload, random);
    const auto responder = NoiseResponder::ReadMessage1(key, {}, initiator->GetMessage1());
    benchmark::DoNotOptimize(
        initiator->ReadMessage2(responder->WriteMessage2({}, DhKeyPair::Generate(random)).output));
  }
}
BENCHMARK(MeasureHandshake);

void MeasureVerifySignature(benchmark::State& state) {
  const SigningKey key(Secret{});
  const Bytes message(100);
  const Signature signature = key.SignMessage("label", message);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(key.GetVerifyingKey().VerifySignature("label", message, signature));
  }
}
BENCHMARK(MeasureVerifySignature);

}  // namespace
}  // namespace vantage
