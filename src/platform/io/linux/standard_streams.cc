#include "io/standard_streams.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "io/descriptor.h"

namespace vantage {
namespace {

// Otherwise the next socket or file would take the number of a closed standard descriptor, and
// receive its output. Writes to the placeholder still fail.
Result<> ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", O_RDONLY) < 0) {
      return MakeSystemError("cannot open /dev/null", errno);
    }
  }
  return {};
}

// fmt::print() would throw, and a lost diagnostic must not end a command.
void ConfigureWriteErrors() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const auto write_or_discard = [](void* /*cookie*/, const char* data, size_t size) {
    WriteStandardError({data, size});
    return static_cast<ssize_t>(size);
  };
  stderr = fopencookie(nullptr, "w", {.write = write_or_discard});
  std::setvbuf(stderr, nullptr, _IONBF, 0);
}

}  // namespace

Result<> PrepareStandardStreams() {
  ConfigureWriteErrors();
  return ReserveStandardDescriptors();
}

void WriteStandardError(std::string_view text) {
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
}

bool IsStandardErrorTerminal() { return isatty(STDERR_FILENO) != 0; }

size_t GetTerminalColumnCount() {
  winsize size{};
  ioctl(STDERR_FILENO, TIOCGWINSZ, &size);
  return size.ws_col;
}

}  // namespace vantage
