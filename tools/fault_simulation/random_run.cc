#include "fault_simulation/random_run.h"

#include <algorithm>
#include <array>

#include "fault_simulation/fault_harness.h"
#include "fault_simulation/packet_replayer.h"
#include "fault_simulation/random_topology.h"
#include "fault_simulation/state_tracer.h"

namespace vantage::testbed {
namespace {

using enum Fault;

constexpr Duration kFaultPhaseDuration = 12s;
// Keeps the outages of endpoints distinct, so that each has its own deadlines.
constexpr Duration kEndpointFaultGap = 4s;
constexpr size_t kOverloadedStreamLimit = 6;

enum class Campaign : uint8_t { kBasic, kAnycast, kWide, kWideRegression };

class RandomRun {
 public:
  RandomRun(uint64_t seed, Campaign campaign)
      : is_anycast_(campaign == Campaign::kAnycast),
        is_wide_(campaign == Campaign::kWide || campaign == Campaign::kWideRegression),
        endpoints_drop_large_(campaign != Campaign::kWideRegression),
        random_(seed),
        path_random_(~seed),
        topology_(DrawTopology(seed, is_wide_ ? 120 : 30, random_)),
        is_overloaded_(DrawChance(is_anycast_ ? 0.5 : 0.1)),
        overloaded_node_(is_anycast_ ? topology_.relays[0] : topology_.servers[0]),
        is_large_mesh_(seed % (is_wide_ ? 2 : 4) == 0),
        harness_(topology_.scenario_text, {.configure =
                                               [this](NodeIndex node, NodeConfig& config) {
                                                 config.tuning.large_mesh = is_large_mesh_;
                                                 if (is_overloaded_ && node == overloaded_node_) {
                                                   config.max_streams = kOverloadedStreamLimit;
                                                 }
                                               }}),
        simulator_(harness_.GetSimulator()),
        replayer_(simulator_,
                  {.capture_probability = 0.1, .delay_probability = DrawChance(0.3) ? 0.003 : 0},
                  random_()),
        healthy_times_(simulator_.GetScenario().nodes.size()) {}

  RandomRunResult Run(Trace trace) {
    const std::unique_ptr<StateTracer> tracer = StartTracer(simulator_, trace);
    StartWorkloads();
    harness_.SnapshotDisks();
    while (simulator_.GetNow() < kFaultPhaseDuration) {
      simulator_.RunFor(FromSeconds(DrawLogUniform(random_, 0.05, 3)));
      InjectRandomFault();
    }
    if (DrawChance(0.15)) {
      SuspendNodes();
    }
    // Nothing excuses a stream that opens in the last second.
    WaitUntilHealthy();
    replayer_.ReplayPackets(0.3, 1s);
    simulator_.RunFor(1s);
    return {harness_.DrainAndCheck(), harness_.GetHistory(), topology_.scenario_text,
            harness_.GetFaultLog()};
  }

 private:
  bool DrawChance(double probability) { return random_.DrawFraction() < probability; }
  template <typename Container>
  auto DrawElement(const Container& elements) {
    return elements[random_() % elements.size()];
  }
  NodeIndex DrawEndpoint() {
    return DrawElement(DrawChance(0.5) ? topology_.clients : topology_.servers);
  }

  void StartWorkloads() {
    for (const NodeIndex client : topology_.clients) {
      // Without bulk and at a low rate, sessions go idle and setups meet faults.
      const size_t bulk_stream_count = random_() % 3;
      harness_.AddWorkload(client, is_anycast_ ? std::vector{checker::kAnyNode} : topology_.servers,
                           {.requests_per_second = DrawLogUniform(random_, 0.5, 8),
                            .bulk_stream_count = bulk_stream_count,
                            .max_bulk_size = 1'500'000});
    }
    if (DrawChance(0.3)) {
      harness_.AddWorkload(topology_.servers[0], topology_.clients,
                           {.requests_per_second = 1, .bulk_stream_count = 0});
    }
    if (is_overloaded_) {
      harness_.DeclareOverload(overloaded_node_);
    }
  }

