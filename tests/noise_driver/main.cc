// Runs one side of a Noise handshake for tests/process/test_noise_interop.py. The first input line
// is the role. Every other line of input and output is one hexadecimal value.

#include <boost/algorithm/hex.hpp>
#include <exception>
#include <iostream>
#include <iterator>
#include <string>

#include "crypto/noise.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

Bytes ReadValue() {
  std::string line;
  std::getline(std::cin, line);
  Bytes value;
  boost::algorithm::unhex(line, std::back_inserter(value));
  return value;
}

Secret ReadKey() { return ByteReader(ReadValue()).ReadArray<sizeof(Secret)>(); }

void WriteValue(ByteView value) { std::cout << EncodeHex(value) << '\n' << std::flush; }

Result<NoiseCompletion> RunHandshake() {
  std::string role;
  std::getline(std::cin, role);
  const DhKeyPair static_key(ReadKey());
  const Bytes prologue = ReadValue();
  const Bytes payload = ReadValue();
  SeededRandom random(1);
  if (role == "initiator") {
    return NoiseInitiator::Create(static_key, {ReadKey()}, prologue, payload, random)
        .and_then([](const NoiseInitiator& initiator) {
          WriteValue(initiator.GetMessage1());
          WriteValue(initiator.GetEarlySecret());
          return initiator.ReadMessage2(ReadValue());
        });
  }
  return NoiseResponder::ReadMessage1(static_key, prologue, ReadValue())
      .map([&](const NoiseResponder& responder) {
        WriteValue(responder.GetInitiatorKey().bytes);
        WriteValue(responder.GetPayload());
        WriteValue(responder.GetEarlySecret());
        return responder.WriteMessage2(payload, DhKeyPair::Generate(random));
      });
}

}  // namespace
}  // namespace vantage

int main() try {
  const auto completion = vantage::RunHandshake();
  if (!completion) {
    std::cerr << completion.error().ToString() << '\n';
    return 1;
  }
  vantage::WriteValue(completion->output);
  vantage::WriteValue(completion->final_secret);
  return 0;
} catch (const std::exception& exception) {
  std::cerr << exception.what() << '\n';
  return 2;
}
