#include "identity/ca_directory.h"

#include <algorithm>
#include <cstdio>
#include <memory>
#include <optional>
#include <utility>

#include "identity/state_directory.h"
#include "identity/tagged_file.h"
#include "io/copy_detection.h"

namespace vantage {
namespace {

constexpr std::string_view kRootKeyType = "root-key";
constexpr std::string_view kCertificateType = "certificate";
constexpr std::string_view kRevocationType = "revocation";

// Of a revocation's file that has an adoption ending too.
constexpr int kAlternativesVersion = 2;

std::filesystem::path GetRootKeyPath(const std::filesystem::path& ca_directory) {
  return ca_directory / "root.key";
}

// An empty traced file that is rewritten for each office, so that it exposes older backups.
std::filesystem::path GetOriginPath(const std::filesystem::path& ca_directory) {
  return ca_directory / "origin";
}

// Releases until 0.2.0 wrote no such file.
bool IsCaCopy(const std::filesystem::path& ca_directory) {
  constexpr size_t kMaxOriginSize = 64;
  const Result<TracedFile> file = ReadTracedFile(GetOriginPath(ca_directory), kMaxOriginSize);
  return file ? file->origin != FileOrigin::kOriginal
              : HasPreservedModificationTime(GetRootKeyPath(ca_directory));
}

std::filesystem::path GetOfflineMarkerPath(const std::filesystem::path& ca_directory,
                                           const std::string& name) {
  return ca_directory / "offline" / name;
}

// For a revocation that a later one of its name has replaced.
std::string GetEarlierFileName(const Revocation& revocation) {
  return fmt::format("{}.{}", revocation.name, revocation.issued_until.time_since_epoch().count());
}

// The CA directory does not learn of renewals.
bool MayBeUnexpired(const Certificate& certificate, WallTime now) {
  return certificate.is_renewable || certificate.CheckExpiry(now);
}

// The stored state of one name. Holds an exclusive lock on the CA directory while it exists.
class CaEntry {
 public:
  static Result<CaEntry> Open(const std::filesystem::path& ca_directory, std::string_view name) {
    Result<Issuer> root = LoadRootIssuer(ca_directory);
    if (!root) {
      return tl::unexpected(root.error());
    }
    Result<std::string> normalized = NormalizeName(name);
    if (!normalized) {
      return tl::unexpected(normalized.error());
    }
    CaEntry entry(ca_directory, std::move(*root), std::move(*normalized));
    if (!entry.lock_) {
      return MakeError(ErrorCode::kIo, "cannot lock the CA directory {}", ca_directory.string());
    }
    return entry.LoadCertificate().and_then([&] { return entry.LoadRevocation(); }).map([&] {
      return std::move(entry);
    });
  }

  const Issuer& GetRoot() const { return root_; }
  const VerifyingKey& GetCaKey() const { return root_.key.GetVerifyingKey(); }

  WallTime GetRevokedUntil() const { return revoked_until_; }
  bool IsRevoked(const Certificate& certificate) const {
    return certificate.issued_at <= revoked_until_;
  }
  bool IsRetired(const Certificate& certificate) const {
    const Result<Revocation> retirement = ReadRevocationFile(GetDistributedRetirementPath());
    return retirement && certificate.issued_at <= retirement->issued_until;
  }
  Result<> CheckNameAvailable(WallTime now) const {
    if (certificate_ && !IsRevoked(*certificate_) && MayBeUnexpired(*certificate_, now)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the name {} already has a certificate, valid until {}{}; revoke it first",
                       name_, FormatWallTime(certificate_->expires_at),
                       certificate_->is_renewable ? " and renewable" : "");
    }
    return {};
  }
  // Follows the name's last certificate and revocation, whatever the clock says.
  WallTime GetNextIssueTime(WallTime now) const { return std::max(now, GetLastEventTime() + 1s); }
  WallTime GetLastEventTime() const {
    return std::max(
        {certificate_ ? certificate_->issued_at : WallTime::min(), revoked_until_, retired_until_});
  }

