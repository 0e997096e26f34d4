#pragma once

#include <filesystem>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"
#include "crypto/keys.h"
#include "io/durable_file.h"

// The container of every stored key, certificate and revocation: the line "vantage TYPE VERSION\n",
// a binary body, and the SHA-256 of both.

namespace vantage {

struct TaggedContent {
  Bytes body;
  int version = 1;
};

Result<> WriteTaggedFile(const std::filesystem::path& path, std::string_view type,
                         const TaggedContent& tagged, ExistingFile existing_file,
                         FileOwner owner = FileOwner::kCurrentUser);
// Checks the type, the checksum, and that the format version is at most `max_version`.
Result<TaggedContent> ReadVersionedFile(const std::filesystem::path& path, std::string_view type,
                                        int max_version);
// Returns the body of a file of version 1.
Result<Bytes> ReadTaggedFile(const std::filesystem::path& path, std::string_view type);
// Reads a file of version 1 whose body is a seed.
Result<SigningKey> ReadKeyFile(const std::filesystem::path& path, std::string_view type);

}  // namespace vantage
