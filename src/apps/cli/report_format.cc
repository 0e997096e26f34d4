#include "cli/report_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/serialize.hpp>

namespace vantage {

std::shared_ptr<const bool> AddJsonFlag(Command& command) {
  auto is_json = std::make_shared<bool>(false);
  command.AddFlag("--json", *is_json, "Print the report as JSON");
  return is_json;
}

void AddNodeOption(Command& command, std::string& node) {
  command.AddOption("--node", node, "Inspect that member instead; on a signing office");
}

void PrintJson(const boost::json::object& report) {
  fmt::print("{}\n", boost::json::serialize(report));
}

std::string_view GetText(const boost::json::value& object, std::string_view key) {
  return object.at(key).as_string();
}

double GetNumber(const boost::json::value& object, std::string_view key) {
  return object.at(key).to_number<double>();
}

std::string JoinTexts(const boost::json::value& array, std::string_view separator) {
  std::vector<std::string_view> texts;
  for (const boost::json::value& element : array.as_array()) {
    texts.emplace_back(element.as_string());
  }
  return fmt::format("{}", fmt::join(texts, separator));
}

std::string FormatRelays(const boost::json::value& relays) {
  return relays.as_array().empty() ? "direct" : "via " + JoinTexts(relays);
}

std::string FormatCpu(const boost::json::value& cpu) {
  std::string text = fmt::format("events wait {:.1f} ms", GetNumber(cpu, "wait_ms"));
  if (!cpu.at("bulk_limit_mbit").is_null()) {
    text += fmt::format(", so bulk is limited to {:.1f} Mbit/s", GetNumber(cpu, "bulk_limit_mbit"));
  } else if (cpu.at("batching").as_bool()) {
    text += ", so bulk moves in larger batches";
  }
  return text;
}

std::string FormatByteCount(double byte_count) {
  constexpr std::array kUnits = {"B", "KB", "MB", "GB", "TB"};
  size_t index = 0;
  for (; byte_count >= 1000 && index + 1 < kUnits.size(); ++index) {
    byte_count /= 1000;
  }
  return fmt::format("{:.{}f} {}", byte_count, index == 0 ? 0 : 1, kUnits[index]);
}

void PrintTable(const std::vector<std::vector<std::string>>& rows) {
  if (rows.size() < 2) {
    return;
  }
  std::vector<size_t> widths(rows.front().size());
  for (const std::vector<std::string>& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  fmt::print("\n");
  for (const std::vector<std::string>& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index) {
      line += fmt::format("{:{}}  ", row[index], widths[index]);
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

Result<> PrintStorageReport(std::string_view action, const boost::json::object& report,
                            bool is_json) {
  const std::string stored = JoinTexts(report.at("stored"));
  const std::string not_stored = JoinTexts(report.at("not_stored"));
  if (is_json) {
    PrintJson(report);
  } else if (!stored.empty()) {
    fmt::print("{}. Stored by: {}\n", action, stored);
  }
  if (stored.empty() || !not_stored.empty()) {
    return MakeError(ErrorCode::kUnreachable,
                     "offices that have not stored it yet: {}; they get it when they next contact "
                     "a node that has it",
                     not_stored.empty() ? "all" : not_stored);
  }
  return {};
}

}  // namespace vantage
