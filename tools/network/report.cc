#include "network/report.h"

#include <fmt/core.h>

namespace vantage::testbed {
namespace {

// With fewer samples per label the bands and the worst client are noise.
constexpr size_t kMinBandedCount = 10'000;

std::string FormatLabel(const LabelMetrics& label) {
  const auto format_p99 = [](const Percentiles& ratio) {
    return ratio.count > 0 ? fmt::format("{:.2f}", ratio.p99) : "-";
  };
  std::string text = fmt::format(
      "{:<12} {:>7} {:>6} {:>7.1f} {:>7.1f} {:>7.1f} {:>6.2f} {:>6.2f} {:>6.2f} {:>8.1f} {:>6} "
      "{:>8} {:>6}\n",
      label.label, label.time_ms.count, label.failed_count, label.time_ms.p50, label.time_ms.p99,
      label.time_ms.max, label.floor_ratio.p50, label.floor_ratio.p99, label.floor_ratio.p999,
      label.excess_ms.p95, format_p99(label.rtt_ratio), format_p99(label.lossless_rtt_ratio),
      format_p99(label.lossy_rtt_ratio));
  if (label.refused_count > 0) {
    text += fmt::format(
        "  refused {}, the slowest at R + {:.1f} ms; p99 T/floor of the others {}\n",
        label.refused_count, label.refusal_excess_ms.max, format_p99(label.accepted_floor_ratio));
  }
  if (const Percentiles& ratio = label.stall_free_floor_ratio; ratio.count < label.time_ms.count) {
    text += fmt::format("  {} met no stall of the test bed; their p99 T/floor {}\n", ratio.count,
                        format_p99(ratio));
  }
  if (label.time_ms.count >= kMinBandedCount) {
    text += "  p99 T/floor:";
    for (const GroupMetrics& band : label.bands) {
      text += fmt::format(" {}: {:.2f};", band.name, band.floor_ratio.p99);
    }
    text += fmt::format(" worst client {}: {:.2f}\n", label.worst_client.name,
                        label.worst_client.floor_ratio.p99);
  }
  return text;
}

std::string FormatBulk(const BulkMetrics& bulk) {
  std::string text = fmt::format(
      "bulk: {} streams, {} failed, {:.1f} of {:.1f} Mbit/s, lowest share {:.2f} ({}), "
      "Jain {:.3f}, longest stall {:.0f} ms",
      bulk.stream_count, bulk.failed_count, bulk.goodput_mbit, bulk.fair_mbit, bulk.lowest_share,
      bulk.lowest_share_stream, bulk.jain_index, bulk.longest_stall_ms);
  if (bulk.cross_traffic_mbit > 0) {
    text += fmt::format(", cross traffic {:.1f} Mbit/s", bulk.cross_traffic_mbit);
  }
  return text + "\n";
}

std::string FormatRelease(const ReleaseMetrics& release) {
  std::string text;
  for (const FetchMetrics& fetch : release.fetches) {
    text += fmt::format(
        "release {}: {} nodes, {} failed, median {:.1f} s, p95 {:.1f} s, last {:.1f} s, "
        "bound {:.1f} s, last/bound {:.2f}\n",
        fetch.label, fetch.time_s.count, fetch.failed_count, fetch.time_s.p50, fetch.time_s.p95,
        fetch.time_s.max, fetch.bound_s, fetch.bound_ratio);
  }
  return text + fmt::format("origin sent {:.1f} copies\n", release.origin_copy_count);
}

}  // namespace

std::string FormatSummaryLine(const Metrics& metrics) {
  size_t failed_count = metrics.bulk.failed_count + metrics.idle_failed_count;
  for (const LabelMetrics& label : metrics.labels) {
    failed_count += label.failed_count;
  }
  const std::vector<FetchMetrics>& fetches = metrics.release.fetches;
  for (const FetchMetrics& fetch : fetches) {
    failed_count += fetch.failed_count;
  }
  return fmt::format(
      "headline {:.3f} goodput_ratio {:.3f} lowest_share {:.2f} slowest_ms {:.0f} failed {} "
      "corrupt {}{}",
      metrics.p99_latency_ratio, metrics.bulk.goodput_ratio, metrics.bulk.lowest_share,
      metrics.slowest_request_ms, failed_count, metrics.corrupt_count,
      fetches.empty() ? "" : fmt::format(" last_over_bound {:.3f}", fetches[0].bound_ratio));
}

std::string FormatTextReport(const Metrics& metrics) {
  std::string text = fmt::format("scenario {} seed {}\n", metrics.scenario, metrics.seed);
  if (!metrics.labels.empty()) {
    text +=
        "                            -------- T in ms ------ ----- T/floor ------  T-floor ------ "
        "p99 T/R -------\n"
        "label          count failed     p50     p99     max    p50    p99  p99.9   p95 ms    all "
        "lossless  lossy\n";
  }
  for (const LabelMetrics& label : metrics.labels) {
    text += FormatLabel(label);
  }
  if (metrics.bulk.stream_count > 0) {
    text += FormatBulk(metrics.bulk);
  }
  if (!metrics.release.fetches.empty()) {
    text += FormatRelease(metrics.release);
  }
  for (const RelayMetrics& relay : metrics.relays) {
    text += fmt::format("relay {}: {:.1f} Mbit/s, variation {:.3f}\n", relay.name, relay.mean_mbit,
                        relay.variation);
  }
  if (metrics.no_route_count > 0) {
    text +=
        fmt::format("left out for lack of a live endpoint or route: {}\n", metrics.no_route_count);
  }
  return text + FormatSummaryLine(metrics) + "\n";
}

}  // namespace vantage::testbed
