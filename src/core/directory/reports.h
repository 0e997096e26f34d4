#pragma once

#include <optional>
#include <set>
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
  // False unless an office that has caught up contributed its list.
  bool is_complete = false;
};

// Office names, sorted. An office is in `stored` once the revocation is on its disk.
struct RevocationReport {
  std::vector<std::string> stored;
  std::vector<std::string> not_stored;
};

// A revocation or a change of a group reaches every connected member within this time.
inline constexpr Duration kMaxSpreadingTime = 10s;

// What the offices know about the certificates of one name.
struct NameReport {
  bool is_office = false;
  // An office with an intact log answered. Otherwise the following fields may be too low.
  bool has_answer = false;
  // The names of all offices, and of those that did not answer.
  std::set<std::string> offices;
  std::set<std::string> silent_offices;
  bool has_unrevoked_certificate = false;
  // Each unrevoked certificate is from the root, or renews one that is.
  bool is_issued_by_ca = true;
  WallTime latest_issued_at;
  // The homes that a revocation of this office would revoke too.
  size_t dependent_home_count = 0;
  // The additions to groups, and the policy, that it would end.
  size_t dependent_addition_count = 0;
  bool has_dependent_policy = false;
  // All changes of groups in the log.
  size_t group_change_count = 0;
  // See Directory::IsSpreadingChanges().
  bool is_spreading_changes = false;
  // The latest certificate of the name is retired.
  bool is_retired = false;
  // No office that did not answer can know a further such home.
  bool is_home_count_complete = false;
  // Another office that is not retired holds an intermediate.
  bool has_other_signer = false;
  // See NameResponse.
  uint64_t open_invitation_id = 0;
  bool is_voter = false;
};

}  // namespace vantage
