// Implements scenario_builder.h.

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <cmath>
#include <complex>
#include <map>
#include <numbers>
#include <numeric>
#include <set>

#include "network/data_files.h"
#include "network/scenario_builder.h"
#include "network/workload.h"

namespace vantage::testbed {
namespace {

// Scenario::paths is a matrix over the sites.
constexpr size_t kMaxSiteCount = 1024;
constexpr Duration kDefaultIntraSiteRtt = 4ms;
constexpr int kRampStepCount = 32;
constexpr double kMaxPeriodCount = 20'000;

struct VariationSpec {
  Duration period{};
  double amplitude = 0;
};

std::optional<WifiSpec> ReadWifi(TableReader& node_table) {
  std::optional<WifiSpec> spec;
  node_table.ReadTable("wifi", [&](TableReader& table) {
    spec = {
        .phy_rate = Bandwidth::FromMbps(table.ReadNumber("phy_mbit", kMbit)),
        .mean_access_wait = FromMilliseconds(table.ReadNumber("access_wait_ms", kMilliseconds))};
  });
  return spec;
}

// Names become host names, namespace names and file names.
std::string ReadName(TableReader& table, std::string_view key) {
  std::string name = table.ReadText(key);
  if (name.empty() || name.size() > 48 || name.front() == '-' ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") != std::string::npos) {
    table.Fail(key, "expected 1 to 48 lower-case letters, digits and inner hyphens");
  }
  return name;
}

template <typename T>
T Unwrap(const TableReader& table, std::string_view key, Result<T> result) {
  if (!result) {
    table.Fail(key, result.error().message);
  }
  return *std::move(result);
}

class NetworkReader {
 public:
  explicit NetworkReader(ScenarioBuilder& builder)
      : builder_(builder), overrides_(builder.overrides), scenario_(builder.scenario) {}

  void ReadTables(TableReader& root) {
    root.ReadTables("node", [&](TableReader& table) { ReadNodes(table); });
    if (scenario_.nodes.empty()) {
      root.Fail("node", "at least one [[node]] is required");
    }
    PlaceSites();
    root.ReadTables("path", [&](TableReader& table) { ReadPaths(table); });
  }

 private:
  size_t ReadScaledCount(TableReader& table, std::string_view key) const {
    const double count = std::ceil((table.ReadCount(key, kCount, 1) * overrides_.scale) - 1e-9);
    return table.Has(key) ? static_cast<size_t>(std::clamp(count, 1.0, kCount.high + 1)) : 1;
  }

  Range ReadLoss(TableReader& table) const {
    const Range percent = table.ReadRange("loss_percent", kPercent, 0);
    return overrides_.disable_loss ? Range{}
                                   : Range{.low = percent.low / 100, .high = percent.high / 100};
  }

  double Draw(Range range) { return range.InterpolateLogarithmic(builder_.random.DrawFraction()); }

  SiteIndex AddSite(const TableReader& table, const std::string& name) {
    const auto [entry, is_new] = site_indexes_.emplace(name, scenario_.sites.size());
    if (is_new) {
      scenario_.sites.push_back(name);
    }
    if (scenario_.sites.size() > kMaxSiteCount) {
      table.Fail("site", fmt::format("more than {} sites", kMaxSiteCount));
    }
    return entry->second;
  }

  // `direction` is "up" or "down". Returns one link per node.
  std::vector<BottleneckSpec> ReadLinks(TableReader& table, const std::string& direction,
                                        size_t count) {
    const Range mbit = table.ReadRange(direction + "_mbit", kMbit);
    const Range buffer_ms = table.ReadRange("buffer_ms", kMilliseconds);
    BottleneckSpec common{.burst_bytes = ReadBurstBytes(table)};
    const std::string trace_key = direction + "_trace";
    if (const std::string file = table.ReadText(trace_key, ""); !file.empty()) {
      common.trace = Unwrap(table, trace_key,
                            LoadCapacityTrace(overrides_.data_directory / file, -scenario_.settle,
                                              scenario_.duration + kDrainTimeout));
    }
    std::vector<BottleneckSpec> links(count, common);
    for (BottleneckSpec& link : links) {
      link.rate = Bandwidth::FromMbps(Draw(mbit));
      link.buffer_bytes = link.rate.GetBytesIn(FromMilliseconds(Draw(buffer_ms)));
      if (!link.trace.empty()) {
        // A trace that ends in an outage would otherwise hold its packets forever.
        link.trace.push_back({.time = scenario_.duration + kDrainTimeout, .rate = link.rate});
      }
    }
    return links;
  }

