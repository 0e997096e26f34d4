#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/node_id.h"

namespace vantage {

inline constexpr size_t kMaxNameSize = 63;
// Leaves room for ":65535".
inline constexpr size_t kMaxNameSizeWithPort = kMaxNameSize - 6;
// May follow the name of a node.
inline constexpr std::string_view kDomainSuffix = ".vantage";

// In place of a node's name, stands for the best office that offers the service.
inline constexpr std::string_view kAnycastName = "any";

// True for a lower-case DNS label: 1 to 63 letters, digits and interior hyphens.
bool IsNormalizedName(std::string_view name);
// Validates a node, group or service name and returns it in lower case.
Result<std::string> NormalizeName(std::string_view name);
// Like NormalizeName(), but fails for kAnycastName.
Result<std::string> NormalizeNewMemberName(std::string_view name);
// Like NormalizeName(), but also accepts "NODE.vantage".
Result<std::string> ParseNodeName(std::string_view text);

// Ignores case. Never returns NodeId{0}.
NodeId GetNodeId(std::string_view name);

// Returns 0 unless `text` is a number from 1 to 65535.
uint16_t ParsePort(std::string_view text);

// The name in a stream's open: "SERVICE" or "SERVICE:PORT".
struct ServiceRequest {
  std::string_view service;
  // Zero if absent.
  uint16_t port = 0;

  // Takes all of any other text for the service.
  static ServiceRequest Parse(std::string_view text);
};

// All names are normalized.
struct ServiceAddress {
  // In the form of a ServiceRequest.
  std::string service;
  std::string node;
  // The claimed host name that `service` selects, if any.
  std::string hostname;

  // Parses "SERVICE.NODE" or "SERVICE.NODE.vantage", with an optional ":PORT".
  static Result<ServiceAddress> Parse(std::string_view text);
  // Does nothing for port 0, or for a name that is too long for a service with ports.
  void SetPort(uint16_t port);
  // Returns "SERVICE.NODE" or "HOSTNAME:PORT".
  std::string ToString() const;

  auto operator<=>(const ServiceAddress&) const = default;
};

enum class Role : uint8_t { kHome = 0, kOffice = 1 };

// Returns "home" or "office".
std::string_view GetRoleName(Role role);
Result<Role> ParseRole(std::string_view text);

}  // namespace vantage
