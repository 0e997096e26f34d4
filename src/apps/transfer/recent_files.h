#pragma once

#include <map>
#include <string>

#include "transfer/source.h"

namespace vantage::transfer {

// The content of files, by Entry::path.
using RecentFiles = std::map<std::string, Bytes>;

// Reads up to 1 MiB of the 64 most recently modified files of `manifest`, a snapshot of `source`.
// A reader that has to wait for its header still gets them if they are rewritten meanwhile.
RecentFiles ReadRecentFiles(const Source& source, const Manifest& manifest);

}  // namespace vantage::transfer
