#pragma once

#include "transfer/change_log.h"
#include "transfer/destination.h"
#include "transfer/manifest.h"

namespace vantage::transfer {

// Calls `visit` for each entry that the tree `destination` keeps, and that ApplyAttributes() would
// change: with kWrite for a file's mode, and otherwise with kAttributes. Omits the changes that the
// file system ignores or that this user may not make. The root has an empty path, and only its mode
// counts, because a staging directory changes its time.
Result<> VisitAttributeChanges(
    const Destination& destination, const Entry& root_entry, Manifest& manifest,
    const std::function<Result<>(const std::string& path, ChangeType type)>& visit);

}  // namespace vantage::transfer
