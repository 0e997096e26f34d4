#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/error.h"

// Each *_fuzzer.cc defines these two functions.
namespace vantage::fuzz {

// Returns valid inputs to start from. They are built by the product's own encoders, so the
// repository holds no corpus that could go stale.
std::vector<Bytes> ListSeedInputs();
// Aborts, or trips a sanitizer, if `input` exposes a bug.
void RunInput(ByteView input);

template <typename Message>
void CheckCodec(ByteView input) {
  if (const Result<Message> message = Message::Decode(input)) {
    CheckInvariant(Message::Decode(message->Encode()).value() == *message,
                   "a message survives a round trip");
  }
}

}  // namespace vantage::fuzz
