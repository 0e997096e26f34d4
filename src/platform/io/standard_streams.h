#pragma once

#include <cstddef>
#include <string_view>

#include "base/error.h"

namespace vantage {

// Call first in main(). Makes a failed write an error rather than a signal, and makes `stderr`
// discard what it cannot write.
Result<> PrepareStandardStreams();
// Takes no lock of stdio, and ignores a failure.
void WriteStandardError(std::string_view text);
bool IsStandardErrorTerminal();
// Of stderr's terminal, or 0 if it is unknown.
size_t GetTerminalColumnCount();

}  // namespace vantage
