// Implements every JSON function of this directory, because Boost.JSON compiles slowly.

#include "network/json_codec.h"
#include "network/raw_results.h"
#include "network/report.h"

namespace vantage::testbed {

BOOST_DESCRIBE_STRUCT(RequestResult, (), (index, outcome, lost_packet, finish))
BOOST_DESCRIBE_STRUCT(BulkResult, (), (outcome, bin_bytes, last_delivery, longest_gap))
BOOST_DESCRIBE_STRUCT(FetchResult, (), (outcome, finish))
BOOST_DESCRIBE_STRUCT(Stall, (), (begin, end))
BOOST_DESCRIBE_STRUCT(MachineResult, (), (nodes, stalls))
BOOST_DESCRIBE_STRUCT(RawResults, (),
                      (requests, idle, bulk, sent_bytes, fetches, event_nodes, tracks_packet_loss,
                       machines))
BOOST_DESCRIBE_STRUCT(Percentiles, (), (count, p50, p95, p99, p999, max))
BOOST_DESCRIBE_STRUCT(RequestSample, (), (index, time_ms, rtt_ms, floor_ms, lost_packet))
BOOST_DESCRIBE_STRUCT(GroupMetrics, (), (name, floor_ratio))
BOOST_DESCRIBE_STRUCT(LabelMetrics, (),
                      (label, failed_count, refused_count, time_ms, floor_ratio, rtt_ratio,
                       excess_ms, lossless_rtt_ratio, lossy_rtt_ratio, refusal_excess_ms,
                       accepted_floor_ratio, stall_free_floor_ratio, bands, worst_client))
BOOST_DESCRIBE_STRUCT(BulkMetrics, (),
                      (stream_count, failed_count, refused_count, goodput_mbit, fair_mbit,
                       goodput_ratio, lowest_share, jain_index, longest_stall_ms, stalled_count,
                       cross_traffic_mbit))
BOOST_DESCRIBE_STRUCT(FetchMetrics, (), (label, failed_count, time_s, bound_s, bound_ratio))
BOOST_DESCRIBE_STRUCT(ReleaseMetrics, (), (fetches, end_s, origin_copy_count))
BOOST_DESCRIBE_STRUCT(RelayMetrics, (), (name, mean_mbit, variation))
BOOST_DESCRIBE_STRUCT(SecondMetrics, (), (goodput_mbit, fair_mbit, floor_ratio, slowest_ms))
BOOST_DESCRIBE_STRUCT(Metrics, (),
                      (scenario, seed, slowest_request_ms, corrupt_count, idle_failed_count,
                       no_route_count, labels, bulk, release, relays, seconds, slowest))

namespace {

namespace json = boost::json;

constexpr int kFormatVersion = 2;

std::string SerializeVersioned(json::value document) {
  document.as_object()["version"] = kFormatVersion;
  return json::serialize(document);
}

}  // namespace

std::string SerializeRawResults(const RawResults& results) {
  return SerializeVersioned(EncodeJson(results));
}

Result<RawResults> ParseRawResults(std::string_view json) {
  try {
    const json::value document = json::parse(json);
    if (const int version = document.at("version").to_number<int>(); version != kFormatVersion) {
      return MakeError(ErrorCode::kInvalidArgument, "raw results have version={}, expected {}",
                       version, kFormatVersion);
    }
    RawResults results;
    DecodeJson(document, results);
    return results;
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "malformed raw results: {}", error.what());
  }
}

std::string FormatJsonReport(const Metrics& metrics) {
  json::value document = EncodeJson(metrics);
  document.as_object()["headline"] = EncodeJson(metrics.p99_latency_ratio);
  return SerializeVersioned(std::move(document));
}

}  // namespace vantage::testbed
