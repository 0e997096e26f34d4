#pragma once

#include <filesystem>
#include <functional>

#include "base/error.h"
#include "membership/identity.h"

// The identity file of a node's state directory. docs/internals/security.md has the format.

namespace vantage {

// Loads and validates the identity. The caller checks expiry with Certificate::CheckExpiry().
Result<Identity> LoadIdentity(const std::filesystem::path& state_directory);

// Removes other users' permissions from the identity file, which a copy may have added. Leaves a
// file that the directory's owner does not own, because that user needs those permissions.
Result<> RestrictIdentityAccess(const std::filesystem::path& state_directory);

// Fails if the directory holds an identity, valid or not.
Result<> CheckIdentityAbsent(const std::filesystem::path& state_directory);

// Creates the directory if necessary. Fails if it already holds an identity.
Result<> SaveNewIdentity(const std::filesystem::path& state_directory, const Identity& identity);

// Undoes SaveNewIdentity(), for an identity that must not run.
void DiscardNewIdentity(const std::filesystem::path& state_directory);

// Atomically replaces the stored identity by one with the same signing key, as after a renewal.
Result<> UpdateIdentity(const std::filesystem::path& state_directory, const Identity& identity);

// From format 2 on, an office's other state files exist from the start, so their absence means
// that they were lost. If the identity file has format 1, runs `create_state` and then raises it.
Result<> UpgradeIdentityFormat(const std::filesystem::path& state_directory,
                               const std::function<Result<>()>& create_state);

// Returns the key that `vantage join` asks an office to certify. It is on disk before a token is
// spent on it, and stays until SaveNewIdentity(), so a repeated attempt gets the same certificate.
Result<SigningKey> AcquireJoinKey(const std::filesystem::path& state_directory,
                                  RandomSource& random);

}  // namespace vantage