  void InjectRandomFault() {
    const double choice = random_.DrawFraction();
    if (choice < 0.55) {
      FailRelays();
    } else if (choice < 0.75) {
      FailEndpoint();
    } else if (choice < 0.85) {
      // Up to ten years in either direction.
      const auto step = static_cast<int64_t>(DrawLogUniform(random_, 1, 3e8));
      const NodeIndex node = random_() % healthy_times_.size();
      simulator_.StepWallClock(node, std::chrono::seconds(DrawChance(0.5) ? step : -step));
    } else {
      replayer_.ReplayPackets(0.3, FromSeconds(DrawLogUniform(random_, 0.01, 2)));
    }
  }

  // Fails one relay, or all but one at the same moment. The busiest go first, more often than not.
  // A direct path may fail with them.
  void FailRelays() {
    static constexpr std::array kFaults = {kCrash,     kCrashOldDisk, kPause,
                                           kCut,       kCutInbound,   kCutOutbound,
                                           kDropLarge, kShrinkMtu,    kChangeAddress};
    std::vector<NodeIndex> relays;
    std::ranges::copy_if(topology_.relays, std::back_inserter(relays), [&](NodeIndex relay) {
      return healthy_times_[relay] <= simulator_.GetNow();
    });
    if (DrawChance(0.7)) {
      std::ranges::stable_sort(relays, std::greater(), [&](NodeIndex relay) {
        return simulator_.GetNetwork().GetCounters(relay).uplink.byte_count;
      });
    } else {
      std::ranges::shuffle(relays, random_);
    }
    relays.resize(std::min(relays.size() - 1, DrawChance(0.4) ? relays.size() : 1));
    if (is_wide_ && DrawChance(0.5)) {
      ScheduleLateness();
    }
    for (const NodeIndex relay : relays) {
      if (is_wide_ && DrawChance(0.5)) {
        InjectPartialFault(relay);
        continue;
      }
      const Fault fault = is_anycast_ && DrawChance(0.2) ? kShutdown : DrawElement(kFaults);
      InjectFault(relay, fault, FromSeconds(DrawLogUniform(random_, 0.2, 12)));
    }
    if (path_random_.DrawFraction() < 0.3) {
      harness_.CutPath(topology_.clients[path_random_() % topology_.clients.size()],
                       topology_.servers[0], FromSeconds(DrawLogUniform(path_random_, 0.2, 12)));
    }
  }

  // The relay loses one of its paths, fails and recovers repeatedly, drains, or limits packet
  // sizes.
  void InjectPartialFault(NodeIndex relay) {
    const Duration now = simulator_.GetNow();
    const Duration duration = FromSeconds(DrawLogUniform(random_, 1, 12));
    const double choice = random_.DrawFraction();
    healthy_times_[relay] = now + duration + FaultHarness::kReadyTime;
    if (choice < 0.4) {
      harness_.CutPath(relay, DrawEndpoint(), duration);
    } else if (choice < 0.6) {
      const Duration period = FromSeconds(DrawLogUniform(random_, 0.1, 1));
      for (Duration time = now; time + period <= now + duration; time += period) {
        simulator_.Schedule(time,
                            [=, this] { harness_.InjectFault(relay, kCut, Scale(period, 0.8)); });
      }
    } else {
      InjectFault(relay, DrawElement(std::array{kShutdown, kMinMtu, kDropLargeInbound}), duration);
    }
  }

