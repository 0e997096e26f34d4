#pragma once

#include <algorithm>
#include <boost/json/object.hpp>

#include "daemon/daemon_view.h"
#include "daemon/traffic_scanner.h"
#include "wire/route.h"

namespace vantage {

class PolicyService;

// Without the estimator's prior, so that a new link without loss reports none.
inline double GetMeasuredLoss(const LossStatistics& loss) {
  return std::max(loss.rate - loss.prior_rate, 0.0);
}

// Returns "ok", or the first problem.
std::string DescribeHealth(const DaemonView& daemon, bool is_ready, size_t link_count);

// The output of `vantage status --json`; see docs/json-output.md. Lists hold only their
// busiest entries.
boost::json::object BuildStatusReport(const DaemonView& daemon, const PolicyService& policy,
                                      const TrafficSummary& summary);

}  // namespace vantage
