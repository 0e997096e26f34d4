#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "network/raw_results.h"
#include "network/scenario.h"
#include "network/workload.h"

// The metrics are defined in docs/internals/simulator.md. T is a request's time, R the unloaded
// round trip of the best live route, and the floor is R plus serialization. A failure has infinite
// T.
namespace vantage::testbed {

// Nearest-rank percentiles.
struct Percentiles {
  size_t count = 0;
  double p50 = 0;
  double p95 = 0;
  double p99 = 0;
  double p999 = 0;
  double max = 0;
};
Percentiles ComputePercentiles(std::vector<double> values);

struct RequestSample {
  uint32_t index = 0;  // Into WorkloadPlan::requests.
  double time_ms = 0;
  double rtt_ms = 0;
  double floor_ms = 0;
  bool lost_packet = false;
  bool met_stall = false;  // Of its client's or server's machine. False during the warm-up.
};

// The requests of one label that fall in a band, such as "rtt 50-100 ms", or come from one client.
struct GroupMetrics {
  std::string name;
  Percentiles floor_ratio;
};

struct LabelMetrics {
  std::string label;
  size_t failed_count = 0;  // Includes refused and unfinished requests.
  size_t refused_count = 0;
  Percentiles time_ms;
  Percentiles floor_ratio;
  Percentiles rtt_ratio;
  Percentiles excess_ms;  // T - floor.
  // T / R of requests that lost no packet, and of the others. Empty unless losses were tracked.
  Percentiles lossless_rtt_ratio;
  Percentiles lossy_rtt_ratio;
  Percentiles refusal_excess_ms;     // Time to the refusal - R.
  Percentiles accepted_floor_ratio;  // Of the requests that were not refused.
  // Of the requests that met no stall of their client's or server's machine.
  Percentiles stall_free_floor_ratio;
  std::vector<GroupMetrics> bands;
  GroupMetrics worst_client;
};

struct BulkMetrics {
  size_t stream_count = 0;  // Overlay streams that were active after the warm-up.
  size_t failed_count = 0;  // Includes refused streams.
  size_t refused_count = 0;
  double goodput_mbit = 0;
  double fair_mbit = 0;  // The max-min fair total, less interactive payload.
  double goodput_ratio = 0;
  double lowest_share = 0;          // The least goodput / fair share of any stream.
  std::string lowest_share_stream;  // "CLIENT>SERVER"; only in the text report.
  double jain_index = 0;            // Over goodput / fair share.
  double longest_stall_ms = 0;
  size_t stalled_count = 0;  // Streams that delivered nothing for 3 s or more.
  double cross_traffic_mbit = 0;
};

// A node that is no endpoint and sent at least 1% of all bulk bytes.
struct RelayMetrics {
  std::string name;
  double mean_mbit = 0;
  double variation = 0;  // Coefficient of variation of its 1 s throughput.
};

// One second from time zero, warm-up included. Requests belong to the second of their start.
struct SecondMetrics {
  double goodput_mbit = 0;
  double fair_mbit = 0;  // Zero during the warm-up.
  Percentiles floor_ratio;
  double slowest_ms = 0;
};

// One [[release.fetch]] table. Times count from its start; a failed fetch has an infinite time.
struct FetchMetrics {
  std::string label;
  size_t failed_count = 0;  // Includes corrupt and unfinished copies.
  Percentiles time_s;
  double bound_s = 0;      // No system can complete all these fetches sooner.
  double bound_ratio = 0;  // The last time / bound_s.
};

struct ReleaseMetrics {
  std::vector<FetchMetrics> fetches;  // Empty without a release.
  double end_s = 0;                   // See FindReleaseEnd().
  double origin_copy_count = 0;       // The IP bytes that the origin sent until then / the size.
};

struct Metrics {
  std::string scenario;
  uint64_t seed = 0;
  std::vector<LabelMetrics> labels;
  BulkMetrics bulk;
  ReleaseMetrics release;
  std::vector<RelayMetrics> relays;
  std::vector<SecondMetrics> seconds;
  std::vector<RequestSample> samples;  // Every measured request. Not in the reports.
  std::vector<RequestSample> slowest;  // Up to 100, by descending T / floor.
  double p99_latency_ratio = 0;        // The highest p99 of T / floor among the labels.
  double slowest_request_ms = 0;
  size_t corrupt_count = 0;
  size_t idle_failed_count = 0;
  // Requests and streams that are left out because an endpoint was down or no route existed.
  size_t no_route_count = 0;
};

Metrics ComputeMetrics(const Scenario& scenario, const WorkloadPlan& plan,
                       const RawResults& results);

}  // namespace vantage::testbed
