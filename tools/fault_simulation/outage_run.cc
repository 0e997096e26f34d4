#include "fault_simulation/outage_run.h"

#include <algorithm>
#include <array>

#include "fault_simulation/fault_harness.h"
#include "fault_simulation/random_topology.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

using enum Fault;

constexpr NodeIndex kClient = 0;
constexpr NodeIndex kServer = 1;
// The usable relays come first, and this one has the best route.
constexpr NodeIndex kFirstRelay = 2;
constexpr int kEpisodeCount = 3;
constexpr Duration kMaxReturnTime = 90s;
constexpr std::array kRelayFaults = {kShutdown, kShutdown, kDisableRelay, kDisableRelay,
                                     kCrash,    kPause,    kCut,          kCutOutbound};
constexpr std::array kEndpointFaults = {kPause, kCut, kCutInbound, kCutOutbound};

struct Outage {
  Duration begin;
  Duration end;
  // Later than `end` if the node restarts.
  Duration ready_time;
};

struct Mesh {
  explicit Mesh(RandomSource& random)
      : has_home_relays(random() % 3 == 0),
        usable_count(1 + (random() % 2)),
        relay_count(usable_count + (random() % (has_home_relays ? 11 : 23))) {}

  std::string GetRelayName(NodeIndex index) const {
    return fmt::format("{}relay-{}", has_home_relays ? "home-" : "", index);
  }

  // The relays are homes and the server is the only office, or the reverse.
  bool has_home_relays;
  NodeIndex usable_count;
  NodeIndex relay_count;
};

std::string DrawScenario(uint64_t seed, const Mesh& mesh, RandomSource& random) {
  const double hop_rtt_ms = DrawLogUniform(random, 15, 80);
  const std::string loss = fmt::format("loss_percent = {:.2f}", DrawLogUniform(random, 0.05, 1.5));
  const std::string server = mesh.has_home_relays ? "server" : "home-server";
  const std::string nat = "buffer_ms = 100\nnat = 'symmetric'";
  std::string text =
      fmt::format("name = 'outages'\nseed = {}\nsettle_s = 20\nduration_s = 1\nwarmup_s = 0\n",
                  seed) +
      FormatNode("home-client", 5, 5, nat) +
      (mesh.has_home_relays ? FormatNode(server, 50, 50) : FormatNode(server, 5, 5, nat));
  for (NodeIndex index = 0; index < mesh.relay_count; ++index) {
    text += FormatNode(mesh.GetRelayName(index), 50, 50);
  }
  text += FormatPath("*relay-*", "*relay-*", hop_rtt_ms, loss);
  for (NodeIndex index = 0; index < mesh.relay_count; ++index) {
    const double rtt_ms = index == 1 ? 1.5 * hop_rtt_ms : hop_rtt_ms;
    text += FormatPath(mesh.GetRelayName(index), "home-client", rtt_ms, loss);
    if (mesh.has_home_relays || index < mesh.usable_count) {
      text += FormatPath(mesh.GetRelayName(index), server, rtt_ms, loss);
    }
  }
  return mesh.has_home_relays ? text + FormatPath("home-client", server, 250, loss) : text;
}

// As docs/internals/membership.md states it, whatever the implementation uses.
constexpr Duration kLeaseDuration = 10s;

class OutageRun {
 public:
  explicit OutageRun(uint64_t seed)
      : random_(seed),
        mesh_(random_),
        scenario_text_(DrawScenario(seed, mesh_, random_)),
        harness_(scenario_text_, {.configure = [seed](NodeIndex node, NodeConfig& config) {
                   config.tuning.large_mesh = seed % 4 == 0;
                   // The record of a home without a service is not spread to other homes.
                   config.service_names.resize(node == kServer ? 1 : 0);
                 }}) {}

  RandomRunResult Run(Trace trace) {
    const std::unique_ptr<StateTracer> tracer = StartTracer(simulator_, trace);
    harness_.AddWorkload(kClient, {kServer},
                         {.requests_per_second = DrawLogUniform(random_, 0.3, 4),
                          .bulk_stream_count = random_() % 2});
    simulator_.RunFor(5s);
    if (mesh_.has_home_relays) {
      CutUnusablePaths();
    }
    for (int episode = 0; episode < kEpisodeCount; ++episode) {
      RunEpisode();
    }
    const bool has_returned = WaitForBestRoute();
    const Duration return_time = simulator_.GetNow();
    checker::Verdict verdict = harness_.DrainAndCheck();
    if (!has_returned) {
      verdict.violations.push_back({.property = checker::Property::kBestRoute,
                                    .time = return_time,
                                    .message = "requests did not return to the best route"});
    }
    return {verdict, harness_.GetHistory(), scenario_text_, harness_.GetFaultLog()};
  }

 private:
  Duration DrawDuration(double min_s, double max_s) {
    return FromSeconds(DrawLogUniform(random_, min_s, max_s));
  }

  // Homes need a path to an office until they have joined the mesh.
  void CutUnusablePaths() {
    harness_.CutPath(kClient, kServer, 1h);
    for (NodeIndex index = mesh_.usable_count; index < mesh_.relay_count; ++index) {
      harness_.CutPath(kFirstRelay + index, kServer, 1h);
    }
  }

