#pragma once

#include <cmath>
#include <cstdint>

namespace vantage::testbed {

// An inline, copyable generator (wyrand) for per-packet and per-request draws. Generators with
// different `stream` values are independent, so one consumer's draws never shift another's.
class FastRandom {
 public:
  FastRandom(uint64_t seed, uint64_t stream) : state_(seed) {
    state_ = DrawInteger() ^ stream;
    state_ = DrawInteger();
  }

  uint64_t DrawInteger() {
    state_ += 0xa0761d6478bd642f;
    const __uint128_t product = static_cast<__uint128_t>(state_) * (state_ ^ 0xe7037ed1a0b428db);
    return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
  }
  // Returns a value in [0, count).
  uint64_t DrawIndex(uint64_t count) { return DrawInteger() % count; }
  // Returns a value in [0, 1).
  double DrawFraction() { return static_cast<double>(DrawInteger() >> 11) * 0x1p-53; }
  bool DrawBernoulli(double probability) { return probability > 0 && DrawFraction() < probability; }
  double DrawExponential(double mean) { return -mean * std::log1p(-DrawFraction()); }

 private:
  uint64_t state_;
};

}  // namespace vantage::testbed
