// Implements ParseScenario() and LoadScenario().

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "network/data_files.h"
#include "network/exchange.h"
#include "network/scenario_builder.h"

namespace vantage::testbed {
namespace {

// A WorkloadPlan holds every request and stream in memory.
constexpr double kMaxRequestCount = 1e8;
constexpr double kMaxStreamCount = 1e7;
constexpr Range kFraction{.low = 0, .high = 1};

class ScenarioReader {
 public:
  explicit ScenarioReader(const ScenarioOverrides& overrides) : builder_{overrides} {}

  Scenario Read(TableReader& root) {
    ReadHeader(root);
    ReadNetwork(root, builder_);
    root.ReadTables("interactive", [&](TableReader& table) { ReadInteractive(table); });
    root.ReadTables("bulk", [&](TableReader& table) { ReadBulk(table); });
    root.ReadTables("idle", [&](TableReader& table) { ReadIdle(table); });
    root.ReadTable("release", [&](TableReader& table) { ReadRelease(table); });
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
        builder_.overrides.seed.value_or(root.ReadCount("seed", {.low = 0, .high = UINT32_MAX}, 1));
    scenario_.settle = FromSeconds(root.ReadNumber("settle_s", kSeconds, 0));
    const double duration_s =
        builder_.overrides.duration_s.value_or(root.ReadNumber("duration_s", kSeconds));
    const double warmup_s = root.ReadNumber("warmup_s", kSeconds, 0);
    if (warmup_s >= duration_s || duration_s > kSeconds.high) {
      root.Fail("duration_s", fmt::format("{} must exceed warmup_s={} and be at most {}",
                                          duration_s, warmup_s, kSeconds.high));
    }
    scenario_.duration = FromSeconds(duration_s);
    scenario_.warmup = FromSeconds(warmup_s);
    builder_.random = FastRandom(scenario_.seed, 0);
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
      builder_.Shuffle(nodes);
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
        table.ReadChoice("class", ChoiceNames{"auto", "interactive", "bulk"}, "auto"));
    traffic.start_s = table.ReadRange("start_s", kSeconds, 0);
    traffic.stop_s = table.ReadRange("stop_s", {.low = traffic.start_s.low, .high = kSeconds.high},
                                     ToSeconds(scenario_.duration));
    return traffic;
  }

  void CheckAnycastServers(TableReader& table, const TrafficSpec& traffic) const {
    for (const NodeIndex server : traffic.servers) {
      if (!scenario_.nodes[server].is_office || std::ranges::count(traffic.clients, server) > 0) {
        table.Fail("to", "anycast needs offices that are not among its clients");
      }
    }
    for (const InteractiveSpec& other : scenario_.interactive) {
      if (other.traffic.is_anycast && other.traffic.servers != traffic.servers) {
        table.Fail("to", "all anycast tables must match the same offices");
      }
    }
  }

  // Returns the office that is the nearest one for the most anycast requests.
  NodeIndex FindBusiestOffice(TableReader& table) const {
    std::vector<double> rates(scenario_.nodes.size());
    for (const InteractiveSpec& spec : scenario_.interactive) {
      for (const NodeIndex client : spec.traffic.clients) {
        rates[scenario_.FindNearestServer(spec.traffic, client)] +=
            spec.traffic.is_anycast ? spec.rate_per_s : 0;
      }
    }
    const auto busiest = std::ranges::max_element(rates);
    if (*busiest == 0) {
      table.Fail("node", "'busiest-office' needs an [[interactive]] table with anycast = true");
    }
    return static_cast<NodeIndex>(busiest - rates.begin());
  }

