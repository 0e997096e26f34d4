#pragma once

#include <cstdint>
#include <string>

namespace vantage::testbed {

enum class GeneratorKind : uint8_t {
  kBasic,
  // Adds reordering, deep token buckets, Wi-Fi, rate variation, batch loss, a core bottleneck that
  // several senders share, and changes of delay and rate.
  kWide,
};

// Returns the text of a scenario drawn from the whole supported range: access links of 5-200
// Mbit/s, RTTs of 20-250 ms, 0.5-3% loss, any buffer, with jitter, churn, uploads and relays in
// some. Interactive traffic stays below a tenth of every access link.
std::string GenerateRandomScenario(uint32_t seed, GeneratorKind kind = GeneratorKind::kBasic);

}  // namespace vantage::testbed
