#pragma once

// Keeps mirrors, writable shares and the node's own files apart. Paths are compared by the identity
// of their directories, so that a symlink, a bind mount or another case hides no overlap.

#include <filesystem>

#include "base/error.h"
#include "config/config.h"

namespace vantage {

// These three make a file invalid.

// Fails if `share` contains `state_directory`, or is writable and contains one of the other two
// paths. May block on the file system of the share.
Result<> CheckSharePath(const ShareConfig& share, const std::filesystem::path& state_directory,
                        const std::filesystem::path& socket_path,
                        const std::filesystem::path& config_path);
// Fails if `mirror` contains one of those paths. May block on the file system of the mirror.
Result<> CheckMirrorContent(const MirrorConfig& mirror, const Config& config);
// Compares `mirror` as text with the mirrors of `config`, which lacks it.
Result<> CheckMirrorsAreNotNested(const MirrorConfig& mirror, const Config& config);

// These three stop only the share or the mirror.

// Fails if `share` is writable and is a part of the daemon's state. The error names no path.
Result<> CheckShareAvoidsState(const ShareConfig& share,
                               const std::filesystem::path& state_directory);
// Fails if `mirror` could change the daemon's state, the socket, the file, another mirror of
// `config`, or what a `put` may write. A policy's mirror may not have any share below it either.
// May block on the file system of the mirror, but waits only kShareTimeout for any other.
Result<> CheckMirrorPath(const MirrorConfig& mirror, const Config& config);
// The same for a policy's mirror, by comparing text. Accesses no file system.
Result<> CheckMirrorPathText(const MirrorConfig& mirror, const Config& config);

// Fails if removing each "NAME/.." from `path` as text leads elsewhere than the kernel does.
Result<> CheckNormalForm(const std::filesystem::path& path);

}  // namespace vantage
