#pragma once

// What a share may tell other mirrors about the copies of its own node's mirrors.

#include "transfer/messages.h"
#include "transfer/share_root.h"

namespace vantage::transfer {

// Returns the mirror whose copy is at or above `path`, and whose publications are passed on for it.
std::optional<OfferedMirror> FindEnclosingMirror(const ShareLayout& layout,
                                                 const std::string& path);

// True if `manifest`, a snapshot of the source of `request`, contradicts the last update of a copy
// that it overlaps, as after a restore of that copy. A file or symlink of the update is then
// missing or different, or a mirror with `delete` has one in addition that is older than the
// publication. A copy without a table of entries is not compared.
Result<bool> HasRevertedCopy(const ShareRoot& root, const Request& request,
                             const Manifest& manifest,
                             const std::filesystem::path& state_directory);
// Has ErrorCode::kOverloaded, because the mirror repairs its copy. It names no local path.
tl::unexpected<Error> MakeRevertedCopyError(const std::string& share);

}  // namespace vantage::transfer
