#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/units.h"

// A generation file holds the time of the last change to a node's order of transfers. It is in
// shared memory, so it outlives the daemon, and no rollback or replacement of `state_dir` affects
// it.
namespace vantage::transfer {

// The path is the same for every daemon that this user runs as `node_name` in the mesh of `ca_key`.
std::filesystem::path GetGenerationPath(ByteView ca_key, std::string_view node_name);

// Returns nothing if the file is missing, damaged or another user's.
std::optional<Instant> ReadGeneration(const std::filesystem::path& path);
// `history_path` only tells a reader which node the file belongs to. Deletes the file if it cannot
// be written, and then returns false.
bool WriteGeneration(const std::filesystem::path& path, Instant generation,
                     const std::filesystem::path& history_path);

}  // namespace vantage::transfer
