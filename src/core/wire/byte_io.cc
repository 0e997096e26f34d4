#include "wire/byte_io.h"

namespace vantage {

uint64_t ExpandTruncatedNumber(uint64_t truncated, int bit_count, uint64_t expected) {
  const uint64_t modulus = uint64_t{1} << bit_count;
  const uint64_t distance_ahead = (truncated - expected) & (modulus - 1);
  const uint64_t ahead = expected + distance_ahead;
  return distance_ahead > modulus / 2 && ahead >= modulus ? ahead - modulus : ahead;
}

}  // namespace vantage