  // Records the certificate first: after a crash the name is then reserved, never issued twice.
  Result<> SaveIdentity(const Identity& identity, const std::filesystem::path& state_directory) {
    return SaveCertificate(identity.certificate).and_then([&] {
      Result<> saved = SaveNewIdentity(state_directory, identity);
      if (!saved) {
        RestoreCertificate();
      }
      return saved;
    });
  }
  // An offline revocation may never be published, so a marker keeps new offices from distributing
  // it. Revoking an office a second time leaves its marker as it is.
  Result<> SaveRevocation(const Revocation& revocation, bool is_offline) {
    if (revocation.is_retirement) {
      return WriteRevocationFile(directory_ / "retired" / name_, revocation).and_then([&] {
        return is_offline ? Result<>()
                          : WriteRevocationFile(GetDistributedRetirementPath(), revocation);
      });
    }
    const std::filesystem::path marker = GetOfflineMarkerPath(directory_, name_);
    Result<> marked;
    if (!is_offline) {
      // The earlier one may end the changes of an earlier office of this name, or adoptions.
      if (const Result<Revocation> earlier = ReadRevocationFile(GetRevocationPath());
          earlier && !earlier->keeps_changes &&
          (revocation.keeps_changes ||
           (earlier->ends_adoptions_since &&
            earlier->ends_adoptions_since != revocation.ends_adoptions_since))) {
        marked = KeepEarlierRevocation();
      }
      if (std::error_code ignored; marked) {
        std::filesystem::remove(marker, ignored);
      }
    } else if (!certificate_ || certificate_->role != Role::kOffice || !IsRevoked(*certificate_)) {
      marked = KeepEarlierRevocation().and_then(
          [&] { return WriteDurableFile(marker, {}, ExistingFile::kReplace); });
    } else {
      marked = KeepEarlierRevocation();
    }
    return marked.and_then([&] { return WriteRevocationFile(GetRevocationPath(), revocation); });
  }

 private:
  CaEntry(const std::filesystem::path& ca_directory, Issuer root, std::string name)
      : directory_(ca_directory),
        root_(std::move(root)),
        name_(std::move(name)),
        lock_(LockDirectory(ca_directory)) {}

  std::filesystem::path GetCertificatePath() const { return directory_ / "issued" / name_; }
  std::filesystem::path GetDistributedRetirementPath() const {
    return directory_ / "retired" / (name_ + ".distributed");
  }
  std::filesystem::path GetRevocationPath() const { return directory_ / "revoked" / name_; }

  // The repair of an office leaves out an unpublished file, and then needs the one that it
  // replaced.
  Result<> KeepEarlierRevocation() const {
    const std::filesystem::path path = GetRevocationPath();
    if (IsMissingPath(path)) {
      return {};
    }
    return ReadRevocationFile(path).and_then([&](const Revocation& earlier) {
      const std::string name = GetEarlierFileName(earlier);
      if (IsExistingPath(path.parent_path() / name)) {
        return Result<>();
      }
      return (IsMissingPath(GetOfflineMarkerPath(directory_, name_))
                  ? Result<>()
                  : WriteDurableFile(GetOfflineMarkerPath(directory_, name), {},
                                     ExistingFile::kReplace))
          .and_then([&] { return WriteRevocationFile(path.parent_path() / name, earlier); });
    });
  }
  Result<> LoadCertificate() {
    if (IsMissingPath(GetCertificatePath())) {
      return {};
    }
    return ReadCertificateFile(GetCertificatePath()).map([this](Certificate certificate) {
      certificate_ = std::move(certificate);
    });
  }
  Result<> LoadRevocation() {
    return LoadIssuedUntil(GetRevocationPath(), revoked_until_).and_then([this] {
      return LoadIssuedUntil(directory_ / "retired" / name_, retired_until_);
    });
  }
  Result<> LoadIssuedUntil(const std::filesystem::path& path, WallTime& issued_until) const {
    if (IsMissingPath(path)) {
      return {};
    }
    VerificationCache cache;
    return ReadTaggedFile(path, kRevocationType)
        .and_then([&](const Bytes& body) { return Revocation::Verify(body, GetCaKey(), cache); })
        .map([&](const Revocation& revocation) { issued_until = revocation.issued_until; });
  }
  Result<> SaveCertificate(const Certificate& certificate) {
    return WriteTaggedFile(GetCertificatePath(), kCertificateType, {certificate.Encode()},
                           ExistingFile::kReplace);
  }
  // A failure here only leaves the name reserved.
  void RestoreCertificate() {
    if (certificate_) {
      SaveCertificate(*certificate_);
    } else {
      std::error_code ignored;
      std::filesystem::remove(GetCertificatePath(), ignored);
    }
  }

