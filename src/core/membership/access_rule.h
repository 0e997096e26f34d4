#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "membership/certificate.h"

namespace vantage {

struct AccessRule {
  enum class Kind : uint8_t { kAnyMember, kGroup, kNode };

  Kind kind = Kind::kNode;
  // Normalized. Empty for kAnyMember.
  std::string name;

  // Parses "*", "group:GROUP" or "node:NODE".
  static Result<AccessRule> Parse(std::string_view text);
  std::string ToString() const;

  bool operator==(const AccessRule&) const = default;
};

// An empty list denies every member.
using AccessList = std::vector<AccessRule>;

Result<AccessList> ParseAccessList(std::span<const std::string> texts);
bool IsAllowed(const AccessList& rules, const CertificateClaims& member);

}  // namespace vantage
