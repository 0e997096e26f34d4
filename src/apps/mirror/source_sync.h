#pragma once

#include "transfer/source.h"

namespace vantage::transfer {

// Syncs each file system that has an entry of `manifest`, a snapshot of `source`, or of the `path`
// that leads to it. A power loss then leaves that snapshot or a later state. It waits for the dirty
// data of other programs too, but not for what they write after its start. An error is only logged:
// a source stays readable on a file system that an error has made read-only.
void SyncSource(const Directory& share_root, const std::string& path, const Source& source,
                const Manifest& manifest);

}  // namespace vantage::transfer
