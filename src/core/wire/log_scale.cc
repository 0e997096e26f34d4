#include "wire/log_scale.h"

#include <array>

namespace vantage {
namespace {

// Relays recode a delay for every packet, so both directions use tables.
constexpr size_t kDelayCodeCount = 256;
using DelayTable = std::array<Duration, kDelayCodeCount>;

DelayTable BuildDelayTable(double code_offset) {
  DelayTable table;
  for (size_t code = 0; code < kDelayCodeCount; ++code) {
    table[code] =
        FromMilliseconds(0.65 * std::expm1((static_cast<double>(code) + code_offset) / 32));
  }
  return table;
}

}  // namespace

uint8_t EncodeDelay(Duration delay) {
  // The lowest delay that rounds to each code.
  static const DelayTable kLowerBounds = BuildDelayTable(-0.5);
  size_t code = 0;
  for (size_t step = kDelayCodeCount / 2; step > 0; step /= 2) {
    code += kLowerBounds[code + step] <= delay ? step : 0;
  }
  return static_cast<uint8_t>(code);
}

Duration DecodeDelay(uint8_t code) {
  static const DelayTable kDelays = BuildDelayTable(0);
  return kDelays[code];
}

}  // namespace vantage
