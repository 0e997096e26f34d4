#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

// The resolver's names in the format of hosts(5).

namespace vantage {

// In the state directory.
inline constexpr std::string_view kHostsFileName = "hosts";

// IPv4 addresses in host byte order.
using HostEntries = std::map<std::string, uint32_t, std::less<>>;

std::string FormatIpv4(uint32_t address);
std::string FormatHostEntries(const HostEntries& entries);
// Accepts only what the resolver could have written, because root reads what the daemon's user
// controls. For the same reason, an error quotes nothing.
Result<HostEntries> ParseHostEntries(std::string_view text);

// Returns the successive contents that lead the system's hosts file from `text` to one with
// `entries` in place of all lines that have the marker. Other lines stay, and a name that one of
// them has is omitted. If each step is synced before the next, a power loss in any of them keeps
// the other lines, and leaves no entry that is damaged or lacks the marker.
std::vector<std::string> PlanHostsEdit(std::string_view text, HostEntries entries);

}  // namespace vantage
