#include "cli/stream_commands.h"

#include <io.h>

#include <cerrno>
#include <cstdio>
#include <future>
#include <memory>
#include <thread>

#include "io/windows/win32.h"

namespace vantage {
namespace {

constexpr size_t kBufferSize = size_t{128} << 10;

Result<> CopyFromStdin(client::Stream& stream) {
  Bytes buffer(kBufferSize);
  while (true) {
    // The C library would hold a lock meanwhile.
    DWORD size = 0;
    if (!CheckWin32Call(ReadFile(GetStdHandle(STD_INPUT_HANDLE), buffer.data(), buffer.size(),
                                 &size, nullptr)) &&
        errno != -ERROR_BROKEN_PIPE) {
      const tl::unexpected<Error> error = MakeSystemError("read stdin", errno);
      stream.Reset(error.value().message);
      return error;
    }
    if (size == 0) {
      // After the end of the download, no read would report that the input was lost.
      const std::optional<Error> error = stream.GetError();
      stream.ShutdownWrite();
      return error ? tl::unexpected(*error) : Result<>();
    }
    if (Result<> status = stream.Write(ByteView(buffer).first(size)); !status) {
      return status;
    }
  }
}

Result<> CopyToStdout(client::Stream& stream) {
  Bytes buffer(kBufferSize);
  Result<size_t> size = stream.Read(buffer);
  for (; size && *size > 0; size = stream.Read(buffer)) {
    if (std::fwrite(buffer.data(), *size, 1, stdout) != 1 || std::fflush(stdout) != 0) {
      return MakeSystemError("write stdout", errno);
    }
  }
  // Passes on a clean end.
  return size.map([](size_t) { std::freopen("NUL", "wb", stdout); });
}

// Ends when both directions have, except that nobody is made to type an end of file. Nothing
// interrupts a read of stdin, so its thread may last until the process ends.
Result<> BridgeStandardStreams(client::Stream connected) {
  const bool is_interactive = _isatty(_fileno(stdin)) != 0;
  const auto stream = std::make_shared<client::Stream>(std::move(connected));
  std::packaged_task<Result<>()> task([stream] { return CopyFromStdin(*stream); });
  std::future<Result<>> upload = task.get_future();
  std::thread(std::move(task)).detach();
  return CopyToStdout(*stream)
      .and_then([&] { return is_interactive ? Result<>() : upload.get(); })
      .and_then([&] { return stream->Close(); })
      .or_else([&](const Error&) { stream->Reset(); });
}

}  // namespace

std::function<Result<>(const StreamConnector& connect)> PrepareStreamCommand(Command /*command*/) {
  return [](const StreamConnector& connect) { return connect().and_then(BridgeStandardStreams); };
}

}  // namespace vantage
