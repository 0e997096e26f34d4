#pragma once

#include <string>

#include "network/metrics.h"

namespace vantage::testbed {

// Returns one line without a newline: "headline 1.234 goodput_ratio 0.876 ...".
std::string FormatHeadline(const Metrics& metrics);
// Returns a few lines of text, the last of which is the headline.
std::string FormatTextReport(const Metrics& metrics);
// Returns versioned JSON with the field names of Metrics. An infinite value is null.
std::string FormatJsonReport(const Metrics& metrics);

}  // namespace vantage::testbed
