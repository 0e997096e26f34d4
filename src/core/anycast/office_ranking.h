#pragma once

#include <vector>

#include "base/error.h"
#include "base/node_id.h"

namespace vantage {

struct OfficeRanking {
  // Those that may offer a service, best first. Those that are down come last.
  std::vector<NodeId> offices;
  // If there is none, it fails unless every office has just confirmed its record.
  Result<> absence_status;
};

}  // namespace vantage
