// Implements every JSON function of this directory, because Boost.JSON compiles slowly.

#include <boost/describe/class.hpp>
#include <boost/json.hpp>
#include <boost/mp11/algorithm.hpp>
#include <cmath>
#include <ranges>

#include "network/raw_results.h"
#include "network/report.h"

namespace vantage::testbed {

BOOST_DESCRIBE_STRUCT(RequestResult, (), (index, outcome, lost_packet, finish))
BOOST_DESCRIBE_STRUCT(BulkResult, (), (outcome, bin_bytes, last_delivery, longest_gap))
BOOST_DESCRIBE_STRUCT(RawResults, (),
                      (requests, idle, bulk, sent_bytes, event_nodes, tracks_packet_loss))
BOOST_DESCRIBE_STRUCT(Percentiles, (), (count, p50, p95, p99, p999, max))
BOOST_DESCRIBE_STRUCT(RequestSample, (), (index, time_ms, rtt_ms, floor_ms, lost_packet))
BOOST_DESCRIBE_STRUCT(GroupMetrics, (), (name, floor_ratio))
BOOST_DESCRIBE_STRUCT(LabelMetrics, (),
                      (label, failed_count, refused_count, time_ms, floor_ratio, rtt_ratio,
                       excess_ms, lossless_rtt_ratio, lossy_rtt_ratio, refusal_excess_ms,
                       accepted_floor_ratio, bands, worst_client))
BOOST_DESCRIBE_STRUCT(BulkMetrics, (),
                      (stream_count, failed_count, goodput_mbit, fair_mbit, goodput_ratio,
                       lowest_share, jain_index, longest_stall_ms, cross_traffic_mbit))
BOOST_DESCRIBE_STRUCT(RelayMetrics, (), (name, mean_mbit, variation))
BOOST_DESCRIBE_STRUCT(SecondMetrics, (), (goodput_mbit, floor_ratio, slowest_ms))
BOOST_DESCRIBE_STRUCT(Metrics, (),
                      (scenario, seed, slowest_request_ms, corrupt_count, idle_failed_count,
                       no_route_count, labels, bulk, relays, seconds, slowest))

namespace {

namespace json = boost::json;

constexpr int kFormatVersion = 1;

template <typename T>
concept Described = boost::describe::has_describe_members<T>::value;

template <Described T, typename Visitor>
void VisitMembers(Visitor visit) {
  boost::mp11::mp_for_each<boost::describe::describe_members<T, boost::describe::mod_public>>(
      visit);
}

// Durations are nanoseconds, and maps are arrays of [key, value].
template <typename T>
json::value Encode(const T& value) {
  if constexpr (Described<T>) {
    json::object object;
    VisitMembers<T>([&](auto member) { object[member.name] = Encode(value.*member.pointer); });
    return object;
  } else if constexpr (std::is_same_v<T, Duration>) {
    return value.count();
  } else if constexpr (std::is_enum_v<T>) {
    return static_cast<int>(value);
  } else if constexpr (std::is_floating_point_v<T>) {
    return std::isfinite(value) ? json::value(value) : json::value();
  } else if constexpr (requires { value.second; }) {
    return json::array{Encode(value.first), Encode(value.second)};
  } else if constexpr (std::ranges::range<T> && !std::is_same_v<T, std::string>) {
    json::array array;
    for (const auto& element : value) {
      array.push_back(Encode(element));
    }
    return array;
  } else {
    return json::value(value);
  }
}

template <typename T>
void Decode(const json::value& input, T& value) {
  if constexpr (Described<T>) {
    VisitMembers<T>([&](auto member) { Decode(input.at(member.name), value.*member.pointer); });
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = Duration(input.as_int64());
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(input.to_number<uint8_t>());
  } else if constexpr (requires { typename T::mapped_type; }) {
    for (const json::value& entry : input.as_array()) {
      Decode(entry.at(1), value[entry.at(0).to_number<typename T::key_type>()]);
    }
  } else if constexpr (std::ranges::range<T>) {
    for (const json::value& element : input.as_array()) {
      Decode(element, value.emplace_back());
    }
  } else {
    value = json::value_to<T>(input);
  }
}

std::string SerializeVersioned(json::value document) {
  document.as_object()["version"] = kFormatVersion;
  return json::serialize(document);
}

}  // namespace

std::string SerializeRawResults(const RawResults& results) {
  return SerializeVersioned(Encode(results));
}

Result<RawResults> ParseRawResults(std::string_view json) {
  try {
    const json::value document = json::parse(json);
    if (const int version = document.at("version").to_number<int>(); version != kFormatVersion) {
      return MakeError(ErrorCode::kInvalidArgument, "raw results have version={}, expected {}",
                       version, kFormatVersion);
    }
    RawResults results;
    Decode(document, results);
    return results;
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "malformed raw results: {}", error.what());
  }
}

std::string FormatJsonReport(const Metrics& metrics) {
  json::value document = Encode(metrics);
  document.as_object()["headline"] = Encode(metrics.p99_latency_ratio);
  return SerializeVersioned(std::move(document));
}

}  // namespace vantage::testbed
