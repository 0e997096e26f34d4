#pragma once

#include <filesystem>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"
#include "io/durable_file.h"

// The container of every stored key, certificate and revocation: the line "vantage TYPE 1\n", a
// binary body, and the SHA-256 of both.

namespace vantage {

Result<> WriteTaggedFile(const std::filesystem::path& path, std::string_view type, ByteView body,
                         ExistingFile existing_file);
// Checks the type, format version and checksum, and returns the body.
Result<Bytes> ReadTaggedFile(const std::filesystem::path& path, std::string_view type);

}  // namespace vantage
