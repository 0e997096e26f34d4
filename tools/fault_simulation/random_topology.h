#pragma once

#include <string>
#include <vector>

#include "base/random.h"
#include "network/scenario.h"

namespace vantage::testbed {

// A small mesh in which every client reaches every server through each relay. The direct paths are
// slower or missing.
struct RandomTopology {
  std::string scenario_text;
  std::vector<NodeIndex> clients;
  std::vector<NodeIndex> servers;
  std::vector<NodeIndex> relays;
};

// The longest round trip of a route is drawn from `min_rtt_ms` to 250 ms.
RandomTopology DrawTopology(uint64_t seed, double min_rtt_ms, RandomSource& random);

// Returns a value whose logarithm is uniformly distributed.
double DrawLogUniform(RandomSource& random, double low, double high);

}  // namespace vantage::testbed
