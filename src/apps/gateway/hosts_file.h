#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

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
// Returns the text of a hosts file with `entries` in place of the lines of an earlier call. All
// other lines stay, and precede them.
std::string MergeHostEntries(std::string_view text, const HostEntries& entries);

}  // namespace vantage