  // Returns linear ramps between random factors, each approximated by kRampStepCount steps.
  std::vector<RateFactor> DrawVariation(const VariationSpec& spec) {
    const Range factors{.low = 1 - spec.amplitude, .high = 1 + spec.amplitude};
    const Duration step_duration = spec.period / kRampStepCount;
    std::vector<RateFactor> steps;
    Range ramp{.high = 1};
    double measured_integral = 0;
    for (Duration time = -scenario_.settle; time < scenario_.duration + spec.period;) {
      ramp = {.low = ramp.high, .high = factors.InterpolateLinear(builder_.random.DrawFraction())};
      for (int step = 0; step < kRampStepCount; ++step, time += step_duration) {
        const double factor = ramp.InterpolateLinear((step + 0.5) / kRampStepCount);
        steps.push_back({.time = time, .factor = factor});
        const Duration overlap =
            std::min(time + step_duration, scenario_.duration) - std::max(time, scenario_.warmup);
        measured_integral += factor * std::max(0.0, ToSeconds(overlap));
      }
    }
    for (RateFactor& step : steps) {
      step.factor *= ToSeconds(scenario_.duration - scenario_.warmup) / measured_integral;
    }
    return steps;
  }

  std::optional<VariationSpec> ReadVariation(TableReader& node_table) const {
    std::optional<VariationSpec> spec;
    node_table.ReadTable("variation", [&](TableReader& table) {
      const Range period_s{
          .low = std::max(0.01, ToSeconds(scenario_.settle + scenario_.duration) / kMaxPeriodCount),
          .high = kSeconds.high};
      spec = {.period = FromSeconds(table.ReadNumber("period_s", period_s)),
              .amplitude = table.ReadNumber("rate_percent", kPercent) / 100};
    });
    return spec;
  }

