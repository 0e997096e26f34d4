#pragma once

#include <string>
#include <string_view>

namespace vantage::transfer {

// Returns equal results for UTF-8 texts that differ only in case. Keeps invalid bytes.
std::string FoldCase(std::string_view text);

}  // namespace vantage::transfer
