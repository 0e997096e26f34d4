#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/units.h"

// The scenario format is described in bench/scenarios/README.md. Throughout the test bed a point in
// time is a Duration since the start of traffic, so it is negative while the system settles.
namespace vantage::testbed {

using NodeIndex = uint32_t;
using SiteIndex = uint32_t;

// Follows every time in a scenario; adding a real duration to it does not overflow.
inline constexpr Duration kNever = kDistantFuture.time_since_epoch();

// The FIFO size of a core bottleneck that gives no `buffer_ms`.
inline constexpr Duration kDefaultPathBuffer = 100ms;

struct Range {
  double low = 0;
  double high = 0;

  // Both map `fraction` in [0, 1) to the range.
  double InterpolateLinear(double fraction) const;
  double InterpolateLogarithmic(double fraction) const;
};

struct RateChange {
  Duration time{};
  Bandwidth rate;
};

struct RateFactor {
  Duration time{};
  double factor = 1;
};

// A rate limit with a drop-tail FIFO.
struct BottleneckSpec {
  Bandwidth rate = Bandwidth::Unlimited();
  double buffer_bytes = 0;
  // Token bucket depth. Zero is a plain serializing link.
  double burst_bytes = 0;
  // From a capacity trace, in time order. `rate` applies before the first entry.
  std::vector<RateChange> trace;
  // Each entry multiplies the rate until the next one. In time order.
  std::vector<RateFactor> variation;
};

struct WifiSpec {
  Bandwidth phy_rate;
  Duration mean_access_wait{};
};

enum class NatKind : uint8_t { kNone, kPortRestricted, kSymmetric };

struct NodeSpec {
  std::string name;
  bool is_office = false;
  SiteIndex site = 0;
  BottleneckSpec uplink;
  BottleneckSpec downlink;
  std::optional<WifiSpec> wifi;
  // The remaining fields apply to each direction of the access link.
  Duration access_delay{};
  Duration jitter{};
  bool jitter_reorders = false;
  double loss = 0;      // Probability.
  uint32_t mtu = 1500;  // Larger IP packets are dropped silently.
  NatKind nat = NatKind::kNone;
  // A firewall's limit on UDP in each direction. Only the test bed applies it.
  std::optional<double> udp_limit_mbit;
};

struct EventSpec;

// The core path between two sites. The two directions are alike and independent.
struct PathSpec {
  Duration rtt = kNever;
  Bandwidth rate = Bandwidth::Unlimited();
  double buffer_bytes = 0;
  double burst_bytes = 0;
  double loss = 0;  // Probabilities, as are `reorder`, `duplicate` and `corrupt`.
  double burst_length = 1;
  // One loss decision covers all packets of a GSO batch.
  bool has_batch_loss = false;
  double reorder = 0;
  double duplicate = 0;
  double corrupt = 0;

  bool IsReachable() const { return rtt != kNever; }
  bool HasBottleneck() const { return rate < Bandwidth::Unlimited(); }
  // Takes the values of a set_path event.
  void ApplyEvent(const EventSpec& event);
  BottleneckSpec GetBottleneck() const {
    return {.rate = rate, .buffer_bytes = buffer_bytes, .burst_bytes = burst_bytes};
  }
};

// The `class` of the service that a workload uses.
enum class PinnedClass : uint8_t { kAuto, kInteractive, kBulk };

// The fields that all workloads share.
struct TrafficSpec {
  std::vector<NodeIndex> clients;
  std::vector<NodeIndex> servers;  // In Zipf rank order.
  double zipf = 0;
  // The system under test chooses among `servers`. A plan names the nearest one.
  bool is_anycast = false;
  PinnedClass pinned_class = PinnedClass::kAuto;
  Range start_s;
  Range stop_s;
};

struct InteractiveSpec {
  TrafficSpec traffic;
  std::string label;
  double rate_per_s = 0;     // Per client.
  bool is_periodic = false;  // Otherwise Poisson arrivals.
  Range request_bytes;
  Range response_bytes;
  bool is_persistent = false;
  uint32_t pool_size = 0;  // Per client and server.
};

struct BulkSpec {
  TrafficSpec traffic;
  uint32_t stream_count = 1;  // Per client.
  bool is_push = false;
  bool is_overlay = true;
};

struct IdleSpec {
  TrafficSpec traffic;
  uint32_t stream_count = 1;  // Per client.
};

// Nodes that start to fetch the release at the same time.
struct FetchSpec {
  std::string label;
  std::vector<NodeIndex> nodes;
  Duration start{};
};

// A build of random bytes. No node is in two of `fetches`, and the origin is in none.
struct ReleaseSpec {
  NodeIndex origin = 0;
  uint64_t size = 0;  // In bytes, of all files.
  uint32_t file_count = 1;
  std::vector<FetchSpec> fetches;  // Not empty.
};

enum class EventAction : uint8_t {
  kSetRate,
  kSetPath,
  kSetMtu,
  kKill,
  kRestart,
  kPause,
  kResume,
  kIsolate,
  kHeal,
};
inline constexpr std::array<std::string_view, 9> kActionNames = {
    "set_rate", "set_path", "set_mtu", "kill", "restart", "pause", "resume", "isolate", "heal"};
std::string_view GetActionName(EventAction action);

// How an event's nodes are chosen. EventSchedule resolves all but kListed while the scenario runs.
enum class EventTarget : uint8_t { kListed, kBusiestRelay, kActiveRelays, kPrevious };

struct EventSpec {
  uint32_t index = 0;  // Into Scenario::events.
  Duration time{};
  EventAction action = EventAction::kSetRate;
  EventTarget target = EventTarget::kListed;
  std::vector<NodeIndex> nodes;
  double fraction = 1;  // Of the active relays.

