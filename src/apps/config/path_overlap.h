#pragma once

// Keeps mirrors, writable shares and the node's own files apart. Paths are compared by the identity
// of their directories, so that a symlink, a bind mount or another case hides no overlap.

#include <filesystem>

#include "base/error.h"
#include "config/config.h"

namespace vantage {

// Fails if members could read `state_directory`, or write to it or to the other two paths. May
// block on the file system of the share.
Result<> CheckSharePath(const ShareConfig& share, const std::filesystem::path& state_directory,
                        const std::filesystem::path& socket_path,
                        const std::filesystem::path& config_path);

// Fails if `mirror` overlaps the state directory, the socket, the file, a writable share or an
// earlier mirror of `config`. A policy's mirror may not have any share below it either. May block
// on the file system of the mirror, but waits only kShareTimeout for any other.
Result<> CheckMirrorPath(const MirrorConfig& mirror, const Config& config);
// The same for a mirror that `config` lacks, by comparing text. Accesses no file system.
Result<> CheckMirrorPathText(const MirrorConfig& mirror, const Config& config);

// Fails if removing each "NAME/.." from `path` as text leads elsewhere than the kernel does.
Result<> CheckNormalForm(const std::filesystem::path& path);

}  // namespace vantage
