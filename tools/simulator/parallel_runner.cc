#include "simulator/parallel_runner.h"

#include <algorithm>
#include <atomic>
#include <barrier>
#include <memory>
#include <numeric>
#include <thread>
#include <utility>
#include <vector>

namespace vantage::testbed {
namespace {

constexpr Duration kMinStep = 10us;
constexpr Duration kMaxStep = 100ms;
// Small shards balance the threads' load, and keep one office's state in the cache during a step.
constexpr size_t kShardsPerThread = 8;

// Returns each site's shard. Every packet of a home meets an office, so the offices together weigh
// about as much as the homes.
std::vector<size_t> AssignSites(const Scenario& scenario, size_t shard_count) {
  const auto office_count =
      static_cast<size_t>(std::ranges::count_if(scenario.nodes, &NodeSpec::is_office));
  std::vector<size_t> weights(scenario.sites.size());
  for (const NodeSpec& node : scenario.nodes) {
    weights[node.site] += node.is_office ? scenario.nodes.size() / office_count : 1;
  }
  std::vector<SiteIndex> sites(weights.size());
  std::iota(sites.begin(), sites.end(), 0);
  std::ranges::stable_sort(sites, std::greater(), [&](SiteIndex site) { return weights[site]; });
  std::vector<size_t> site_shards(sites.size());
  std::vector<size_t> loads(shard_count);
  for (const SiteIndex site : sites) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += weights[site];
    site_shards[site] = lightest - loads.begin();
  }
  return site_shards;
}

Duration FindLookahead(const Scenario& scenario, const std::vector<size_t>& site_shards) {
  Duration lookahead = kMaxStep;
  const auto add_path = [&](SiteIndex from, SiteIndex to, Duration rtt) {
    if (site_shards[from] != site_shards[to]) {
      lookahead = std::min(lookahead, rtt / 2);
    }
  };
  for (SiteIndex from = 0; from < site_shards.size(); ++from) {
    for (SiteIndex to = 0; to < from; ++to) {
      add_path(from, to, scenario.GetPath(from, to).rtt);
    }
  }
  for (const EventSpec& event : scenario.events) {
    for (const auto& [from, to] : event.site_pairs) {
      add_path(from, to, event.rtt.value_or(kNever));
    }
  }
  return lookahead;
}

class ParallelRun {
 public:
  ParallelRun(const Scenario& scenario, std::vector<size_t> site_shards, size_t shard_count,
              Duration step)
      : scenario_(scenario),
        plan_(std::make_shared<WorkloadPlan>(PlanWorkload(scenario))),
        site_shards_(std::move(site_shards)),
        step_(step),
        shards_(shard_count),
        shard_order_(shard_count),
        events_(
            scenario,
            [this](NodeIndex node) {
              return shards_[GetShardIndex(node)].runner->GetSimulator().GetNetwork().GetCounters(
                  node);
            }),
        step_end_(-scenario.settle) {
    std::iota(shard_order_.begin(), shard_order_.end(), 0);
  }

