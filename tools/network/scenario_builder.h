#pragma once

#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "network/fast_random.h"
#include "network/scenario.h"
#include "network/table_reader.h"

namespace vantage::testbed {

inline constexpr size_t kMaxNodeCount = 100'000;

// The bounds of scenario values.
inline constexpr Range kSeconds{.low = 0, .high = 86'400};
inline constexpr Range kMilliseconds{.low = 0, .high = 60'000};
inline constexpr Range kMbit{.low = 0.001, .high = 1e6};
inline constexpr Range kPercent{.low = 0, .high = 100};
inline constexpr Range kCount{.low = 1, .high = kMaxNodeCount};
inline constexpr Range kMtu{.low = 68, .high = 65'535};

using ChoiceNames = std::initializer_list<std::string_view>;
using SitePairs = std::vector<std::pair<SiteIndex, SiteIndex>>;

// A scenario while it is read. The order of the draws from `random` is part of a seed's meaning.
struct ScenarioBuilder {
  template <typename T>
  void Shuffle(std::vector<T>& values) {
    // std::shuffle would tie the result to one standard library.
    for (size_t count = values.size(); count > 1; --count) {
      std::swap(values[count - 1], values[random.DrawIndex(count)]);
    }
  }

  const ScenarioOverrides& overrides;
  Scenario scenario;
  FastRandom random{0, 0};
};

// Reads the [[node]] and [[path]] tables. Throws ScenarioError.
void ReadNetwork(TableReader& root, ScenarioBuilder& builder);

// Returns the sorted pairs that the two patterns of `between` match. They match a site with itself
// only if both name it.
SitePairs ReadSitePairs(TableReader& table, const std::vector<std::string>& sites);
std::optional<Bandwidth> ReadOptionalRate(TableReader& table, std::string_view key);
// Reads `burst_kb`. Returns 0 without it.
double ReadBurstBytes(TableReader& table);
bool MatchGlob(const std::string& pattern, const std::string& name);

}  // namespace vantage::testbed