  void ReadNodes(TableReader& table) {
    const std::string name = ReadName(table, "name");
    const std::string site = ReadName(table, "site");
    const size_t count = ReadScaledCount(table, "count");
    const size_t site_count = ReadScaledCount(table, "site_count");
    if (scenario_.nodes.size() + count > kMaxNodeCount) {
      table.Fail("count", fmt::format("more than {} nodes", kMaxNodeCount));
    }
    NodeSpec node;
    node.is_office = table.ReadChoice("role", ChoiceNames{"home", "office"}) == 1;
    node.mtu = table.ReadCount("mtu", kMtu, node.mtu);
    node.nat = static_cast<NatKind>(
        table.ReadChoice("nat", ChoiceNames{"none", "port-restricted", "symmetric"}, "none"));
    if (table.Has("udp_limit_mbit")) {
      node.udp_limit_mbit = table.ReadNumber("udp_limit_mbit", {0, 10'000});
    }
    node.jitter_reorders = table.ReadFlag("jitter_reorders", false);
    node.wifi = ReadWifi(table);
    const std::optional<VariationSpec> variation = ReadVariation(table);
    const auto uplinks = ReadLinks(table, "up", count);
    const auto downlinks = ReadLinks(table, "down", count);
    const Range access_delay_ms = table.ReadRange("access_delay_ms", kMilliseconds, 0);
    const Range jitter_ms = table.ReadRange("jitter_ms", kMilliseconds, 0);
    const Range loss = ReadLoss(table);
    for (size_t index = 0; index < count; ++index) {
      node.name = table.Has("count") ? fmt::format("{}-{}", name, index) : name;
      if (!node_names_.insert(node.name).second) {
        table.Fail("name", fmt::format("node '{}' is defined twice", node.name));
      }
      node.site = AddSite(
          table, table.Has("site_count") ? fmt::format("{}-{}", site, index % site_count) : site);
      node.uplink = uplinks[index];
      node.downlink = downlinks[index];
      if (variation) {
        node.uplink.variation = node.downlink.variation = DrawVariation(*variation);
      }
      node.access_delay = FromMilliseconds(Draw(access_delay_ms));
      node.jitter = FromMilliseconds(Draw(jitter_ms));
      node.loss = Draw(loss);
      scenario_.nodes.push_back(node);
    }
  }

  // Gives each site a position on a disc of diameter 1, and its default inner path.
  void PlaceSites() {
    const size_t site_count = scenario_.sites.size();
    scenario_.paths.resize(site_count * site_count);
    for (SiteIndex site = 0; site < site_count; ++site) {
      const double radius = std::sqrt(builder_.random.DrawFraction()) / 2;
      positions_.push_back(
          std::polar(radius, 2 * std::numbers::pi * builder_.random.DrawFraction()));
      scenario_.paths[scenario_.GetPathIndex(site, site)].rtt = kDefaultIntraSiteRtt;
    }
  }

  // Returns the RTT in milliseconds as a function of two sites.
  std::function<double(SiteIndex, SiteIndex)> ReadRttSource(TableReader& table) {
    const std::string file = table.ReadText("rtt_file", "");
    if (file.empty()) {
      return
          [this, rtt_ms = table.ReadRange("rtt_ms", kMilliseconds)](SiteIndex from, SiteIndex to) {
            return rtt_ms.InterpolateLinear(std::abs(positions_[from] - positions_[to]));
          };
    }
    auto matrix = Unwrap(table, "rtt_file", LoadRttMatrix(overrides_.data_directory / file));
    if (matrix.size() < scenario_.sites.size()) {
      table.Fail("rtt_file",
                 fmt::format("{} rows for {} sites", matrix.size(), scenario_.sites.size()));
    }
    if (matrix_rows_.size() != matrix.size()) {
      matrix_rows_.resize(matrix.size());
      std::iota(matrix_rows_.begin(), matrix_rows_.end(), 0);
      builder_.Shuffle(matrix_rows_);
    }
    return [this, matrix = std::move(matrix)](SiteIndex from, SiteIndex to) {
      return matrix[matrix_rows_[from]][matrix_rows_[to]];
    };
  }

  void ReadPaths(TableReader& table) {
    const SitePairs pairs = ReadSitePairs(table, scenario_.sites);
    const auto get_rtt_ms = ReadRttSource(table);
    const Range rtt_factor = table.ReadRange("rtt_factor", {.low = 0.01, .high = 100}, 1);
    const Range loss = ReadLoss(table);
    PathSpec path;
    path.burst_length = table.ReadNumber("burst_length", {.low = 1, .high = 10'000}, 1);
    path.has_batch_loss = table.ReadFlag("batch_loss", false);
    path.rate = ReadOptionalRate(table, "rate_mbit").value_or(path.rate);
    path.buffer_bytes = path.rate.GetBytesIn(FromMilliseconds(
        table.ReadNumber("buffer_ms", kMilliseconds, ToMilliseconds(kDefaultPathBuffer))));
    path.burst_bytes = ReadBurstBytes(table);
    path.reorder = table.ReadNumber("reorder_percent", kPercent, 0) / 100;
    path.duplicate = table.ReadNumber("duplicate_percent", kPercent, 0) / 100;
    path.corrupt = table.ReadNumber("corrupt_percent", kPercent, 0) / 100;
    for (const auto& [first, second] : pairs) {
      path.rtt = FromMilliseconds(get_rtt_ms(first, second) * Draw(rtt_factor));
      path.loss = Draw(loss);
      scenario_.paths[scenario_.GetPathIndex(first, second)] = path;
      scenario_.paths[scenario_.GetPathIndex(second, first)] = path;
    }
  }

  ScenarioBuilder& builder_;
  const ScenarioOverrides& overrides_;
  Scenario& scenario_;
  std::map<std::string, SiteIndex> site_indexes_;
  std::set<std::string> node_names_;
  std::vector<std::complex<double>> positions_;  // By site.
  std::vector<size_t> matrix_rows_;              // By site.
};

}  // namespace

void ReadNetwork(TableReader& root, ScenarioBuilder& builder) {
  NetworkReader(builder).ReadTables(root);
}

SitePairs ReadSitePairs(TableReader& table, const std::vector<std::string>& sites) {
  const auto [first_pattern, second_pattern] = table.ReadTextPair("between");
  const auto match_sites = [&](const std::string& pattern) {
    std::vector<SiteIndex> matches;
    for (SiteIndex site = 0; site < sites.size(); ++site) {
      if (MatchGlob(pattern, sites[site])) {
        matches.push_back(site);
      }
    }
    if (matches.empty()) {
      table.Fail("between", fmt::format("'{}' matches no site", pattern));
    }
    return matches;
  };
  const std::vector<SiteIndex> second_sites = match_sites(second_pattern);
  SitePairs pairs;
  for (const SiteIndex first : match_sites(first_pattern)) {
    for (const SiteIndex second : second_sites) {
      if (first != second || (first_pattern == second_pattern && first_pattern == sites[first])) {
        pairs.emplace_back(std::min(first, second), std::max(first, second));
      }
    }
  }
  std::ranges::sort(pairs);
  pairs.erase(std::unique(pairs.begin(), pairs.end()), pairs.end());
  return pairs;
}

std::optional<Bandwidth> ReadOptionalRate(TableReader& table, std::string_view key) {
  const double mbit = table.ReadNumber(key, kMbit, 0);
  return mbit > 0 ? std::optional(Bandwidth::FromMbps(mbit)) : std::nullopt;
}

double ReadBurstBytes(TableReader& table) {
  return 1000 * table.ReadNumber("burst_kb", {.low = 2, .high = 1e6}, 0);
}

bool MatchGlob(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

}  // namespace vantage::testbed
