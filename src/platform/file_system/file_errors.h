#pragma once

#include <string_view>

#include "file_system/file_system.h"

// How the native file systems report the outcome of a system call.

namespace vantage::transfer {

// Returns `cannot <operation> "<path>": <description of errno>`.
tl::unexpected<Error> MakeFileError(std::string_view operation, const FileHandle& handle,
                                    std::string_view name = {});
// Returns that error, or reports the call as activity.
Result<> CheckCall(bool has_succeeded, std::string_view operation, const FileHandle& handle,
                   std::string_view name = {});

}  // namespace vantage::transfer
