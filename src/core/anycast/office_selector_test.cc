#include "anycast/office_selector.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vantage {
namespace {

TEST(OfficeSelectorTest, PerturbationGivesEquallyNearOfficesEqualShares) {
  constexpr size_t kHomeCount = 6000;
  for (size_t office_count = 2; office_count <= 8; ++office_count) {
    std::vector<NodeId> offices(office_count);
    for (size_t index = 0; index < office_count; ++index) {
      offices[index] = GetNodeId(fmt::format("office-{}", index));
    }
    std::map<NodeId, double> home_counts;
    for (size_t index = 0; index < kHomeCount; ++index) {
      const NodeId home = GetNodeId(fmt::format("home-{}", index));
      ++home_counts[std::ranges::min(
          offices, {}, [home](NodeId office) { return ComputePerturbation(home, office); })];
    }
    for (const NodeId office : offices) {
      EXPECT_NEAR(home_counts[office] * static_cast<double>(office_count) / kHomeCount, 1, 0.12)
          << "office_count=" << office_count;
    }
  }
}

}  // namespace
}  // namespace vantage