  void ReadInteractive(TableReader& table) {
    InteractiveSpec spec{.traffic = ReadTraffic(table)};
    spec.traffic.is_anycast = table.ReadFlag("anycast", false);
    if (spec.traffic.is_anycast) {
      CheckAnycastServers(table, spec.traffic);
    }
    spec.label = table.ReadText("label", "interactive");
    spec.rate_per_s = table.ReadNumber("rate_per_s", {.low = 1e-6, .high = 1e6});
    spec.is_periodic =
        table.ReadChoice("arrivals", ChoiceNames{"poisson", "periodic"}, "poisson") == 1;
    spec.request_bytes =
        table.ReadRange("request_bytes", {.low = kExchangeHeaderSize, .high = 1e9}, 200);
    spec.response_bytes = table.ReadRange("response_bytes", {.low = 1, .high = 1e9}, 10'000);
    spec.is_persistent =
        table.ReadChoice("connection", ChoiceNames{"new", "persistent"}, "new") == 1;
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
    spec.is_push = table.ReadChoice("direction", ChoiceNames{"pull", "push"}, "pull") == 1;
    spec.is_overlay = table.ReadFlag("overlay", true);
    if (!builder_.overrides.disable_bulk) {
      scenario_.bulk.push_back(std::move(spec));
    }
  }

  void ReadIdle(TableReader& table) {
    IdleSpec spec{.traffic = ReadTraffic(table)};
    spec.stream_count = ReadStreamCount(table, spec.traffic);
    scenario_.idle.push_back(std::move(spec));
  }

  void ReadRelease(TableReader& table) {
    const std::vector<NodeIndex> origins = MatchNodes(table, "origin");
    if (origins.size() != 1) {
      table.Fail("origin", fmt::format("matches {} nodes, expected 1", origins.size()));
    }
    ReleaseSpec release{.origin = origins[0],
                        .size = static_cast<uint64_t>(std::llround(
                            1e6 * table.ReadNumber("size_mb", {.low = 0.001, .high = 1e6}))),
                        .file_count = table.ReadCount("file_count", {.low = 1, .high = 1e7}, 1)};
    std::set<NodeIndex> participants = {release.origin};
    table.ReadTables("fetch", [&](TableReader& fetch_table) {
      const FetchSpec& fetch = release.fetches.emplace_back(
          FetchSpec{.label = fetch_table.ReadText("label", "fetch"),
                    .nodes = MatchNodes(fetch_table, "from"),
                    .start = FromSeconds(fetch_table.ReadNumber(
                        "start_s", {.low = 0, .high = ToSeconds(scenario_.duration)}, 0))});
      for (const NodeIndex node : fetch.nodes) {
        if (!participants.insert(node).second) {
          fetch_table.Fail("from", fmt::format("{} is the origin or is in an earlier table",
                                               scenario_.nodes[node].name));
        }
      }
    });
    if (release.fetches.empty()) {
      table.Fail("origin", "a release needs a [[release.fetch]] table");
    }
    scenario_.release = std::move(release);
  }

  void ReadPathChange(TableReader& table, EventSpec& event) const {
    event.site_pairs = ReadSitePairs(table, scenario_.sites);
    event.path_rate = table.ReadFlag("unlimited", false) ? Bandwidth::Unlimited()
                                                         : ReadOptionalRate(table, "rate_mbit");
    if (table.Has("buffer_ms") || table.Has("burst_kb")) {
      if (!table.Has("rate_mbit")) {
        table.Fail("action", "buffer_ms and burst_kb of set_path need rate_mbit");
      }
      event.path_buffer = FromMilliseconds(table.ReadNumber("buffer_ms", kMilliseconds));
      event.path_burst_bytes = ReadBurstBytes(table);
    }
    if (table.Has("rtt_ms")) {
      event.rtt = FromMilliseconds(table.ReadNumber("rtt_ms", kMilliseconds));
    }
    if (table.Has("loss_percent")) {
      const double percent = table.ReadNumber("loss_percent", kPercent);
      // Total loss is a partition, which disable_loss keeps.
      event.loss = builder_.overrides.disable_loss && percent < 100 ? 0 : percent / 100;
    }
    if (!event.path_rate && !event.rtt && !event.loss) {
      table.Fail("action", "set_path needs rtt_ms, loss_percent, rate_mbit or unlimited");
    }
  }

  void ReadEventTarget(TableReader& table, EventSpec& event) {
    event.fraction = table.ReadNumber("fraction", kFraction, 1);
    const std::string node = table.ReadText("node");
    if (node == "busiest-relay") {
      event.target = EventTarget::kBusiestRelay;
    } else if (node == "busiest-office") {
      event.nodes = {FindBusiestOffice(table)};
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
          table.ReadChoice("direction", ChoiceNames{"both", "inbound", "outbound"}, "both");
      event.blocks_inbound = direction != 2;
      event.blocks_outbound = direction != 1;
    }
    scenario_.events.push_back(std::move(event));
  }

  ScenarioBuilder builder_;
  Scenario& scenario_ = builder_.scenario;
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
