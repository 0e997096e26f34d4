#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/units.h"

// Logarithmic encodings of quantities that span many orders of magnitude. All saturate.

namespace vantage {

// Scheduling weights, in streams: 1/16 to 3,900 in steps of 4%. Code 0 is weight 0.
inline uint8_t EncodeWeight(double weight) {
  return weight <= 0 ? 0
                     : static_cast<uint8_t>(
                           std::clamp(std::round(64 + (16 * std::log2(weight))), 1., 255.));
}
inline double DecodeWeight(uint8_t code) { return code == 0 ? 0 : std::exp2((code - 64) / 16.0); }

// Encodes a weight that seldom changes without a logarithm per call.
class WeightEncoder {
 public:
  uint8_t Encode(double weight) {
    if (weight != weight_) {
      weight_ = weight;
      code_ = EncodeWeight(weight);
    }
    return code_;
  }

 private:
  double weight_ = 0;
  uint8_t code_ = 0;
};

// Delays: 0 to 1.9 s, with a resolution of 20 us near zero and 3% above a few milliseconds.
uint8_t EncodeDelay(Duration delay);
Duration DecodeDelay(uint8_t code);

// Rates: 1 B/s to Bandwidth::Unlimited() in steps of 0.05%.
inline uint16_t EncodeRate(Bandwidth rate) {
  const double bytes_per_second = std::min(rate, Bandwidth::Unlimited()).ToBytesPerSecond();
  return static_cast<uint16_t>(std::ceil(1536 * std::log2(std::max(1., bytes_per_second))));
}
inline Bandwidth DecodeRate(uint16_t code) {
  return std::min(Bandwidth::FromBytesPerSecond(std::exp2(code / 1536.0)), Bandwidth::Unlimited());
}

}  // namespace vantage
