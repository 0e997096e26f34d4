#pragma once

#include <filesystem>

#include "base/error.h"
#include "membership/identity.h"

// The identity file of a node's state directory. docs/security.md has the format.

namespace vantage {

// Loads and validates the identity. The caller checks expiry with Certificate::CheckExpiry().
Result<Identity> LoadIdentity(const std::filesystem::path& state_directory);

// Fails if the directory holds an identity, valid or not.
Result<> CheckIdentityAbsent(const std::filesystem::path& state_directory);

// Creates the directory if necessary. Fails if it already holds an identity.
Result<> SaveNewIdentity(const std::filesystem::path& state_directory, const Identity& identity);

// Atomically replaces the stored identity by one with the same signing key, as after a renewal.
Result<> UpdateIdentity(const std::filesystem::path& state_directory, const Identity& identity);

}  // namespace vantage
