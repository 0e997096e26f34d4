#pragma once

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

namespace vantage {

// The "checks" of `vantage doctor --json` that a node's status report decides.
boost::json::array ListStatusChecks(const boost::json::value& status);

}  // namespace vantage
