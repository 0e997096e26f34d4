#pragma once

#include <string>
#include <vector>

#include "file_system/file_system.h"

namespace vantage::transfer {

// Lists a directory of a source, without its reserved names. Fails with kOverloaded while a commit
// is changing it, and with kIo if it is incomplete. A tree is one version if two consecutive walks
// list each directory in this way before they inspect its children, and find equal statuses.
Result<std::vector<DirectoryEntry>> ListSourceDirectory(FileSystem& file_system,
                                                        const Directory& directory);

// Fails if a release before 0.3.0 has marked a tree around the source `root` as incomplete.
Result<> CheckEnclosingTrees(FileSystem& file_system, const Directory& root);

}  // namespace vantage::transfer