  std::filesystem::path directory_;
  Issuer root_;
  std::string name_;
  Result<Descriptor> lock_;
  std::optional<Certificate> certificate_;
  WallTime revoked_until_ = WallTime::min();
  WallTime retired_until_ = WallTime::min();
};

// The intermediate has the certificate's `issued_at`, so that one revocation covers both.
Result<> AttachIntermediate(const Issuer& root, WallTime now, RandomSource& random,
                            Identity& identity) {
  const Certificate& certificate = identity.certificate;
  if (certificate.role != Role::kOffice) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "only an office can hold an intermediate: name={}, role={}", certificate.name,
                     GetRoleName(certificate.role));
  }
  const SigningKey key = SigningKey::Generate(random);
  const WallTime expires_at =
      certificate.is_renewable ? now + kIntermediateLifetime : certificate.expires_at;
  return IssueIntermediate(
             root.key, {certificate.name, key.GetVerifyingKey(), certificate.issued_at, expires_at})
      .map([&](IntermediateCertificate intermediate) {
        identity.issuer = {.key = key, .intermediate = std::move(intermediate)};
      });
}

// By default, reads the latest entry of each name and no temporary file.
template <typename T>
Result<> ReadEntries(
    const std::filesystem::path& directory, std::string_view type, std::vector<T>& entries,
    const std::function<bool(const std::string&)>& is_selected = IsNormalizedName) {
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(directory, error)) {
    if (!is_selected(file.path().filename().string())) {
      continue;
    }
    Result<T> entry = ReadTaggedFile(file.path(), type).and_then(T::Decode);
    if (!entry) {
      return tl::unexpected(entry.error());
    }
    entries.push_back(std::move(*entry));
  }
  if (error && !IsMissingPath(directory)) {
    return MakeError(ErrorCode::kIo, "cannot read {}: {}", directory.string(), error.message());
  }
  return {};
}

// The caller holds the lock of a CaEntry.
Result<CaContents> LoadCaContents(const std::filesystem::path& ca_directory) {
  CaContents contents;
  return ReadEntries(ca_directory / "issued", kCertificateType, contents.certificates)
      .and_then([&] {
        return ReadEntries(ca_directory / "revoked", kRevocationType, contents.revocations);
      })
      .map([&] { return std::move(contents); });
}

// Adds the distributed revocations that an offline one has replaced.
Result<> ReadEarlierRevocations(const std::filesystem::path& ca_directory,
                                std::vector<Revocation>& revocations) {
  return ReadEntries(ca_directory / "revoked", kRevocationType, revocations,
                     [&](const std::string& name) {
                       const size_t index = name.find_last_not_of("0123456789");
                       return index != std::string::npos && name[index] == '.' &&
                              IsNormalizedName(name.substr(0, index)) &&
                              IsMissingPath(GetOfflineMarkerPath(ca_directory, name));
                     });
}

// Releases until 0.2.0 wrote neither an origin file nor the marker of an offline revocation, so any
// of their revocations may be unpublished.
Result<> MarkRevocationsOfEarlierRelease(const std::filesystem::path& ca_directory,
                                         const CaContents& contents) {
  Result<> result;
  if (IsMissingPath(GetOriginPath(ca_directory))) {
    for (const Revocation& revocation : contents.revocations) {
      result = result.and_then([&] {
        return WriteDurableFile(GetOfflineMarkerPath(ca_directory, revocation.name), {},
                                ExistingFile::kReplace);
      });
    }
  }
  return result;
}

Result<Identity> IssueEntry(CaEntry& entry, const IssueOptions& options,
                            const std::filesystem::path& state_directory, WallTime now,
                            RandomSource& random) {
  Result<Identity> identity = GenerateIdentity(entry.GetRoot(), entry.GetCaKey(),
                                               {.name = options.name,
                                                .role = options.role,
                                                .groups = options.groups,
                                                .issued_at = entry.GetNextIssueTime(now),
                                                .expires_at = now + options.lifetime,
                                                .is_renewable = options.is_renewable},
                                               random);
  if (!identity) {
    return identity;
  }
  return entry.CheckNameAvailable(now)
      .and_then([&] { return CheckIdentityAbsent(state_directory); })
      .and_then([&] {
        return options.check_name
                   ? options.check_name(identity->certificate, entry.GetRevokedUntil())
                   : Result<>();
      })
      .and_then([&] {
        return options.with_intermediate
                   ? AttachIntermediate(entry.GetRoot(), now, random, *identity)
                   : Result<>();
      })
      .and_then([&] { return entry.SaveIdentity(*identity, state_directory); })
      .and_then([&] { return identity; });
}

}  // namespace

