#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "network/scenario.h"

namespace vantage::testbed {

enum class Outcome : uint8_t { kSuccess, kFailed, kRefused, kCorrupt };

// A planned request without a result counts as unfinished.
struct RequestResult {
  uint32_t index = 0;  // Into WorkloadPlan::requests, or WorkloadPlan::idle.
  Outcome outcome = Outcome::kSuccess;
  bool lost_packet = false;  // Known only in the simulator.
  Duration finish{};         // When the last byte or the error arrived.
};

inline constexpr Duration kBulkBinWidth = 100ms;

// Kept by the receiving side of a bulk stream; either side may record a failure.
struct BulkResult {
  Outcome outcome = Outcome::kSuccess;
  std::vector<uint32_t> bin_bytes;  // Verified payload per kBulkBinWidth, from time zero.
  Duration last_delivery = kNever;
  // The longest gap between two deliveries that ended after the warm-up.
  Duration longest_gap{};

  void RecordDelivery(Duration now, size_t byte_count, Duration warmup);
};

// One node's fetch of the release. A fetch without a result counts as unfinished.
struct FetchResult {
  Outcome outcome = Outcome::kSuccess;  // kSuccess only if the copy has been verified.
  Duration finish{};
};

// An interval in which the test bed was late.
struct Stall {
  Duration begin{};
  Duration end{};
};

// Keeps `stalls` disjoint and in order. None of them may end after `stall`.
void AppendStall(Stall stall, std::vector<Stall>& stalls);

struct MachineResult {
  std::vector<NodeIndex> nodes;
  std::vector<Stall> stalls;  // Disjoint and in order.

  // Of the stalls that overlap the interval; zero if none does.
  Duration FindLongestStall(Duration begin, Duration end) const;
};

// What a run, or one machine's share of it, observed.
struct RawResults {
  std::vector<RequestResult> requests;
  std::vector<RequestResult> idle;
  std::map<uint32_t, BulkResult> bulk;  // By index into WorkloadPlan::bulk.
  // IP bytes that each node sent in each second from time zero.
  std::map<NodeIndex, std::vector<uint64_t>> sent_bytes;
  std::map<NodeIndex, FetchResult> fetches;
  // The nodes that each event hit, by index into Scenario::events. Needed only for events whose
  // target is resolved at run time.
  std::map<uint32_t, std::vector<NodeIndex>> event_nodes;
  // True if RequestResult::lost_packet is meaningful.
  bool tracks_packet_loss = false;
  std::vector<MachineResult> machines;  // Empty in the simulator.

  void Merge(const RawResults& other);
};

// Versioned JSON.
std::string SerializeRawResults(const RawResults& results);
Result<RawResults> ParseRawResults(std::string_view json);

}  // namespace vantage::testbed
