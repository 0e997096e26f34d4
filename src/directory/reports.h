#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "membership/name.h"

namespace vantage {

struct MemberReport {
  std::string name;
  Role role = Role::kHome;
  std::string software_version;
  WallTime certificate_expiry;
  // Time since this node or an office that answered last heard from the member.
  std::optional<Duration> last_contact_age;
};

struct MemberList {
  // Sorted by name.
  std::vector<MemberReport> members;
  // False if no office answered, so that `members` has only the records that this home holds.
  bool is_complete = false;
};

// Office names, sorted. An office is in `stored` once the revocation is on its disk.
struct RevocationReport {
  std::vector<std::string> stored;
  std::vector<std::string> not_stored;
};

}  // namespace vantage
