// Implements ParseScenario() and LoadScenario().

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
#include "network/exchange.h"
#include "network/fast_random.h"
#include "network/scenario.h"
#include "network/table_reader.h"
#include "network/workload.h"

namespace vantage::testbed {
namespace {

constexpr size_t kMaxNodeCount = 100'000;
constexpr size_t kMaxSiteCount = 1024;
constexpr double kMaxRequestCount = 1e8;
constexpr double kMaxStreamCount = 1e7;
constexpr Range kSeconds{.low = 0, .high = 86'400};
constexpr Range kMilliseconds{.low = 0, .high = 60'000};
constexpr Range kMbit{.low = 0.001, .high = 1e6};
constexpr Range kPercent{.low = 0, .high = 100};
constexpr Range kFraction{.low = 0, .high = 1};
constexpr Range kCount{.low = 1, .high = kMaxNodeCount};
constexpr Range kMtu{.low = 68, .high = 65'535};
constexpr Duration kDefaultIntraSiteRtt = 4ms;

using Names = std::initializer_list<std::string_view>;
using SitePairs = std::vector<std::pair<SiteIndex, SiteIndex>>;

bool MatchGlob(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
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

std::optional<Bandwidth> ReadOptionalRate(TableReader& table, std::string_view key) {
  const double mbit = table.ReadNumber(key, kMbit, 0);
  return mbit > 0 ? std::optional(Bandwidth::FromMbps(mbit)) : std::nullopt;
}

template <typename T>
T Unwrap(const TableReader& table, std::string_view key, Result<T> result) {
  if (!result) {
    table.Fail(key, result.error().message);
  }
  return *std::move(result);
}

class ScenarioReader {
 public:
  explicit ScenarioReader(const ScenarioOverrides& overrides) : overrides_(overrides) {}

  Scenario Read(TableReader& root) {
    ReadHeader(root);
    root.ReadTables("node", [&](TableReader& table) { ReadNodes(table); });
    if (scenario_.nodes.empty()) {
      root.Fail("node", "at least one [[node]] is required");
    }
    PlaceSites();
    root.ReadTables("path", [&](TableReader& table) { ReadPaths(table); });
    root.ReadTables("interactive", [&](TableReader& table) { ReadInteractive(table); });
    root.ReadTables("bulk", [&](TableReader& table) { ReadBulk(table); });
    root.ReadTables("idle", [&](TableReader& table) { ReadIdle(table); });
    root.ReadTables("event", [&](TableReader& table) { ReadEvent(table); });
    root.RejectUnknownKeys();
    std::ranges::stable_sort(scenario_.events, {}, &EventSpec::time);
    for (uint32_t index = 0; EventSpec & event : scenario_.events) {
      event.index = index++;
    }
    return std::move(scenario_);
  }

 private:
  void ReadHeader(TableReader& root) {
    scenario_.name = root.ReadText("name");
    scenario_.description = root.ReadText("description", "");
    scenario_.seed =
        overrides_.seed.value_or(root.ReadCount("seed", {.low = 0, .high = UINT32_MAX}, 1));
    scenario_.settle = FromSeconds(root.ReadNumber("settle_s", kSeconds, 0));
    const double duration_s =
        overrides_.duration_s.value_or(root.ReadNumber("duration_s", kSeconds));
    const double warmup_s = root.ReadNumber("warmup_s", kSeconds, 0);
    if (warmup_s >= duration_s || duration_s > kSeconds.high) {
      root.Fail("duration_s", fmt::format("{} must exceed warmup_s={} and be at most {}",
                                          duration_s, warmup_s, kSeconds.high));
    }
    scenario_.duration = FromSeconds(duration_s);
    scenario_.warmup = FromSeconds(warmup_s);
    random_ = FastRandom(scenario_.seed, 0);
  }

  size_t ReadScaledCount(TableReader& table, std::string_view key) const {
    const double count = std::ceil((table.ReadCount(key, kCount, 1) * overrides_.scale) - 1e-9);
    return table.Has(key) ? static_cast<size_t>(std::clamp(count, 1.0, kCount.high + 1)) : 1;
  }

  Range ReadLoss(TableReader& table) const {
    const Range percent = table.ReadRange("loss_percent", kPercent, 0);
    return overrides_.disable_loss ? Range{}
                                   : Range{.low = percent.low / 100, .high = percent.high / 100};
  }

  double Draw(Range range) { return range.InterpolateLogarithmic(random_.DrawFraction()); }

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
    BottleneckSpec common{.burst_bytes =
                              1000 * table.ReadNumber("burst_kb", {.low = 2, .high = 1e6}, 0)};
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

  void ReadNodes(TableReader& table) {
    const std::string name = ReadName(table, "name");
    const std::string site = ReadName(table, "site");
    const size_t count = ReadScaledCount(table, "count");
    const size_t site_count = ReadScaledCount(table, "site_count");
    if (scenario_.nodes.size() + count > kMaxNodeCount) {
      table.Fail("count", fmt::format("more than {} nodes", kMaxNodeCount));
    }
    NodeSpec node;
    node.is_office = table.ReadChoice("role", Names{"home", "office"}) == 1;
    node.mtu = table.ReadCount("mtu", kMtu, node.mtu);
    node.nat = static_cast<NatKind>(
        table.ReadChoice("nat", Names{"none", "port-restricted", "symmetric"}, "none"));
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
      node.access_delay = FromMilliseconds(Draw(access_delay_ms));
      node.jitter = FromMilliseconds(Draw(jitter_ms));
      node.loss = Draw(loss);
      scenario_.nodes.push_back(node);
    }
  }

  template <typename T>
  void Shuffle(std::vector<T>& values) {
    // std::shuffle would tie the result to one standard library.
    for (size_t count = values.size(); count > 1; --count) {
      std::swap(values[count - 1], values[random_.DrawIndex(count)]);
    }
  }

  // Gives each site a position on a disc of diameter 1, and its default inner path.
  void PlaceSites() {
    const size_t site_count = scenario_.sites.size();
    scenario_.paths.resize(site_count * site_count);
    for (SiteIndex site = 0; site < site_count; ++site) {
      const double radius = std::sqrt(random_.DrawFraction()) / 2;
      positions_.push_back(std::polar(radius, 2 * std::numbers::pi * random_.DrawFraction()));
      scenario_.paths[scenario_.GetPathIndex(site, site)].rtt = kDefaultIntraSiteRtt;
    }
  }

  // Patterns match a site with itself only if `between` names it twice.
  SitePairs ReadSitePairs(TableReader& table) const {
    const auto [first_pattern, second_pattern] = table.ReadTextPair("between");
    const auto match_sites = [&](const std::string& pattern) {
      std::vector<SiteIndex> sites;
      for (const auto& [name, site] : site_indexes_) {
        if (MatchGlob(pattern, name)) {
          sites.push_back(site);
        }
      }
      if (sites.empty()) {
        table.Fail("between", fmt::format("'{}' matches no site", pattern));
      }
      return sites;
    };
    const std::vector<SiteIndex> second_sites = match_sites(second_pattern);
    SitePairs pairs;
    for (const SiteIndex first : match_sites(first_pattern)) {
      for (const SiteIndex second : second_sites) {
        if (first != second ||
            (first_pattern == second_pattern && first_pattern == scenario_.sites[first])) {
          pairs.emplace_back(std::min(first, second), std::max(first, second));
        }
      }
    }
    std::ranges::sort(pairs);
    pairs.erase(std::unique(pairs.begin(), pairs.end()), pairs.end());
    return pairs;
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
      Shuffle(matrix_rows_);
    }
    return [this, matrix = std::move(matrix)](SiteIndex from, SiteIndex to) {
      return matrix[matrix_rows_[from]][matrix_rows_[to]];
    };
  }

  void ReadPaths(TableReader& table) {
    const SitePairs pairs = ReadSitePairs(table);
    const auto get_rtt_ms = ReadRttSource(table);
    const Range rtt_factor = table.ReadRange("rtt_factor", {.low = 0.01, .high = 100}, 1);
    const Range loss = ReadLoss(table);
    PathSpec path;
    path.burst_length = table.ReadNumber("burst_length", {.low = 1, .high = 10'000}, 1);
    path.rate = ReadOptionalRate(table, "rate_mbit").value_or(path.rate);
    path.buffer_bytes = path.rate.GetBytesIn(FromMilliseconds(
        table.ReadNumber("buffer_ms", kMilliseconds, ToMilliseconds(kDefaultPathBuffer))));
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

  std::vector<NodeIndex> MatchNodes(TableReader& table, std::string_view key, double fraction = 1) {
    const std::string pattern = table.ReadText(key);
    std::vector<NodeIndex> nodes;
    for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
      if (MatchGlob(pattern, scenario_.nodes[node].name)) {
        nodes.push_back(node);
      }
    }
    if (nodes.empty()) {
      table.Fail(key, fmt::format("'{}' matches no node", pattern));
    }
    if (fraction < 1) {
      Shuffle(nodes);
      nodes.resize(static_cast<size_t>(std::ceil(fraction * static_cast<double>(nodes.size()))));
      std::ranges::sort(nodes);
    }
    return nodes;
  }

  TrafficSpec ReadTraffic(TableReader& table) {
    TrafficSpec traffic;
    traffic.clients = MatchNodes(table, "from", table.ReadNumber("fraction", kFraction, 1));
    traffic.servers = MatchNodes(table, "to");
    if (traffic.servers.size() == 1 &&
        std::ranges::count(traffic.clients, traffic.servers[0]) > 0) {
      table.Fail("to", "the only match is also a client");
    }
    traffic.zipf = table.ReadNumber("zipf", {.low = 0, .high = 5}, 0);
    traffic.pinned_class = static_cast<PinnedClass>(
        table.ReadChoice("class", Names{"auto", "interactive", "bulk"}, "auto"));
    traffic.start_s = table.ReadRange("start_s", kSeconds, 0);
    traffic.stop_s = table.ReadRange("stop_s", {.low = traffic.start_s.low, .high = kSeconds.high},
                                     ToSeconds(scenario_.duration));
    return traffic;
  }

  void ReadInteractive(TableReader& table) {
    InteractiveSpec spec{.traffic = ReadTraffic(table)};
    spec.label = table.ReadText("label", "interactive");
    spec.rate_per_s = table.ReadNumber("rate_per_s", {.low = 1e-6, .high = 1e6});
    spec.is_periodic = table.ReadChoice("arrivals", Names{"poisson", "periodic"}, "poisson") == 1;
    spec.request_bytes =
        table.ReadRange("request_bytes", {.low = kExchangeHeaderSize, .high = 1e9});
    spec.response_bytes = table.ReadRange("response_bytes", {.low = 1, .high = 1e9});
    spec.is_persistent = table.ReadChoice("connection", Names{"new", "persistent"}, "new") == 1;
    spec.pool_size = table.ReadCount("pool_size", kCount, 8);
    request_count_ += spec.rate_per_s * ToSeconds(scenario_.duration) *
                      static_cast<double>(spec.traffic.clients.size());
    if (request_count_ > kMaxRequestCount) {
      table.Fail("rate_per_s", fmt::format("more than {} requests in all", kMaxRequestCount));
    }
    scenario_.interactive.push_back(std::move(spec));
  }

  uint32_t ReadStreamCount(TableReader& table, const TrafficSpec& traffic) {
    const uint32_t count = table.ReadCount("streams", kCount, 1);
    stream_count_ += static_cast<double>(count * traffic.clients.size());
    if (stream_count_ > kMaxStreamCount) {
      table.Fail("streams", fmt::format("more than {} streams in all", kMaxStreamCount));
    }
    return count;
  }

  void ReadBulk(TableReader& table) {
    BulkSpec spec{.traffic = ReadTraffic(table)};
    spec.stream_count = ReadStreamCount(table, spec.traffic);
    spec.is_push = table.ReadChoice("direction", Names{"pull", "push"}, "pull") == 1;
    spec.is_overlay = table.ReadFlag("overlay", true);
    if (!overrides_.disable_bulk) {
      scenario_.bulk.push_back(std::move(spec));
    }
  }

  void ReadIdle(TableReader& table) {
    IdleSpec spec{.traffic = ReadTraffic(table)};
    spec.stream_count = ReadStreamCount(table, spec.traffic);
    scenario_.idle.push_back(std::move(spec));
  }

  void ReadPathChange(TableReader& table, EventSpec& event) const {
    event.site_pairs = ReadSitePairs(table);
    event.path_rate = ReadOptionalRate(table, "rate_mbit");
    if (table.Has("rtt_ms")) {
      event.rtt = FromMilliseconds(table.ReadNumber("rtt_ms", kMilliseconds));
    }
    if (table.Has("loss_percent")) {
      const double percent = table.ReadNumber("loss_percent", kPercent);
      // Total loss is a partition, which disable_loss keeps.
      event.loss = overrides_.disable_loss && percent < 100 ? 0 : percent / 100;
    }
    if (!event.path_rate && !event.rtt && !event.loss) {
      table.Fail("action", "set_path needs rtt_ms, loss_percent or rate_mbit");
    }
  }

  void ReadEventTarget(TableReader& table, EventSpec& event) {
    event.fraction = table.ReadNumber("fraction", kFraction, 1);
    const std::string node = table.ReadText("node");
    if (node == "busiest-relay") {
      event.target = EventTarget::kBusiestRelay;
    } else if (node == "active-relays") {
      event.target = EventTarget::kActiveRelays;
    } else if (node == "previous") {
      event.target = EventTarget::kPrevious;
      if (scenario_.events.empty() || scenario_.events.back().time > event.time) {
        table.Fail("node", "'previous' needs a preceding event that is not later");
      }
    } else {
      event.nodes = MatchNodes(table, "node", event.fraction);
    }
  }

  void ReadEvent(TableReader& table) {
    EventSpec event;
    event.time = FromSeconds(
        table.ReadNumber("at_s", {.low = -ToSeconds(scenario_.settle), .high = kSeconds.high}));
    event.action = static_cast<EventAction>(table.ReadChoice("action", kActionNames));
    if (event.action == EventAction::kSetPath) {
      ReadPathChange(table, event);
    } else {
      ReadEventTarget(table, event);
    }
    if (event.action == EventAction::kSetRate) {
      event.up_rate = ReadOptionalRate(table, "up_mbit");
      event.down_rate = ReadOptionalRate(table, "down_mbit");
      if (!event.up_rate && !event.down_rate) {
        table.Fail("action", "set_rate needs up_mbit or down_mbit");
      }
    } else if (event.action == EventAction::kSetMtu) {
      event.mtu = table.ReadCount("mtu", kMtu);
    } else if (event.action == EventAction::kIsolate) {
      const size_t direction =
          table.ReadChoice("direction", Names{"both", "inbound", "outbound"}, "both");
      event.blocks_inbound = direction != 2;
      event.blocks_outbound = direction != 1;
    }
    scenario_.events.push_back(std::move(event));
  }

  const ScenarioOverrides& overrides_;
  Scenario scenario_;
  FastRandom random_{0, 0};
  std::map<std::string, SiteIndex> site_indexes_;
  std::set<std::string> node_names_;
  std::vector<std::complex<double>> positions_;  // By site.
  std::vector<size_t> matrix_rows_;              // By site.
  double request_count_ = 0;
  double stream_count_ = 0;
};

}  // namespace

Result<Scenario> ParseScenario(std::string_view text, std::string_view source_name,
                               const ScenarioOverrides& overrides) {
  try {
    const toml::table root = toml::parse(text, source_name);
    TableReader reader(root);
    return ScenarioReader(overrides).Read(reader);
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", source_name,
                     error.source().begin.line, error.description());
  } catch (const ScenarioError& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}", source_name, error.what());
  }
}

Result<Scenario> LoadScenario(const std::filesystem::path& file, ScenarioOverrides overrides) {
  if (overrides.data_directory.empty()) {
    overrides.data_directory = file.parent_path();
  }
  return ReadTextFile(file).and_then(
      [&](const std::string& text) { return ParseScenario(text, file.string(), overrides); });
}

}  // namespace vantage::testbed
