#pragma once

#include <cstdint>
#include <string>

namespace vantage::testbed {

// Returns the text of a scenario drawn from the whole supported range: access links of 5-200
// Mbit/s, RTTs of 20-250 ms, 0.5-3% loss, any buffer, with jitter, churn, uploads and relays in
// some. Interactive traffic stays below a tenth of every access link.
std::string GenerateRandomScenario(uint32_t seed);

}  // namespace vantage::testbed
