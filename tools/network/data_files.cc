#include "network/data_files.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <iterator>
#include <sstream>

namespace vantage::testbed {
namespace {

using Rows = std::vector<std::vector<double>>;

Result<Rows> ReadNumericRows(const std::filesystem::path& file, size_t header_line_count) {
  auto text = ReadTextFile(file);
  if (!text) {
    return tl::unexpected(text.error());
  }
  std::ranges::replace(*text, ',', ' ');
  std::istringstream lines(*text);
  Rows rows;
  size_t line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    if (++line_number <= header_line_count) {
      continue;
    }
    std::istringstream fields(line);
    rows.emplace_back(std::istream_iterator<double>(fields), std::istream_iterator<double>());
    if (!fields.eof() ||
        std::ranges::any_of(rows.back(), [](double value) { return value < 0 || value > 1e9; })) {
      return MakeError(ErrorCode::kInvalidArgument, "{}:{}: expected numbers in [0, 1e9]",
                       file.string(), line_number);
    }
  }
  return rows;
}

}  // namespace

Result<std::string> ReadTextFile(const std::filesystem::path& file) {
  const std::ifstream stream(file);
  if (!stream || std::filesystem::is_directory(file)) {
    return MakeError(ErrorCode::kIo, "cannot read {}", file.string());
  }
  std::ostringstream text;
  text << stream.rdbuf();
  return std::move(text).str();
}

Result<std::vector<RateChange>> LoadCapacityTrace(const std::filesystem::path& file, Duration begin,
                                                  Duration end) {
  const auto rows = ReadNumericRows(file, 1);
  if (!rows) {
    return tl::unexpected(rows.error());
  }
  std::vector<RateChange> cycle;
  for (const auto& row : *rows) {
    if (row.size() != 2 ||
        (!cycle.empty() && FromMilliseconds(row[0]) < cycle.back().time + 500us)) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "{}:{}: expected time_ms,rate_kbit with a time at least 1 ms after the previous",
          file.string(), cycle.size() + 2);
    }
    cycle.push_back({.time = FromMilliseconds(row[0]), .rate = Bandwidth::FromMbps(row[1] / 1000)});
  }
  if (cycle.size() < 2) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: a trace needs at least 2 rows",
                     file.string());
  }
  // The last bin is as wide as the one before it.
  const Duration period = (2 * cycle.back().time) - cycle[cycle.size() - 2].time;
  std::vector<RateChange> trace;
  for (Duration offset = period * ((begin / period) - 1); offset < end; offset += period) {
    for (const RateChange& change : cycle) {
      if (const Duration time = offset + change.time; time >= begin && time < end) {
        trace.push_back({.time = time, .rate = change.rate});
      }
    }
  }
  return trace;
}

Result<Rows> LoadRttMatrix(const std::filesystem::path& file) {
  auto rows = ReadNumericRows(file, 0);
  if (rows &&
      std::ranges::any_of(*rows, [&](const auto& row) { return row.size() != rows->size(); })) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: expected {} values in every row",
                     file.string(), rows->size());
  }
  return rows;
}

}  // namespace vantage::testbed
