#pragma once

#include <filesystem>
#include <map>

#include "network/metrics.h"
#include "simulator/workload_application.h"

namespace vantage::testbed {

struct OfficeResults {
  Metrics metrics;
  std::map<ErrorCode, size_t> error_counts;
  // Averages from the end of the warm-up to the start of the last request.
  double core_count = 0;
  double sent_packets_per_second = 0;
  double received_packets_per_second = 0;
  size_t resident_size = 0;
  // The 99th percentile of how late packets reached their thread or the office, after the warm-up.
  Duration timing_error{};
  // How far the homes' clock has been behind real time. Their round trips grow by as much, so
  // seconds of it make a healthy office unreachable.
  Duration max_home_lag{};
};

// Runs `scenario` in real time. Its only office is the daemon `binary` with a TCP server, in a
// network namespace. The homes are simulated by `thread_count` threads, with real cryptography, so
// `binary` must speak this build's wire protocol. Needs root. Throws std::exception on failure.
OfficeResults RunAgainstOffice(const Scenario& scenario, const std::filesystem::path& binary,
                               size_t thread_count);

}  // namespace vantage::testbed
