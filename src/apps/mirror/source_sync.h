#pragma once

#include <filesystem>
#include <functional>

#include "transfer/source.h"

namespace vantage::transfer {

// Makes the entries of `source`, the source of `request`, durable, and also the path that leads to
// it through `share_path`. A power loss then leaves an earlier snapshot of it, or a later state.
// Many changes make it wait for the dirty data of other programs too, but not for what they write
// after its start. An error is only logged: a source stays readable on a file system that an error
// has made read-only. It fails only if it lacks the descriptors or memory to open an entry, or with
// an error of `check_cancellation`, which several threads call at once.
Result<> SyncSource(const std::filesystem::path& share_path, const Directory& share_root,
                    const Request& request, const Source& source,
                    const std::function<Result<>()>& check_cancellation);

}  // namespace vantage::transfer
