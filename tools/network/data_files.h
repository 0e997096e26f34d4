#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "network/scenario.h"

namespace vantage::testbed {

Result<std::string> ReadTextFile(const std::filesystem::path& file);

// Reads "time_ms,rate_kbit" rows after a header. The trace starts at time zero and is repeated in
// both directions to cover [begin, end].
Result<std::vector<RateChange>> LoadCapacityTrace(const std::filesystem::path& file, Duration begin,
                                                  Duration end);

// Reads a square matrix of comma-separated milliseconds.
Result<std::vector<std::vector<double>>> LoadRttMatrix(const std::filesystem::path& file);

}  // namespace vantage::testbed
