#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/random.h"
#include "base/units.h"
#include "membership/certificate.h"
#include "membership/identity.h"
#include "membership/revocation.h"

// The CA directory: the root key, and the certificates and revocations that it signed.
// docs/internals/security.md has the layout.

namespace vantage {

inline constexpr std::chrono::days kIntermediateLifetime{3650};

// Creates the directory and the root key, and returns the public key. Never replaces a root key.
Result<VerifyingKey> InitCa(const std::filesystem::path& ca_directory, RandomSource& random);

Result<Issuer> LoadRootIssuer(const std::filesystem::path& ca_directory);

// `name` is normalized.
bool IsIssuedOffice(const std::filesystem::path& ca_directory, const std::string& name);
// True if the CA has signed a retirement of the latest certificate of `name`.
bool IsRetiredOffice(const std::filesystem::path& ca_directory, const std::string& name);

// The latest certificate and revocation that the root signed for each name.
struct CaContents {
  std::vector<Certificate> certificates;
  std::vector<Revocation> revocations;

  bool HasValidOffice(WallTime now) const;
};

struct IssueOptions {
  std::string name;
  Role role = Role::kHome;
  std::vector<std::string> groups;
  std::chrono::seconds lifetime = kDefaultCertificateLifetime;
  bool is_renewable = true;
  // Offices only: also issue an intermediate, with which the office enrols members and renews
  // certificates. Whoever controls that office can then obtain a certificate for any name.
  bool with_intermediate = false;
  // If set, runs before anything is stored, and its error prevents that. `revoked_until` is the
  // `issued_until` of the name's latest revocation in the CA directory.
  std::function<Result<>(const Certificate& certificate, WallTime revoked_until)> check_name;
};

// Issues a new identity into `state_directory`. Fails if that directory holds an identity, or if
// the name has an unrevoked certificate that is renewable or has not expired.
Result<Identity> IssueIdentity(const std::filesystem::path& ca_directory,
                               const IssueOptions& options,
                               const std::filesystem::path& state_directory, WallTime now,
                               RandomSource& random);

struct IssuedOffice {
  Identity identity;
  // The CA had no valid office before, and its directory is no copy, which could lack one.
  bool is_first = false;
  // As they were just before this office was issued.
  CaContents ca_contents;
  // Signed offline, so possibly never published. They are not in `ca_contents`.
  std::vector<Revocation> offline_revocations;
};

// As IssueIdentity(), and reads the CA directory under the same lock, so that exactly one of
// concurrent calls issues the first office. With `signs_if_first`, that one gets an intermediate,
// and so does one that is the first if the offline revocations were published.
Result<IssuedOffice> IssueOfficeIdentity(const std::filesystem::path& ca_directory,
                                         IssueOptions options, bool signs_if_first,
                                         const std::filesystem::path& state_directory, WallTime now,
                                         RandomSource& random);

// Gives the office whose identity is in `state_directory` an intermediate, replacing any other.
Result<> AddIntermediate(const std::filesystem::path& ca_directory,
                         const std::filesystem::path& state_directory, WallTime now,
                         RandomSource& random);

// True if a recorded revocation without `keeps_changes` covers the latest certificate of `name`.
bool HasEndedChanges(const std::filesystem::path& ca_directory, const std::string& name);
// True if the recorded revocation of `name` was only written to a file, which may be unpublished.
bool HasOfflineRevocation(const std::filesystem::path& ca_directory, const std::string& name);

// Signs `revocation`, with an `issued_until` that also covers every certificate that this directory
// issued for the name, and records it. The name need not be in the
// directory, because offices issue certificates too. The caller distributes the result, at once
// unless `is_offline`. An earlier revocation stays recorded if this one has `keeps_changes`.
Result<Revocation> CreateRevocation(const std::filesystem::path& ca_directory,
                                    Revocation revocation, bool is_offline = false);

// Returns `revocation` with `ends_adoptions_since` for the office's latest certificate: the one in
// this directory, or that of `issued_at` if the directory has none. Records nothing.
Result<Revocation> SignAdoptionEnding(const std::filesystem::path& ca_directory,
                                      Revocation revocation, WallTime issued_at = {});

// True if `path` is a CA directory's record of a revocation that it gave to a daemon.
bool IsDistributedRevocation(const std::filesystem::path& path);

struct RevocationFile {
  Revocation revocation;
  // A result of SignAdoptionEnding(), because only the publisher knows whether one is needed.
  std::optional<Revocation> adoption_ending;
};

Result<> WriteRevocationFile(const std::filesystem::path& path, const Revocation& revocation,
                             const std::optional<Revocation>& adoption_ending = std::nullopt);
// These verify no signature.
Result<RevocationFile> ReadRevocationAlternatives(const std::filesystem::path& path);
Result<Revocation> ReadRevocationFile(const std::filesystem::path& path);
Result<Certificate> ReadCertificateFile(const std::filesystem::path& path);

}  // namespace vantage
