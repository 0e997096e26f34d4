#pragma once

#include <string_view>

#include "client/client.h"
#include "crypto/hash.h"
#include "transfer/file_system.h"
#include "transfer/progress.h"

namespace vantage::transfer {

// Hashes the next `size` bytes of `file`: the part of a resumed file that is not sent again. This
// can take minutes, so it counts as progress and ends early if `stream` fails.
inline Result<Sha256Digest> HashPrefix(const Descriptor& file, uint64_t size,
                                       std::string_view display_path, const client::Stream& stream,
                                       Progress& progress) {
  Sha256Hasher hasher;
  const auto hash_chunk = [&](ByteView chunk) {
    hasher.Update(chunk);
    progress.finished_byte_count += chunk.size();
    const std::optional<Error> error = stream.GetError();
    return error ? tl::unexpected(*error) : Result<>();
  };
  return ReadChunks(file, size, display_path, hash_chunk).map([&] { return hasher.Finish(); });
}

}  // namespace vantage::transfer