  // Just after a fault, every other node takes an endpoint for late, as if that were the content of
  // the last packet on a failed route. A later packet of the endpoint withdraws it.
  void ScheduleLateness() {
    const NodeId endpoint = simulator_.GetId(DrawEndpoint());
    const CpuLoad load{FromSeconds(DrawLogUniform(random_, 0.02, 0.5)), is_large_mesh_};
    simulator_.Schedule(simulator_.GetNow() + 130ms, [=, this] {
      for (NodeIndex index = 0; index < healthy_times_.size(); ++index) {
        if (const Node* node = simulator_.WakeNode(index);
            node != nullptr && simulator_.GetId(index) != endpoint) {
          GetLinkTable(*node).AcquireNeighbor(endpoint)->GetPeerLoad().HandlePacket(load);
        }
      }
    });
  }

  void FailEndpoint() {
    static constexpr std::array kFaults = {kCrash,     kCrashOldDisk, kPause,
                                           kCut,       kCutInbound,   kCutOutbound,
                                           kDropLarge, kShrinkMtu,    kChangeAddress};
    if (simulator_.GetNow() >= next_endpoint_fault_time_) {
      const NodeIndex node = DrawEndpoint();
      Fault fault = DrawElement(kFaults);
      fault = fault == kDropLarge && !endpoints_drop_large_ ? kMinMtu : fault;
      InjectFault(node, fault, FromSeconds(DrawLogUniform(random_, 0.05, 25)));
      next_endpoint_fault_time_ = healthy_times_[node] + kEndpointFaultGap;
    }
  }

  void InjectFault(NodeIndex node, Fault fault, Duration duration) {
    duration = fault == kChangeAddress ? 0s : duration;
    harness_.InjectFault(node, fault, duration);
    duration += fault == kShutdown ? FaultHarness::kShutdownTime : 0s;
    healthy_times_[node] = simulator_.GetNow() + duration + FaultHarness::kReadyTime;
  }

  // Suspends one endpoint for minutes, perhaps moving it, or every node for long enough to rotate
  // its setup keys.
  void SuspendNodes() {
    WaitUntilHealthy();
    const bool is_everyone = DrawChance(0.3);
    const Duration duration = is_everyone ? 8h : FromSeconds(DrawLogUniform(random_, 40, 400));
    const NodeIndex endpoint = DrawEndpoint();
    for (NodeIndex node = 0; node < healthy_times_.size(); ++node) {
      if (is_everyone || node == endpoint) {
        InjectFault(node, kPause, duration);
      }
    }
    if (DrawChance(0.3)) {
      harness_.InjectFault(endpoint, kChangeAddress, 0s);
    }
    simulator_.RunFor(5s);
    harness_.SetWorkloadsEnabled(false);
    simulator_.RunFor(duration - 6s);
    harness_.SetWorkloadsEnabled(true);
  }

  void WaitUntilHealthy() {
    simulator_.RunUntil(std::max(simulator_.GetNow(), std::ranges::max(healthy_times_)) +
                        FaultHarness::kReadyTime);
  }

  bool is_anycast_;
  bool is_wide_;
  bool endpoints_drop_large_;
  SeededRandom random_;
  // Separate, so that the cuts of direct paths leave a seed's other faults as they are.
  SeededRandom path_random_;
  RandomTopology topology_;
  bool is_overloaded_;
  NodeIndex overloaded_node_;
  bool is_large_mesh_;
  FaultHarness harness_;
  Simulator& simulator_;
  PacketReplayer replayer_;
  // By node: from when it counts as a working relay or endpoint again.
  std::vector<Duration> healthy_times_;
  Duration next_endpoint_fault_time_{};
};

}  // namespace

RandomRunResult RunRandomFaults(uint64_t seed, Trace trace) {
  return RandomRun(seed, Campaign::kBasic).Run(trace);
}

RandomRunResult RunAnycastFaults(uint64_t seed, Trace trace) {
  return RandomRun(seed, Campaign::kAnycast).Run(trace);
}

RandomRunResult RunWideFaults(uint64_t seed, Trace trace) {
  return RandomRun(seed, Campaign::kWide).Run(trace);
}

RandomRunResult RunWideRegression(uint64_t seed, Trace trace) {
  return RandomRun(seed, Campaign::kWideRegression).Run(trace);
}

}  // namespace vantage::testbed