  std::optional<Bandwidth> up_rate;  // kSetRate.
  std::optional<Bandwidth> down_rate;
  uint32_t mtu = 0;            // kSetMtu.
  bool blocks_inbound = true;  // kIsolate and kSetMtu.
  bool blocks_outbound = true;
  std::vector<std::pair<SiteIndex, SiteIndex>> site_pairs;  // kSetPath.
  std::optional<Duration> rtt;
  std::optional<double> loss;
  std::optional<Bandwidth> path_rate;  // Bandwidth::Unlimited() removes the bottleneck.
  // If set, a new and empty bottleneck of `path_rate` replaces the path's current one.
  std::optional<Duration> path_buffer;
  double path_burst_bytes = 0;

  bool AddsBottleneck() const { return path_rate && *path_rate < Bandwidth::Unlimited(); }
};

// A scenario with every count, glob and per-node range expanded from its seed.
struct Scenario {
  std::string name;
  std::string description;
  uint64_t seed = 1;
  Duration settle{};
  Duration duration{};
  Duration warmup{};
  std::vector<std::string> sites;
  std::vector<NodeSpec> nodes;
  std::vector<PathSpec> paths;  // Symmetric matrix, indexed by GetPathIndex().
  std::vector<InteractiveSpec> interactive;
  std::vector<BulkSpec> bulk;
  std::vector<IdleSpec> idle;
  std::optional<ReleaseSpec> release;
  std::vector<EventSpec> events;  // In time order.

  size_t GetPathIndex(SiteIndex from, SiteIndex to) const { return (from * sites.size()) + to; }
  const PathSpec& GetPath(SiteIndex from, SiteIndex to) const {
    return paths[GetPathIndex(from, to)];
  }
  std::optional<NodeIndex> FindNode(std::string_view node_name) const;
  // Returns the server of `traffic` with the shortest direct path to `client`, before any event.
  NodeIndex FindNearestServer(const TrafficSpec& traffic, NodeIndex client) const;
  // Returns, per node, whether it is a client or a server of any workload.
  std::vector<bool> FindEndpoints() const;
  // Returns, per site, whether one of its paths has a bottleneck at any time.
  std::vector<bool> FindBottleneckSites() const;
};

struct ScenarioOverrides {
  std::optional<uint64_t> seed;
  std::optional<double> duration_s;
  // Multiplies every node `count` and `site_count`, rounding up.
  double scale = 1;
  // Removes random loss from access links, paths and events.
  bool disable_loss = false;
  bool disable_bulk = false;
  // Trace and matrix files are resolved against this. LoadScenario() defaults it to the scenario's
  // directory.
  std::filesystem::path data_directory;
};

// Errors name the source, line and key.
Result<Scenario> ParseScenario(std::string_view text, std::string_view source_name,
                               const ScenarioOverrides& overrides = {});
Result<Scenario> LoadScenario(const std::filesystem::path& file, ScenarioOverrides overrides = {});

}  // namespace vantage::testbed
