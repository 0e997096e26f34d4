#include "network/workload.h"

#include <algorithm>
#include <cmath>

#include "network/fast_random.h"

namespace vantage::testbed {
namespace {

// Each client of each spec has its own generator, so a change to one leaves the others' traffic
// alone.
FastRandom MakeClientRandom(const Scenario& scenario, uint64_t kind, uint64_t spec_index,
                            NodeIndex client) {
  return {scenario.seed, (kind << 56) + (spec_index << 32) + client};
}

class ServerPicker {
 public:
  explicit ServerPicker(const TrafficSpec& traffic) : servers_(traffic.servers) {
    double total = 0;
    for (size_t rank = 1; rank <= servers_.size(); ++rank) {
      total += std::pow(static_cast<double>(rank), -traffic.zipf);
      cumulative_weights_.push_back(total);
    }
  }

  NodeIndex DrawServer(FastRandom& random, NodeIndex client) const {
    while (true) {
      const auto found = std::ranges::lower_bound(
          cumulative_weights_, random.DrawFraction() * cumulative_weights_.back());
      if (const NodeIndex server = servers_[found - cumulative_weights_.begin()];
          server != client) {
        return server;
      }
    }
  }

 private:
  const std::vector<NodeIndex>& servers_;
  std::vector<double> cumulative_weights_;
};

Duration DrawTime(const Scenario& scenario, Range seconds, FastRandom& random) {
  return std::min(FromSeconds(seconds.InterpolateLinear(random.DrawFraction())), scenario.duration);
}

uint32_t DrawSize(Range bytes, FastRandom& random) {
  return static_cast<uint32_t>(std::lround(bytes.InterpolateLogarithmic(random.DrawFraction())));
}

void PlanRequests(const Scenario& scenario, uint32_t spec_index,
                  std::vector<PlannedRequest>& requests) {
  const InteractiveSpec& spec = scenario.interactive[spec_index];
  const ServerPicker picker(spec.traffic);
  const double interval_s = 1 / spec.rate_per_s;
  for (const NodeIndex client : spec.traffic.clients) {
    FastRandom random = MakeClientRandom(scenario, 1, spec_index, client);
    Duration time = DrawTime(scenario, spec.traffic.start_s, random);
    const Duration stop = DrawTime(scenario, spec.traffic.stop_s, random);
    // Periodic traffic models one session, so it has a random phase and stays with one server.
    NodeIndex server = spec.traffic.is_anycast ? scenario.FindNearestServer(spec.traffic, client)
                                               : picker.DrawServer(random, client);
    const bool keeps_server = spec.is_periodic || spec.traffic.is_anycast;
    time += FromSeconds(spec.is_periodic ? interval_s * random.DrawFraction()
                                         : random.DrawExponential(interval_s));
    while (time < stop) {
      requests.push_back({.start = time,
                          .spec_index = spec_index,
                          .client = client,
                          .server = server,
                          .request_bytes = DrawSize(spec.request_bytes, random),
                          .response_bytes = DrawSize(spec.response_bytes, random)});
      time += FromSeconds(spec.is_periodic ? interval_s : random.DrawExponential(interval_s));
      server = keeps_server ? server : picker.DrawServer(random, client);
    }
  }
}

template <typename Spec>
std::vector<PlannedStream> PlanStreams(const Scenario& scenario, const std::vector<Spec>& specs,
                                       uint64_t kind) {
  std::vector<PlannedStream> streams;
  for (uint32_t spec_index = 0; spec_index < specs.size(); ++spec_index) {
    const TrafficSpec& traffic = specs[spec_index].traffic;
    const ServerPicker picker(traffic);
    for (const NodeIndex client : traffic.clients) {
      FastRandom random = MakeClientRandom(scenario, kind, spec_index, client);
      for (uint32_t count = 0; count < specs[spec_index].stream_count; ++count) {
        const PlannedStream stream{.start = DrawTime(scenario, traffic.start_s, random),
                                   .stop = DrawTime(scenario, traffic.stop_s, random),
                                   .spec_index = spec_index,
                                   .client = client,
                                   .server = picker.DrawServer(random, client)};
        if (stream.start < stream.stop) {
          streams.push_back(stream);
        }
      }
    }
  }
  std::ranges::stable_sort(streams, {}, &PlannedStream::start);
  return streams;
}

}  // namespace

WorkloadPlan PlanWorkload(const Scenario& scenario) {
  WorkloadPlan plan{.bulk = PlanStreams(scenario, scenario.bulk, 2),
                    .idle = PlanStreams(scenario, scenario.idle, 3)};
  for (uint32_t spec_index = 0; spec_index < scenario.interactive.size(); ++spec_index) {
    PlanRequests(scenario, spec_index, plan.requests);
  }
  std::ranges::stable_sort(plan.requests, {}, &PlannedRequest::start);
  return plan;
}

}  // namespace vantage::testbed
