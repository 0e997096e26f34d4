#include "identity/state_directory.h"

#include "identity/tagged_file.h"
#include "membership/common_fields.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr std::string_view kFileType = "identity";
constexpr int kFormatVersion = 2;
constexpr std::string_view kJoinKeyType = "join-key";
constexpr std::string_view kJoinKeyName = "join.key";

// One file holds keys and certificates, so that a crash cannot leave them inconsistent.
std::filesystem::path GetIdentityPath(const std::filesystem::path& state_directory) {
  return state_directory / "identity.key";
}

Result<> WriteIdentity(const std::filesystem::path& state_directory, const Identity& identity,
                       int version, ExistingFile existing_file) {
  return identity.Validate().and_then([&] {
    Bytes body;
    ByteWriter writer(body);
    writer.WriteBytes(identity.signing_key.GetSeed());
    identity.certificate.Write(writer);
    writer.WriteBytes(identity.ca_key.bytes);
    WriteOptionalIntermediate(writer,
                              identity.issuer ? identity.issuer->intermediate : std::nullopt);
    if (identity.issuer) {
      writer.WriteBytes(identity.issuer->key.GetSeed());
    }
    return WriteTaggedFile(GetIdentityPath(state_directory), kFileType, {body, version},
                           existing_file, FileOwner::kDirectoryOwner);
  });
}

Result<Identity> DecodeIdentity(ByteView body) {
  ByteReader reader(body);
  Identity identity{.signing_key = SigningKey(reader.ReadArray<sizeof(Secret)>()),
                    .certificate = Certificate::Read(reader),
                    .ca_key = {reader.ReadArray<kPublicKeySize>()}};
  if (const auto intermediate = ReadOptionalIntermediate(reader)) {
    identity.issuer = {.key = SigningKey(reader.ReadArray<sizeof(Secret)>()),
                       .intermediate = intermediate};
  }
  if (!reader.IsComplete()) {
    return MakeError(ErrorCode::kInvalidArgument, "malformed identity: size={}", body.size());
  }
  return identity.Validate().map([&] { return identity; });
}

Result<TaggedContent> ReadIdentityFile(const std::filesystem::path& state_directory) {
  return ReadVersionedFile(GetIdentityPath(state_directory), kFileType, kFormatVersion);
}

}  // namespace

Result<Identity> LoadIdentity(const std::filesystem::path& state_directory) {
  return ReadIdentityFile(state_directory)
      .and_then([](const TaggedContent& file) { return DecodeIdentity(file.body); })
      .map_error([&](Error error) {
        error.message = fmt::format(
            "no usable identity in {}: {} (`vantage ca issue` or `vantage join` creates one)",
            state_directory.string(), error.message);
        return error;
      });
}

Result<> RestrictIdentityAccess(const std::filesystem::path& state_directory) {
  return RestrictFileAccess(GetIdentityPath(state_directory));
}

Result<> CheckIdentityAbsent(const std::filesystem::path& state_directory) {
  if (IsExistingPath(GetIdentityPath(state_directory))) {
    return MakeError(ErrorCode::kInvalidArgument, "{} already holds an identity",
                     state_directory.string());
  }
  return {};
}

Result<> SaveNewIdentity(const std::filesystem::path& state_directory, const Identity& identity) {
  return CheckIdentityAbsent(state_directory)
      .and_then([&] {
        return WriteIdentity(state_directory, identity, kFormatVersion, ExistingFile::kRefuse);
      })
      .map([&] {
        std::error_code ignored;
        std::filesystem::remove(state_directory / kJoinKeyName, ignored);
      });
}

void DiscardNewIdentity(const std::filesystem::path& state_directory) {
  std::error_code ignored;
  std::filesystem::remove(GetIdentityPath(state_directory), ignored);
}

Result<> UpdateIdentity(const std::filesystem::path& state_directory, const Identity& identity) {
  return LoadIdentity(state_directory).and_then([&](const Identity& stored) -> Result<> {
    if (stored.certificate.key != identity.certificate.key) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "cannot update the identity of {} in {}: the signing key differs",
                       stored.certificate.name, state_directory.string());
    }
    return ReadIdentityFile(state_directory).and_then([&](const TaggedContent& file) {
      return WriteIdentity(state_directory, identity, file.version, ExistingFile::kReplace);
    });
  });
}

Result<> UpgradeIdentityFormat(const std::filesystem::path& state_directory,
                               const std::function<Result<>()>& create_state) {
  return ReadIdentityFile(state_directory).and_then([&](const TaggedContent& file) -> Result<> {
    if (file.version == kFormatVersion) {
      return {};
    }
    return create_state()
        .and_then([&] { return DecodeIdentity(file.body); })
        .and_then([&](const Identity& identity) {
          return WriteIdentity(state_directory, identity, kFormatVersion, ExistingFile::kReplace);
        });
  });
}

Result<SigningKey> AcquireJoinKey(const std::filesystem::path& state_directory,
                                  RandomSource& random) {
  const std::filesystem::path path = state_directory / kJoinKeyName;
  if (IsMissingPath(path)) {
    const SigningKey key = SigningKey::Generate(random);
    const Result<> written = WriteTaggedFile(path, kJoinKeyType, {CopyBytes(key.GetSeed())},
                                             ExistingFile::kRefuse, FileOwner::kDirectoryOwner);
    // A concurrent command may have created the file.
    if (written || !IsExistingPath(path)) {
      return written.map([&] { return key; });
    }
  }
  return ReadKeyFile(path, kJoinKeyType);
}

}  // namespace vantage