Result<VerifyingKey> InitCa(const std::filesystem::path& ca_directory, RandomSource& random) {
  if (IsExistingPath(GetRootKeyPath(ca_directory))) {
    return MakeError(ErrorCode::kInvalidArgument, "{} already holds a CA", ca_directory.string());
  }
  const SigningKey key = SigningKey::Generate(random);
  return WriteTaggedFile(GetRootKeyPath(ca_directory), kRootKeyType, {CopyBytes(key.GetSeed())},
                         ExistingFile::kRefuse)
      .and_then([&] { return WriteTracedFile(GetOriginPath(ca_directory), {}); })
      .map([&] { return key.GetVerifyingKey(); });
}

Result<Issuer> LoadRootIssuer(const std::filesystem::path& ca_directory) {
  const Result<SigningKey> key = ReadKeyFile(GetRootKeyPath(ca_directory), kRootKeyType);
  if (!key) {
    return MakeError(key.error().code, "no usable CA in {}: {} (`vantage ca init` creates one)",
                     ca_directory.string(), key.error().message);
  }
  return Issuer{.key = *key};
}

bool IsIssuedOffice(const std::filesystem::path& ca_directory, const std::string& name) {
  const Result<Certificate> certificate = ReadCertificateFile(ca_directory / "issued" / name);
  return certificate && certificate->role == Role::kOffice;
}

bool IsRetiredOffice(const std::filesystem::path& ca_directory, const std::string& name) {
  const Result<Certificate> certificate = ReadCertificateFile(ca_directory / "issued" / name);
  const Result<Revocation> retirement = ReadRevocationFile(ca_directory / "retired" / name);
  return certificate && retirement && certificate->issued_at <= retirement->issued_until;
}

bool HasEndedChanges(const std::filesystem::path& ca_directory, const std::string& name) {
  const Result<Certificate> certificate = ReadCertificateFile(ca_directory / "issued" / name);
  const Result<Revocation> revocation = ReadRevocationFile(ca_directory / "revoked" / name);
  return certificate && revocation && !revocation->keeps_changes &&
         certificate->issued_at <= revocation->issued_until;
}

bool HasOfflineRevocation(const std::filesystem::path& ca_directory, const std::string& name) {
  return IsExistingPath(GetOfflineMarkerPath(ca_directory, name));
}

bool CaContents::HasValidOffice(WallTime now) const {
  RevocationSet revoked;
  for (const Revocation& revocation : revocations) {
    std::ignore = revoked.Insert(revocation);
  }
  return std::ranges::any_of(certificates, [&](const Certificate& certificate) {
    return certificate.role == Role::kOffice && MayBeUnexpired(certificate, now) &&
           !revoked.IsRevoked(certificate);
  });
}

Result<Identity> IssueIdentity(const std::filesystem::path& ca_directory,
                               const IssueOptions& options,
                               const std::filesystem::path& state_directory, WallTime now,
                               RandomSource& random) {
  return CaEntry::Open(ca_directory, options.name).and_then([&](CaEntry entry) {
    return IssueEntry(entry, options, state_directory, now, random);
  });
}

Result<IssuedOffice> IssueOfficeIdentity(const std::filesystem::path& ca_directory,
                                         IssueOptions options, bool signs_if_first,
                                         const std::filesystem::path& state_directory, WallTime now,
                                         RandomSource& random) {
  return CaEntry::Open(ca_directory, options.name).and_then([&](CaEntry entry) {
    return LoadCaContents(ca_directory)
        .and_then([&](const CaContents& contents) -> Result<IssuedOffice> {
          if (const Result<> marked = MarkRevocationsOfEarlierRelease(ca_directory, contents);
              !marked) {
            return tl::unexpected(marked.error());
          }
          options.with_intermediate |= signs_if_first && !contents.HasValidOffice(now);
          CaContents published{.certificates = contents.certificates};
          std::vector<Revocation> offline_revocations;
          for (const Revocation& revocation : contents.revocations) {
            const bool is_offline =
                GetNodeId(revocation.name) != GetNodeId(options.name) &&
                IsExistingPath(GetOfflineMarkerPath(ca_directory, revocation.name));
            (is_offline ? offline_revocations : published.revocations).push_back(revocation);
          }
          const bool is_first = !published.HasValidOffice(now);
          const bool is_ca_copy = IsCaCopy(ca_directory);
          return (is_ca_copy ? Result<>() : WriteTracedFile(GetOriginPath(ca_directory), {}))
              .and_then([&] { return ReadEarlierRevocations(ca_directory, published.revocations); })
              .and_then([&] { return IssueEntry(entry, options, state_directory, now, random); })
              .map([&](const Identity& identity) {
                return IssuedOffice{identity, is_first && !is_ca_copy, published,
                                    offline_revocations};
              });
        });
  });
}

