#pragma once

#include <boost/json/object.hpp>
#include <boost/json/value.hpp>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cli/command_line.h"

// Helpers for the commands that print a daemon's JSON response. The accessors throw if the response
// lacks the key.

namespace vantage {

// Returns the value of the command's --json flag.
std::shared_ptr<const bool> AddJsonFlag(Command& command);
// Adds the option --node, which selects another member.
void AddNodeOption(Command& command, std::string& node);
void PrintJson(const boost::json::object& report);

std::string_view GetText(const boost::json::value& object, std::string_view key);
// The view would dangle, also after an implicit conversion from boost::json::object.
std::string_view GetText(boost::json::value&& object, std::string_view key) = delete;
double GetNumber(const boost::json::value& object, std::string_view key);
// Joins an array of strings with `separator`.
std::string JoinTexts(const boost::json::value& array, std::string_view separator = ", ");
// Returns "direct", or "via" and the names in the array `relays`.
std::string FormatRelays(const boost::json::value& relays);
// Describes the `cpu` object of a status report.
std::string FormatCpu(const boost::json::value& cpu);
// Returns a size with a decimal prefix, such as "1.5 GB".
std::string FormatByteCount(double byte_count);

// Prints left-aligned columns after an empty line. Prints nothing if there is only the header row.
void PrintTable(const std::vector<std::vector<std::string>>& rows);

// Prints which offices have stored the result of `action`. Fails unless all of them have.
Result<> PrintStorageReport(std::string_view action, const boost::json::object& report,
                            bool is_json);

}  // namespace vantage
