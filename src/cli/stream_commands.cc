#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <future>
#include <memory>

#include "cli/commands.h"
#include "client/client.h"
#include "io/descriptor.h"

namespace vantage {
namespace {

constexpr size_t kBufferSize = size_t{128} << 10;

// Copies stdin to `stream` until it ends or the eventfd `stop_event` is signalled.
Result<> CopyFromStdin(client::Stream& stream, const Descriptor& stop_event) {
  Bytes buffer(kBufferSize);
  while (true) {
    std::array<pollfd, 2> waits = {pollfd{STDIN_FILENO, POLLIN}, pollfd{stop_event.Get(), POLLIN}};
    if (poll(waits.data(), waits.size(), -1) < 0) {
      continue;
    }
    if (waits[1].revents != 0) {
      return {};
    }
    const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size == 0) {
      stream.ShutdownWrite();
      return {};
    }
    if (size < 0 && errno != EAGAIN) {
      const tl::unexpected<Error> error = MakeSystemError("read stdin", errno);
      stream.Reset(error.value().message);
      return error;
    }
    if (Result<> status = stream.Write(ByteView(buffer).first(std::max<ssize_t>(size, 0)));
        !status) {
      return status;
    }
  }
}

// The parent process may have made stdout non-blocking.
Result<> WriteToStdout(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(STDOUT_FILENO, bytes.data(), bytes.size());
    if (size >= 0) {
      bytes = bytes.subspan(size);
    } else if (pollfd wait{STDOUT_FILENO, POLLOUT}; errno == EAGAIN) {
      poll(&wait, 1, -1);
    } else {
      return MakeSystemError("write stdout", errno);
    }
  }
  return {};
}

Result<> CopyToStdout(client::Stream& stream) {
  Bytes buffer(kBufferSize);
  while (true) {
    const Result<size_t> size = stream.Read(buffer);
    if (!size) {
      return tl::unexpected(size.error());
    }
    if (*size == 0) {
      // A socket may also be stdin, so closing this descriptor alone would not end it.
      shutdown(STDOUT_FILENO, SHUT_WR);
      close(STDOUT_FILENO);
      return {};
    }
    if (Result<> status = WriteToStdout(ByteView(buffer).first(*size)); !status) {
      return status;
    }
  }
}

// Ends when both directions have, except that nobody is made to type an end of file.
Result<> BridgeStandardStreams(client::Stream stream) {
  const Descriptor stop_event(eventfd(0, EFD_CLOEXEC));
  if (!stop_event.IsOpen()) {
    return MakeSystemError("eventfd", errno);
  }
  std::future<Result<>> upload =
      std::async(std::launch::async, [&] { return CopyFromStdin(stream, stop_event); });
  Result<> download_status = CopyToStdout(stream);
  if (!download_status) {
    stream.Reset();
  }
  if (!download_status || isatty(STDIN_FILENO) != 0) {
    eventfd_write(stop_event.Get(), 1);
  }
  const Result<> upload_status = upload.get();
  // Each direction's failure resets the stream, which fails the other one with kInvalidArgument.
  if (!download_status &&
      (upload_status || download_status.error().code != ErrorCode::kInvalidArgument)) {
    return download_status;
  }
  return upload_status.and_then([&] { return stream.Close(); });
}

}  // namespace

void AddStreamCommands(Command root) {
  const auto address = std::make_shared<std::string>();
  root.AddSubcommand("nc", "Connect stdin and stdout to a service, as ssh's ProxyCommand does")
      .AddOption("ADDRESS", *address, "SERVICE.NODE, or SERVICE.any for the best office",
                 Command::Presence::kRequired)
      .SetConfigAction([address](const Config& config) {
        return ServiceAddress::Parse(*address)
            .and_then(
                [&](const ServiceAddress&) { return client::Client::Open(config.socket_path); })
            .and_then([&](client::Client client) { return client.Connect(*address); })
            .and_then(BridgeStandardStreams);
      });
}

}  // namespace vantage