Result<> AddIntermediate(const std::filesystem::path& ca_directory,
                         const std::filesystem::path& state_directory, WallTime now,
                         RandomSource& random) {
  Result<Identity> identity = LoadIdentity(state_directory);
  if (!identity) {
    return tl::unexpected(identity.error());
  }
  const Result<CaEntry> entry = CaEntry::Open(ca_directory, identity->certificate.name);
  if (!entry) {
    return tl::unexpected(entry.error());
  }
  if (identity->ca_key != entry->GetCaKey() || entry->IsRevoked(identity->certificate)) {
    return MakeError(ErrorCode::kDenied, "the certificate of {} is revoked or not issued by {}",
                     identity->certificate.name, ca_directory.string());
  }
  if (entry->IsRetired(identity->certificate)) {
    return MakeError(
        ErrorCode::kDenied,
        "office {} is retired, and can sign only after it has been revoked and issued again",
        identity->certificate.name);
  }
  return AttachIntermediate(entry->GetRoot(), now, random, *identity).and_then([&] {
    return UpdateIdentity(state_directory, *identity);
  });
}

Result<Revocation> CreateRevocation(const std::filesystem::path& ca_directory,
                                    Revocation revocation, bool is_offline) {
  return CaEntry::Open(ca_directory, revocation.name).and_then([&](CaEntry entry) {
    revocation.issued_until = std::max(revocation.issued_until, entry.GetLastEventTime());
    // A repetition finds no dependent change, but replaces the record that ends the adoptions.
    if (const Result<Revocation> earlier =
            ReadRevocationFile(ca_directory / "revoked" / revocation.name);
        earlier && !revocation.ends_adoptions_since && !revocation.is_retirement &&
        !revocation.keeps_changes && HasEndedChanges(ca_directory, revocation.name)) {
      revocation.ends_adoptions_since = earlier->ends_adoptions_since;
      revocation.declares_theft |= earlier->declares_theft;
    }
    return Revocation::Sign(entry.GetRoot(), revocation).and_then([&](Revocation created) {
      return entry.SaveRevocation(created, is_offline).map([&] { return std::move(created); });
    });
  });
}

Result<Revocation> SignAdoptionEnding(const std::filesystem::path& ca_directory,
                                      Revocation revocation, WallTime issued_at) {
  revocation.ends_adoptions_since = ReadCertificateFile(ca_directory / "issued" / revocation.name)
                                        .map(&Certificate::issued_at)
                                        .value_or(issued_at);
  return LoadRootIssuer(ca_directory).and_then([&](const Issuer& root) {
    return Revocation::Sign(root, std::move(revocation));
  });
}

bool IsDistributedRevocation(const std::filesystem::path& path) {
  std::error_code ignored;
  const std::filesystem::path directory = std::filesystem::canonical(path, ignored).parent_path();
  return directory.filename() == "revoked" && IsExistingPath(directory.parent_path() / "issued") &&
         IsMissingPath(GetOfflineMarkerPath(directory.parent_path(), path.filename().string()));
}

Result<> WriteRevocationFile(const std::filesystem::path& path, const Revocation& revocation,
                             const std::optional<Revocation>& adoption_ending) {
  TaggedContent content{revocation.Encode()};
  if (adoption_ending) {
    content = {.version = kAlternativesVersion};
    ByteWriter writer(content.body);
    writer.WriteBlob(revocation.Encode());
    writer.WriteBytes(adoption_ending->Encode());
  }
  return WriteTaggedFile(path, kRevocationType, content, ExistingFile::kReplace);
}

Result<RevocationFile> ReadRevocationAlternatives(const std::filesystem::path& path) {
  return ReadVersionedFile(path, kRevocationType, kAlternativesVersion)
      .and_then([](const TaggedContent& content) {
        ByteReader reader(content.body);
        const bool has_ending = content.version == kAlternativesVersion;
        return Revocation::Decode(has_ending ? reader.ReadBlob() : ByteView(content.body))
            .and_then([&](Revocation revocation) -> Result<RevocationFile> {
              if (!has_ending) {
                return RevocationFile{std::move(revocation)};
              }
              return Revocation::Decode(reader.PeekRemaining()).map([&](Revocation ending) {
                return RevocationFile{std::move(revocation), std::move(ending)};
              });
            });
      });
}

Result<Certificate> ReadCertificateFile(const std::filesystem::path& path) {
  return ReadTaggedFile(path, kCertificateType).and_then(Certificate::Decode);
}

Result<Revocation> ReadRevocationFile(const std::filesystem::path& path) {
  return ReadRevocationAlternatives(path).map([](const auto& file) { return file.revocation; });
}

}  // namespace vantage
