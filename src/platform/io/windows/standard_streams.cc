#include "io/standard_streams.h"

#include <fcntl.h>
#include <io.h>

#include <cstdio>

#include "io/durable_file.h"
#include "io/windows/service.h"
#include "io/windows/win32.h"

namespace vantage {
namespace {

constexpr uint64_t kMaxLogSize = 8 << 20;

// Empty unless stderr is redirected. Never destroyed, because the log's thread outlives main().
std::filesystem::path& GetLogPath() {
  static auto* const kPath = new std::filesystem::path;
  return *kPath;
}

}  // namespace

// The program's manifest makes the arguments and the environment UTF-8.
Result<> PrepareStandardStreams() {
  for (FILE* stream : {stdin, stdout, stderr}) {
    _setmode(_fileno(stream), _O_BINARY);
  }
  return {};
}

void RedirectStandardError(const std::filesystem::path& path) { GetLogPath() = path; }

void WriteStandardError(std::string_view text) {
  DWORD size = 0;
  if (const std::filesystem::path& path = GetLogPath(); !path.empty()) {
    if (AppendToFile(path, AsBytes(text)).value_or(0) >= kMaxLogSize) {
      MoveFileExW(path.c_str(), (path.native() + L".1").c_str(), MOVEFILE_REPLACE_EXISTING);
    }
  } else if (IsStandardErrorTerminal()) {
    const std::wstring wide_text = ToUtf16(text);
    WriteConsoleW(GetStdHandle(STD_ERROR_HANDLE), wide_text.data(), wide_text.size(), &size,
                  nullptr);
  } else {
    WriteFile(GetStdHandle(STD_ERROR_HANDLE), text.data(), text.size(), &size, nullptr);
  }
}

// Also enables the escape sequences that callers write to a terminal.
bool IsStandardErrorTerminal() {
  DWORD mode = 0;
  return GetConsoleMode(GetStdHandle(STD_ERROR_HANDLE), &mode) != FALSE &&
         SetConsoleMode(GetStdHandle(STD_ERROR_HANDLE),
                        mode | ENABLE_VIRTUAL_TERMINAL_PROCESSING) != FALSE;
}

size_t GetTerminalColumnCount() {
  CONSOLE_SCREEN_BUFFER_INFO screen{};
  GetConsoleScreenBufferInfo(GetStdHandle(STD_ERROR_HANDLE), &screen);
  return screen.dwSize.X;
}

}  // namespace vantage
