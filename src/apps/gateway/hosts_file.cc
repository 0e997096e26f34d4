#include "gateway/hosts_file.h"

#include <fmt/format.h>

#include <utility>

#include "base/native_socket.h"
#include "gateway/host_addresses.h"
#include "membership/host_table.h"

namespace vantage {
namespace {

constexpr std::string_view kLineSuffix = " # managed by vantage\n";

// Removes the first line from `text`, and returns it with its line feed.
std::string_view TakeLine(std::string_view& text) {
  const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
  text.remove_prefix(line.size());
  return line;
}

Result<std::pair<std::string, uint32_t>> ParseLine(std::string_view line) {
  if (line.ends_with(kLineSuffix)) {
    line.remove_suffix(kLineSuffix.size());
    const size_t separator = line.find(' ');
    const std::string name(line.substr(separator + 1));
    const auto normalize = name.ends_with(kDomainSuffix) ? NormalizeDomain : NormalizeHostname;
    in_addr address{};
    if (inet_pton(AF_INET, std::string(line.substr(0, separator)).c_str(), &address) == 1 &&
        IsHostAddress(ntohl(address.s_addr)) && normalize(name) == name) {
      return std::pair(name, ntohl(address.s_addr));
    }
  }
  return MakeError(
      ErrorCode::kIo,
      "a line of the node's hosts file is not a name with an address of 127.128.0.0/10");
}

}  // namespace

std::string FormatIpv4(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 0xff, (address >> 8) & 0xff,
                     address & 0xff);
}

std::string FormatHostEntries(const HostEntries& entries) {
  std::string text;
  for (const auto& [name, address] : entries) {
    text += fmt::format("{} {}{}", FormatIpv4(address), name, kLineSuffix);
  }
  return text;
}

Result<HostEntries> ParseHostEntries(std::string_view text) {
  HostEntries entries;
  while (!text.empty()) {
    const auto entry = ParseLine(TakeLine(text));
    if (!entry) {
      return tl::unexpected(entry.error());
    }
    entries.insert(*entry);
  }
  return entries;
}

std::string MergeHostEntries(std::string_view text, const HostEntries& entries) {
  std::string merged;
  while (!text.empty()) {
    const std::string_view line = TakeLine(text);
    // An editor may have removed the last line feed.
    merged += ParseLine(line) || ParseLine(fmt::format("{}\n", line)) ? "" : line;
  }
  if (!entries.empty() && !merged.empty() && !merged.ends_with('\n')) {
    merged += '\n';
  }
  return merged + FormatHostEntries(entries);
}

}  // namespace vantage
