#pragma once

#include <algorithm>
#include <cstdint>

#include "base/random.h"
#include "base/units.h"

namespace vantage::checker {

enum class Behavior : uint8_t {
  kRequest,        // The acceptor reads the request to its end, commits it, and responds.
  kDuplex,         // Both sides write at once.
  kEarlyResponse,  // The acceptor responds and closes with the request unread.
  kSlowOpener,     // The opener idles before it reads the response.
  kSlowAcceptor,   // The acceptor idles before it reads the request.
  kLateCommit,     // The acceptor commits some time after both directions have ended.
  kOpenerReset,    // The opener resets halfway through the request.
  kAcceptorReset,  // The acceptor resets halfway through the response, without a final commit.
};

// What the two applications of a stream do. It is encoded in the stream ID, so that the acceptor
// learns it from the first bytes.
struct Script {
  static constexpr uint32_t kMaxSequence = (1 << 24) - 1;
  static constexpr uint64_t kMaxInteractiveSize = 20'000;
  static constexpr uint64_t kMaxSize = 16'000'000;

  // Unique within a history.
  uint32_t sequence = 0;
  Behavior behavior = Behavior::kRequest;
  // Encode() rounds these down to 16 plus a multiple of 67, and to 16 at least.
  uint64_t request_size = 0;
  uint64_t response_size = 0;

  static Script Decode(uint64_t stream);
  uint64_t Encode() const;
  bool IsBulk() const { return std::max(request_size, response_size) > kMaxInteractiveSize; }
  // Between 0.2 s and 15 s, which exceeds the default stall timeout.
  Duration GetIdleDuration() const;
};

// Returns a script with up to 20 KB each way: mostly a plain request, else any other behavior.
Script DrawInteractiveScript(uint32_t sequence, RandomSource& random);
// Returns a script with up to `max_size` bytes in one or both directions.
Script DrawBulkScript(uint32_t sequence, uint64_t max_size, RandomSource& random);

}  // namespace vantage::checker
