#pragma once

#include <optional>
#include <vector>

#include "directory/directory.h"
#include "enrolment/adoption_timer.h"

namespace vantage {

// A join that takes the name of a stolen office's home revokes that home's other certificates,
// which are valid. That revocation ends with the office that signed it, so once that office is
// retired, this class signs it again. Performs no I/O.
class TakeoverAdopter {
 public:
  // `identity.issuer` is set. All references must outlive the adopter.
  TakeoverAdopter(Runtime& runtime, const Identity& identity, MemberStore& members,
                  Directory& directory);

 private:
  // Returns the unsigned revocation that one name's `certificates` lack, if any.
  std::optional<Revocation> FindMissingTakeover(const std::vector<Certificate>& certificates) const;
  void AdoptTakeovers();

  const Identity& identity_;
  const MemberStore& members_;
  Directory& directory_;
  // The consecutive checks that have found a missing revocation.
  size_t missing_check_count_ = 0;
  AdoptionTimer timer_;
};

}  // namespace vantage