  void RunEpisode() {
    if (random_() % 3 == 0) {
      harness_.WakeApplication(kClient)->GetIdleStreams().OpenStream(simulator_.GetId(kServer));
    }
    simulator_.RunFor(DrawDuration(1, 6));
    const uint64_t kind = random_() % 4;
    if (kind != 0) {
      FailRelays();
    }
    for (const NodeIndex endpoint : {kClient, kServer}) {
      if (kind <= 1 && random_() % 4 != 0) {
        simulator_.RunFor(DrawDuration(0.05, 3));
        InjectFault(endpoint, kEndpointFaults[random_() % kEndpointFaults.size()]);
      }
    }
    simulator_.RunUntil(std::max(simulator_.GetNow(), repair_time_) + FaultHarness::kReadyTime);
  }

  void FailRelays() {
    const NodeIndex failed_count = random_() % 4 == 0 ? 1 : mesh_.usable_count;
    Outage common{.begin = 0s, .end = Duration::max(), .ready_time = Duration::max()};
    std::vector<Outage> office_outages;
    for (NodeIndex index = 0; index < failed_count; ++index) {
      const Fault fault = kRelayFaults[random_() % kRelayFaults.size()];
      const Outage outage = InjectFault(kFirstRelay + index, fault);
      if (!mesh_.has_home_relays && fault != kDisableRelay) {
        office_outages.push_back(outage);
      }
      common = {std::max(common.begin, outage.begin), std::min(common.end, outage.end),
                std::min(common.ready_time, outage.ready_time)};
    }
    if (failed_count == mesh_.usable_count) {
      // The second period is too short for the checker to require that a new stream fails.
      DeclareNoRoute(common.begin, common.end);
      DeclareNoRoute(std::max(common.begin, common.end), common.ready_time);
    }
    if (mesh_.relay_count == 2 && office_outages.size() == 2) {
      std::ranges::sort(office_outages, {}, &Outage::end);
      DeclareFailedCatchUp(office_outages[0], office_outages[1]);
    }
  }

  // If the first of the only two offices to return has restarted, it cannot catch up before the
  // second returns. A home's lease must last for its whole duration after their last packet.
  void DeclareFailedCatchUp(const Outage& first, const Outage& second) {
    if (first.ready_time == first.end || second.begin > first.end) {
      return;
    }
    simulator_.Schedule(std::max(first.begin, second.begin), [=, this] {
      const Duration silence =
          std::max(MeasureOfficeSilence(kClient), MeasureOfficeSilence(kServer));
      const Duration begin = std::max(first.end, simulator_.GetNow() - silence + kLeaseDuration);
      const Duration end = second.end + FaultHarness::kReadyTime;
      if (begin < end) {
        simulator_.Schedule(begin, [=, this] { harness_.DeclareNoReadyOffice(end - begin); });
      }
    });
  }

  // Returns the time since `home` received a packet from either office, or zero if that is unknown.
  Duration MeasureOfficeSilence(NodeIndex home) {
    const ScriptedApplication* application = harness_.WakeApplication(home);
    if (application == nullptr) {
      return {};
    }
    Instant receive_time = kDistantPast;
    for (const NodeIndex office : {kFirstRelay, kFirstRelay + 1}) {
      const auto link =
          simulator_.FindNode(home)->GetNeighbors().GetLinkMetrics(simulator_.GetId(office));
      receive_time = std::max(receive_time, link ? link->last_receive_time : kDistantPast);
    }
    return receive_time == kDistantPast ? Duration() : application->GetNow() - receive_time;
  }

  void DeclareNoRoute(Duration begin, Duration end) {
    if (begin < end) {
      simulator_.Schedule(begin, [=, this] { harness_.DeclareNoRoute(kServer, end - begin); });
    }
  }

  Outage InjectFault(NodeIndex node, Fault fault) {
    const Duration duration = DrawDuration(0.2, 70);
    harness_.InjectFault(node, fault, duration);
    const Duration begin =
        simulator_.GetNow() + (fault == kShutdown ? FaultHarness::kShutdownTime : 0s);
    const bool restarts = fault == kShutdown || fault == kCrash;
    const Outage outage{begin, begin + duration,
                        begin + duration + (restarts ? FaultHarness::kReadyTime : 0s)};
    repair_time_ = std::max(repair_time_, outage.ready_time);
    return outage;
  }

  bool WaitForBestRoute() {
    while (harness_.FindInteractiveRoute(kClient, kServer) !=
           Route{simulator_.GetId(kFirstRelay)}) {
      if (simulator_.GetNow() > repair_time_ + kMaxReturnTime) {
        return false;
      }
      simulator_.RunFor(1s);
    }
    return true;
  }

  SeededRandom random_;
  Mesh mesh_;
  std::string scenario_text_;
  FaultHarness harness_;
  Simulator& simulator_ = harness_.GetSimulator();
  // When the last fault ends.
  Duration repair_time_{};
};

}  // namespace

RandomRunResult RunOutageFaults(uint64_t seed, Trace trace) { return OutageRun(seed).Run(trace); }

}  // namespace vantage::testbed
