#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace vantage {

// Converts a status report to Prometheus' text format. No label holds a member's or a service's
// name, so the number of series is the same on every node.
std::string FormatPrometheusMetrics(const boost::json::value& status);

}  // namespace vantage
