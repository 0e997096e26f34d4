#pragma once

#include <string>

#include "network/metrics.h"

namespace vantage::testbed {

// Returns one line without a newline: "headline 1.234 goodput_ratio 0.876 ...".
std::string FormatSummaryLine(const Metrics& metrics);
// Returns a few lines of text, the last of which is the summary line.
std::string FormatTextReport(const Metrics& metrics);
// Returns versioned JSON with the field names of Metrics, except that `p99_latency_ratio` has the
// key "headline". An infinite value is null.
std::string FormatJsonReport(const Metrics& metrics);

}  // namespace vantage::testbed
