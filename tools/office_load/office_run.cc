#include "office_load/office_run.h"

#include <fmt/core.h>
#include <sys/prctl.h>

#include <algorithm>
#include <deque>
#include <stdexcept>
#include <thread>

#include "io/system.h"
#include "loadgen/load_server.h"
#include "office_load/office_link.h"
#include "office_load/office_process.h"
#include "simulator/node_clock.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

constexpr uint16_t kServerPort = 8080;
// Shorter than the interval between the office's packets, so that it receives them one by one.
constexpr Duration kOfficeLinkStep = 25us;
// Far below the delay of any path.
constexpr Duration kHomeStep = 1ms;
// For the last replies after the scenario's end.
constexpr Duration kDrainTime = 2s;
// Each is a TCP connection at the office, whose RLIMIT_NOFILE may be as low as 16,384.
constexpr size_t kMaxIdleStreamCount = 12'000;

WorkloadPlan PlanOfficeWorkload(const Scenario& scenario) {
  WorkloadPlan plan = PlanWorkload(scenario);
  const size_t stride = (plan.idle.size() + kMaxIdleStreamCount - 1) / kMaxIdleStreamCount;
  const std::vector<PlannedStream> idle_streams = std::exchange(plan.idle, {});
  for (size_t index = 0; index < idle_streams.size(); index += stride) {
    plan.idle.push_back(idle_streams[index]);
  }
  return plan;
}

NodeIndex FindOnlyOffice(const Scenario& scenario) {
  const auto office_count = std::ranges::count_if(scenario.nodes, &NodeSpec::is_office);
  const bool has_nat = std::ranges::any_of(
      scenario.nodes, [](const NodeSpec& node) { return node.nat != NatKind::kNone; });
  if (office_count != 1 || !scenario.events.empty() || has_nat) {
    throw std::runtime_error(fmt::format(
        "expected one office, no event and no NAT: office_count={}, event_count={}, has_nat={}",
        office_count, scenario.events.size(), has_nat));
  }
  return std::ranges::find_if(scenario.nodes, &NodeSpec::is_office) - scenario.nodes.begin();
}

class OfficeRun {
 public:
  OfficeRun(const Scenario& scenario, size_t thread_count)
      : scenario_(scenario),
        exchange_(scenario.nodes.size(), FindOnlyOffice(scenario), thread_count),
        plan_(std::make_shared<WorkloadPlan>(PlanOfficeWorkload(scenario))),
        end_time_(plan_->requests.empty() ? scenario.duration : plan_->requests.back().start),
        home_timing_errors_(thread_count),
        home_lags_(thread_count) {
    for (size_t index = 0; index < thread_count; ++index) {
      CreateHomeShard(index);
    }
  }

  OfficeResults Run(const std::filesystem::path& binary) {
    // The server holds a descriptor for each idle stream.
    ReserveDescriptors(std::min(RaiseDescriptorLimit(), 2 * plan_->idle.size()));
    const Simulator& addresses = shards_.front().GetSimulator();
    OfficeLink link(addresses, exchange_, timing_error_);
    link.GetNamespace().Enter();
    LoadServer server(server_context_, {boost::asio::ip::address_v4::loopback(), kServerPort}, {},
                      {});
    server_context_.SpawnTask(server.AcceptTcpStreams());
    const OfficeProcess office(binary, office_identity_.value(),
                               addresses.GetAddress(exchange_.GetOffice()), kServerPort);
    server_context_.origin = ReadMachineClock() + scenario_.settle;

    std::vector<std::jthread> threads;
    threads.emplace_back([this](const std::stop_token& token) {
      const std::stop_callback stop(token, [this] { server_context_.io.stop(); });
      server_context_.io.run();
    });
    for (size_t index = 0; index < shards_.size(); ++index) {
      threads.emplace_back([this, index](const std::stop_token& token) { RunHomes(index, token); });
    }
    OfficeResults results = MeasureOffice(link, office);
    TimingHistogram timing_error = timing_error_;
    RunLinkUntil(link, scenario_.duration + kDrainTime);
    threads.clear();
    for (const TimingHistogram& home_timing_error : home_timing_errors_) {
      timing_error.Merge(home_timing_error);
    }
    results.timing_error = timing_error.GetQuantile(0.99);
    results.max_home_lag = std::ranges::max(home_lags_);
    MergeOutcomes(results);
    return results;
  }

