#include "checker/script.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace vantage::checker {
namespace {

// A stream ID is, from its high bits: sequence (24), behavior (4), request size (18) and response
// size (18).
constexpr int kSizeBits = 18;
constexpr uint64_t kSizeMask = (uint64_t{1} << kSizeBits) - 1;
constexpr int kBehaviorShift = 2 * kSizeBits;
constexpr int kSequenceShift = kBehaviorShift + 4;
constexpr uint64_t kBehaviorCount = static_cast<uint64_t>(Behavior::kAcceptorReset) + 1;
// Half of the smallest request still holds the stream ID.
constexpr uint64_t kMinSize = 16;
constexpr uint64_t kSizeUnit = 67;

uint64_t EncodeSize(uint64_t size) {
  CheckInvariant(size <= Script::kMaxSize, "script size <= kMaxSize");
  return (std::max(size, kMinSize) - kMinSize) / kSizeUnit;
}

uint64_t DecodeSize(uint64_t bits) { return kMinSize + ((bits & kSizeMask) * kSizeUnit); }

uint64_t DrawLogUniformSize(RandomSource& random) {
  return static_cast<uint64_t>(100 *
                               std::pow(Script::kMaxInteractiveSize / 100, random.DrawFraction()));
}

}  // namespace

Script Script::Decode(uint64_t stream) {
  return {.sequence = static_cast<uint32_t>(stream >> kSequenceShift),
          .behavior = static_cast<Behavior>(((stream >> kBehaviorShift) & 0xf) % kBehaviorCount),
          .request_size = DecodeSize(stream >> kSizeBits),
          .response_size = DecodeSize(stream)};
}

uint64_t Script::Encode() const {
  CheckInvariant(sequence <= kMaxSequence, "script sequence <= kMaxSequence");
  return (uint64_t{sequence} << kSequenceShift) |
         (static_cast<uint64_t>(behavior) << kBehaviorShift) |
         (EncodeSize(request_size) << kSizeBits) | EncodeSize(response_size);
}

Duration Script::GetIdleDuration() const {
  return Scale(200ms, std::pow(75, SeededRandom(sequence).DrawFraction()));
}

Script DrawInteractiveScript(uint32_t sequence, RandomSource& random) {
  Script script{.sequence = sequence};
  if (random.DrawFraction() < 0.4) {
    script.behavior = static_cast<Behavior>(random() % kBehaviorCount);
  }
  script.request_size = DrawLogUniformSize(random);
  script.response_size = DrawLogUniformSize(random);
  return script;
}

Script DrawBulkScript(uint32_t sequence, uint64_t max_size, RandomSource& random) {
  Script script = DrawInteractiveScript(sequence, random);
  const uint64_t size = (max_size / 4) + (random() % (max_size - (max_size / 4)));
  const bool is_push = script.behavior == Behavior::kEarlyResponse || random.DrawFraction() < 0.4;
  (is_push ? script.request_size : script.response_size) = size;
  if (script.behavior == Behavior::kDuplex) {
    script.request_size = script.response_size = size / 2;
  }
  return script;
}

}  // namespace vantage::checker
