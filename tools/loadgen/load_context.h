#pragma once

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <string_view>

#include "emulator/system.h"
#include "loadgen/byte_stream.h"
#include "network/raw_results.h"
#include "network/scenario.h"

namespace vantage::testbed {

// The service that carries idle streams through the client library.
inline constexpr std::string_view kLibraryServiceName = "load-library";

// What RawResults does not distinguish.
struct StreamCounts {
  uint64_t reset = 0;       // Ended early with an explicit error.
  uint64_t truncated = 0;   // Ended early with a clean end of file, which misleads the reader.
  uint64_t corrupt = 0;     // Carried a wrong byte, or bytes beyond the response.
  uint64_t duplicated = 0;  // Requests that reached the server more than once.
  uint64_t idle_tcp = 0;
  uint64_t idle_library = 0;
};

// The state that one node's client and server share.
struct LoadContext {
  const Scenario& scenario;
  Instant origin;  // The scenario's time zero.
  boost::asio::io_context io;
  RawResults results;
  StreamCounts counts;

  Duration ReadTime() const { return ReadMachineClock() - origin; }
  Task<> SleepUntil(Duration time);
  // Runs `task` concurrently, then `handle_completion`. An exception propagates from io.run().
  void SpawnTask(Task<> task, std::function<void()> handle_completion = [] {});
  void RecordBulkDelivery(uint32_t index, size_t byte_count) {
    results.bulk[index].RecordDelivery(ReadTime(), byte_count, scenario.warmup);
  }
};

}  // namespace vantage::testbed