 private:
  void CreateHomeShard(size_t index) {
    SimulatorOptions options;
    options.start_spread = scenario_.settle * 2 / 3;
    options.shard_nodes = exchange_.MarkNodes(index);
    // Links between homes would take several times as many threads, and bypass the office.
    options.configure = [](NodeIndex /*node*/, NodeConfig& config) {
      config.relay_enabled = false;
    };
    options.adjust_identity = [this](NodeIndex node, const Identity& identity) {
      if (node == exchange_.GetOffice()) {
        office_identity_ = identity;
      }
    };
    Simulator& simulator =
        shards_.emplace_back(scenario_, plan_, std::move(options), /*counts_bytes=*/false)
            .GetSimulator();
    const auto wall_clock_step = ReadWallClock() - NodeClock({}, 0).ToWallTime(-scenario_.settle);
    for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
      if (simulator.IsLocal(node)) {
        simulator.StepWallClock(node, wall_clock_step);
      }
    }
  }

  void RunHomes(size_t shard_index, const std::stop_token& stop_token) {
    Simulator& simulator = shards_[shard_index].GetSimulator();
    while (!stop_token.stop_requested()) {
      const Duration now = server_context_.ReadTime();
      if (now >= Duration::zero()) {
        home_lags_[shard_index] = std::max(home_lags_[shard_index], now - simulator.GetNow());
      }
      for (NetworkPacket& packet : exchange_.TakePackets(shard_index)) {
        const Duration lateness = std::max<Duration>(simulator.GetNow() - packet.time, 0s);
        if (now >= scenario_.warmup && now < end_time_) {
          home_timing_errors_[shard_index].AddSample(lateness);
        }
        packet.time += lateness;
        simulator.ImportPacket(std::move(packet));
      }
      simulator.RunUntil(std::min(now, simulator.GetNow() + (2 * kHomeStep)));
      for (NetworkPacket& packet : simulator.TakeExportedPackets()) {
        exchange_.PostPacket(std::move(packet));
      }
      std::this_thread::sleep_for(simulator.GetNow() + kHomeStep - server_context_.ReadTime());
    }
  }

  void RunLinkUntil(OfficeLink& link, Duration end_time) const {
    prctl(PR_SET_TIMERSLACK, 1);
    for (Duration now{}; (now = server_context_.ReadTime()) < end_time;) {
      link.ForwardPackets(now);
      std::this_thread::sleep_for(kOfficeLinkStep);
    }
  }

  OfficeResults MeasureOffice(OfficeLink& link, const OfficeProcess& office) {
    RunLinkUntil(link, scenario_.warmup);
    fmt::print(stderr, "measuring pid {}\n", office.GetPid());
    timing_error_ = {};
    const Duration start_cpu_time = office.ReadCpuTime();
    const NodeCounters start = link.GetCounters();
    RunLinkUntil(link, end_time_);
    const NodeCounters& end = link.GetCounters();
    const double seconds = ToSeconds(end_time_ - scenario_.warmup);
    return {
        .core_count = ToSeconds(office.ReadCpuTime() - start_cpu_time) / seconds,
        .sent_packets_per_second =
            static_cast<double>(end.uplink.packet_count - start.uplink.packet_count) / seconds,
        .received_packets_per_second =
            static_cast<double>(end.downlink.packet_count - start.downlink.packet_count) / seconds,
        .resident_size = office.ReadResidentSize()};
  }

  void MergeOutcomes(OfficeResults& results) const {
    RawResults raw_results = server_context_.results;
    for (const WorkloadRunner& shard : shards_) {
      raw_results.Merge(shard.GetResults());
      for (const auto& [code, summary] : shard.GetErrors()) {
        results.error_counts[code] += summary.count;
      }
    }
    results.metrics = ComputeMetrics(scenario_, *plan_, raw_results);
  }

  const Scenario& scenario_;
  PacketExchange exchange_;
  std::shared_ptr<const WorkloadPlan> plan_;
  Duration end_time_;  // Of the measurement.
  std::optional<Identity> office_identity_;
  std::deque<WorkloadRunner> shards_;
  LoadContext server_context_{.scenario = scenario_};
  TimingHistogram timing_error_;                     // Of the office's link.
  std::vector<TimingHistogram> home_timing_errors_;  // By shard.
  std::vector<Duration> home_lags_;                  // The same.
};

}  // namespace

OfficeResults RunAgainstOffice(const Scenario& scenario, const std::filesystem::path& binary,
                               size_t thread_count) {
  return OfficeRun(scenario, thread_count).Run(binary);
}

}  // namespace vantage::testbed