  ParallelResults Run(const SimulatorOptions& options, size_t thread_count,
                      const ProgressHandler& report_progress) {
    std::barrier barrier(static_cast<ptrdiff_t>(thread_count),
                         [&]() noexcept { PlanNextStep(report_progress); });
    std::vector<std::jthread> threads(thread_count);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        while (!is_finished_) {
          for (size_t rank = next_rank_++; rank < shards_.size(); rank = next_rank_++) {
            AdvanceShard(shard_order_[rank], options);
          }
          barrier.arrive_and_wait();
        }
      });
    }
    threads.clear();
    return MergeResults();
  }

 private:
  struct Shard {
    std::unique_ptr<WorkloadRunner> runner;
    // By destination shard. The previous step's packets are read while this step's are written.
    std::vector<std::vector<NetworkPacket>> outboxes;
    std::vector<std::vector<NetworkPacket>> previous_outboxes;
    size_t imported_count = 0;  // In the last step.
  };

  size_t GetShardIndex(NodeIndex node) const { return site_shards_[scenario_.nodes[node].site]; }

  void CreateShard(size_t index, SimulatorOptions options) {
    for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
      options.shard_nodes.push_back(GetShardIndex(node) == index);
    }
    Shard& shard = shards_[index];
    shard.runner = std::make_unique<WorkloadRunner>(scenario_, plan_, std::move(options),
                                                    /*counts_bytes=*/false);
    shard.outboxes.resize(shards_.size());
  }

  void AdvanceShard(size_t index, const SimulatorOptions& options) {
    Shard& shard = shards_[index];
    if (!shard.runner) {
      CreateShard(index, options);
    }
    Simulator& simulator = shard.runner->GetSimulator();
    shard.imported_count = 0;
    for (Shard& source : shards_) {
      if (index < source.previous_outboxes.size()) {
        std::vector<NetworkPacket>& packets = source.previous_outboxes[index];
        shard.imported_count += packets.size();
        for (NetworkPacket& packet : packets) {
          simulator.ImportPacket(std::move(packet));
        }
        packets.clear();
      }
    }
    for (const EventSpec& event : due_events_) {
      simulator.ApplyEvent(event);
    }
    simulator.RunUntil(step_end_);
    for (NetworkPacket& packet : simulator.TakeExportedPackets()) {
      shard.outboxes[GetShardIndex(packet.destination)].push_back(std::move(packet));
    }
  }

  // Runs while all threads wait.
  void PlanNextStep(const ProgressHandler& report_progress) {
    const Duration now = step_end_;
    due_events_.clear();
    while (std::optional<EventSpec> event = events_.Poll(now)) {
      results_.event_nodes[event->index] = event->nodes;
      due_events_.push_back(*std::move(event));
    }
    step_end_ = std::min(now + step_, events_.GetNextDeadline());
    if (report_progress && std::chrono::floor<std::chrono::seconds>(step_end_) > now) {
      report_progress(step_end_);
    }
    size_t result_count = 0;
    for (Shard& shard : shards_) {
      result_count += shard.runner->GetResultCount();
      std::swap(shard.outboxes, shard.previous_outboxes);
      shard.outboxes.resize(shards_.size());
    }
    const bool is_drained = result_count >= plan_->requests.size() + plan_->idle.size();
    is_finished_ = now >= scenario_.duration + (is_drained ? 0s : kDrainTimeout);
    if (scenario_.release && std::chrono::floor<std::chrono::seconds>(step_end_) > now) {
      RawResults results{.event_nodes = results_.event_nodes};
      for (const Shard& shard : shards_) {
        const auto& fetches = shard.runner->GetResults().fetches;
        results.fetches.insert(fetches.begin(), fetches.end());
      }
      is_finished_ |= HasReleaseEnded(scenario_, results, now);
    }
    // With the busiest shards first, the threads finish a step at about the same time.
    std::ranges::sort(shard_order_, std::greater(),
                      [this](size_t index) { return shards_[index].imported_count; });
    next_rank_ = 0;
  }

  ParallelResults MergeResults() {
    ParallelResults merged;
    for (const Shard& shard : shards_) {
      results_.Merge(shard.runner->GetResults());
      merged.footprints.merge(shard.runner->CollectFootprints());
      for (const auto& [code, summary] : shard.runner->GetErrors()) {
        ErrorSummary& total = merged.errors[code];
        const size_t count = total.count + summary.count;
        if (total.count == 0 || summary.first_time < total.first_time) {
          total = summary;
        }
        total.count = count;
      }
    }
    merged.metrics = ComputeMetrics(scenario_, *plan_, results_);
    merged.raw = std::move(results_);
    return merged;
  }

  const Scenario& scenario_;
  std::shared_ptr<const WorkloadPlan> plan_;
  std::vector<size_t> site_shards_;
  Duration step_;
  std::vector<Shard> shards_;
  std::vector<size_t> shard_order_;
  // The next index into `shard_order_` that a thread takes in this step.
  std::atomic<size_t> next_rank_ = 0;
  EventSchedule events_;
  RawResults results_;
  Duration step_end_;
  std::vector<EventSpec> due_events_;
  bool is_finished_ = false;
};

}  // namespace

Result<ParallelResults> RunInParallel(const Scenario& scenario, const SimulatorOptions& options,
                                      size_t thread_count, const ProgressHandler& report_progress) {
  if (!std::ranges::all_of(scenario.bulk, &BulkSpec::is_overlay)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "bulk traffic with overlay=false needs a single thread");
  }
  const size_t shard_count = std::min(kShardsPerThread * thread_count, scenario.sites.size());
  std::vector<size_t> site_shards = AssignSites(scenario, shard_count);
  const Duration step = FindLookahead(scenario, site_shards);
  if (step < kMinStep) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a path between sites with rtt_ms={} needs a single thread",
                     ToMilliseconds(2 * step));
  }
  return ParallelRun(scenario, std::move(site_shards), shard_count, step)
      .Run(options, std::min(thread_count, shard_count), report_progress);
}

}  // namespace vantage::testbed
