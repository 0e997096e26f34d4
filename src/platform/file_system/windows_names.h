#pragma once

#include <string_view>

#include "base/error.h"

// The names that Windows would misread. Portable, so that every platform tests it.

namespace vantage::transfer {

// False if even the kernel's own calls would take `name` for a path, a stream or a pattern, or
// cannot express it.
bool IsLiteralWindowsName(std::string_view name);
// Also fails for a name that most programs cannot open, because the Windows API alters it.
Result<> CheckWindowsName(std::string_view name);
// True for a name such as "PROGRA~1", which may be the second name of another entry.
bool IsWindowsShortName(std::string_view name);

}  // namespace vantage::transfer
