#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/random.h"
#include "base/units.h"
#include "membership/identity.h"

namespace vantage {

// An in-memory CA for tests and simulations. Its certificates are valid at any wall time before
// the year 2200.
class TestAuthority {
 public:
  explicit TestAuthority(uint64_t seed = 1)
      : random_(seed), root_{.key = SigningKey::Generate(random_)} {}

  const Issuer& GetRoot() const { return root_; }
  const VerifyingKey& GetCaKey() const { return root_.key.GetVerifyingKey(); }

  Identity CreateIdentity(std::string name, Role role = Role::kHome,
                          std::vector<std::string> groups = {}) {
    return GenerateIdentity(root_, GetCaKey(),
                            {.name = std::move(name),
                             .role = role,
                             .groups = std::move(groups),
                             .expires_at = kExpiry},
                            random_)
        .value();
  }

  Issuer CreateIntermediate(std::string_view name, Extensions extensions = {}) {
    const SigningKey key = SigningKey::Generate(random_);
    return {key, IssueIntermediate(
                     root_.key,
                     {std::string(name), key.GetVerifyingKey(), {}, kExpiry, std::move(extensions)})
                     .value()};
  }

 private:
  static constexpr WallTime kExpiry = std::chrono::sys_days(std::chrono::year(2200) / 1 / 1);

  SeededRandom random_;
  Issuer root_;
};

}  // namespace vantage
