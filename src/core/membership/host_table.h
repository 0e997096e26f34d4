#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "membership/name.h"

// The real host names and the ports under which an office offers its services.

namespace vantage {

inline constexpr size_t kMaxHostClaimCount = 4096;
inline constexpr size_t kMaxServicePortCount = 1024;

enum class Protocol : uint8_t { kTcp, kUdp };

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;

  bool Contains(uint16_t port) const { return first <= port && port <= last; }
  size_t GetSize() const { return size_t{1} + last - first; }

  auto operator<=>(const PortRange&) const = default;
};

// Parses a list such as "80,443,27000-27009" into sorted, disjoint ranges.
Result<std::vector<PortRange>> ParsePortRanges(std::string_view text);
std::string FormatPortRanges(const std::vector<PortRange>& ranges);

// Validates DNS labels that are joined by dots, and returns them in lower case without a final dot.
Result<std::string> NormalizeDomain(std::string_view text);
// As above, for a name that an office may claim: it has two labels or more, is no IP address, and
// is outside .vantage and .localhost.
Result<std::string> NormalizeHostname(std::string_view text);
// True if the normalized `name` is `domain` or a name below it.
bool IsInDomain(std::string_view name, std::string_view domain);

struct HostClaim {
  // Normalized. If empty, the claim only publishes the ports of SERVICE.OFFICE.vantage.
  std::string hostname;
  Protocol protocol = Protocol::kTcp;
  PortRange ports;
  std::string service;

  auto operator<=>(const HostClaim&) const = default;
};

using HostTable = std::vector<HostClaim>;
using HostPorts = std::set<std::pair<Protocol, PortRange>>;
// The claims of several offices, by name.
using HostMap = std::map<std::string, HostPorts, std::less<>>;
using HostTableDigest = std::array<uint8_t, 16>;

Bytes EncodeHostTable(const HostTable& table);
Result<HostTable> DecodeHostTable(ByteView encoded);
HostTableDigest ComputeHostTableDigest(ByteView encoded);

// A stream names this in place of a service, and the office that accepts it chooses the service. So
// an outdated table at the opener cannot lead to the server of another host name.
std::string GetHostSelector(std::string_view hostname, Protocol protocol);
inline bool IsHostSelector(std::string_view name) { return name.starts_with('@'); }
// `hostname` is a claimed name, or of the form SERVICE.NODE.vantage.
ServiceAddress GetHostAddress(const std::string& hostname, Protocol protocol, uint16_t port);

}  // namespace vantage
