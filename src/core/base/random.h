#pragma once

#include <array>
#include <cstdint>
#include <limits>

#include "base/bytes.h"
#include "base/units.h"

namespace vantage {

// The core's only source of randomness. Keys are drawn from it, so the daemon supplies a
// cryptographic generator; the simulator supplies a seeded one. Satisfies
// std::uniform_random_bit_generator.
class RandomSource {
 public:
  using result_type = uint64_t;  // NOLINT(readability-identifier-naming)

  RandomSource() = default;
  RandomSource(const RandomSource&) = delete;
  RandomSource& operator=(const RandomSource&) = delete;
  virtual ~RandomSource() = default;

  virtual void Fill(MutableByteView output) = 0;

  template <size_t Size>
  std::array<uint8_t, Size> DrawBytes() {
    std::array<uint8_t, Size> bytes{};
    Fill(bytes);
    return bytes;
  }
  // Returns a value in [0, 1).
  double DrawFraction();
  // Returns a duration uniformly distributed in `mean` * [1 - spread, 1 + spread].
  Duration DrawInterval(Duration mean, double spread = 0.5);

  uint64_t operator()();
  static constexpr uint64_t min() { return 0; }  // NOLINT(readability-identifier-naming)
  static constexpr uint64_t max() {              // NOLINT(readability-identifier-naming)
    return std::numeric_limits<uint64_t>::max();
  }
};

// Reproducible and not cryptographic (SplitMix64). For tests and simulations.
class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}
  void Fill(MutableByteView output) override;

 private:
  uint64_t state_;
};

}  // namespace vantage
