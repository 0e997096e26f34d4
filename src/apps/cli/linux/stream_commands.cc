#include "cli/stream_commands.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "client/client.h"
#include "gateway/drain_timeout.h"
#include "io/descriptor.h"
#include "io/socket.h"
#include "io/system.h"

namespace vantage {
namespace {

constexpr size_t kBufferSize = size_t{128} << 10;
// No event tells that a send queue has become empty.
constexpr std::chrono::milliseconds kDeliveryPollInterval{20};

// Returns false once the eventfd `stop_event` is signalled.
bool WaitForStdin(const Descriptor& stop_event) {
  std::array<pollfd, 2> waits = {pollfd{STDIN_FILENO, POLLIN}, pollfd{stop_event.Get(), POLLIN}};
  while (poll(waits.data(), waits.size(), -1) < 0) {
  }
  return waits[1].revents == 0;
}

// True if stdin and stdout are one socket, as under inetd.
bool IsDuplexSocket() {
  struct stat input{};
  struct stat output{};
  return fstat(STDIN_FILENO, &input) == 0 && fstat(STDOUT_FILENO, &output) == 0 &&
         S_ISSOCK(input.st_mode) && input.st_dev == output.st_dev && input.st_ino == output.st_ino;
}

// True if the other end of that socket may still send.
bool IsOpenDuplexSocket() {
  pollfd end_of_input{STDIN_FILENO, POLLRDHUP};
  return IsDuplexSocket() && poll(&end_of_input, 1, 0) == 0;
}

bool IsTcpSocket(int descriptor) {
  int protocol = 0;
  socklen_t size = sizeof(protocol);
  getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &size);
  return protocol == IPPROTO_TCP;
}

// Closes stdin or stdout, and keeps its number reserved. shutdown() also affects the processes that
// share a socket, so it is used only where the other descriptor would keep the direction open.
void CloseStandardDescriptor(int descriptor) {
  if (IsOpenDuplexSocket()) {
    shutdown(descriptor, descriptor == STDIN_FILENO ? SHUT_RD : SHUT_WR);
  }
  dup2(Descriptor(open("/dev/null", O_RDONLY | O_CLOEXEC)).Get(), descriptor);
}

// A parent that is blocked in a write reads no reply, so input that the peer no longer takes is
// discarded until `stop_event`. Once `discarded_size` reaches its limit, the write fails.
void DiscardStdin(const Descriptor& stop_event, std::atomic<size_t>& discarded_size) {
  Bytes buffer(kBufferSize);
  while (discarded_size < DrainTimeout::kMaxDiscardSize) {
    const ssize_t size =
        WaitForStdin(stop_event) ? read(STDIN_FILENO, buffer.data(), buffer.size()) : 0;
    if (size == 0 || (size < 0 && errno != EAGAIN)) {
      return;
    }
    discarded_size += std::max<ssize_t>(size, 0);
  }
  CloseStandardDescriptor(STDIN_FILENO);
}

// Linux reports a socket's failure to one call only, after which read() returns 0 as for an end of
// file. So a write to stdout can take the error of a stdin that is the same socket.
class StandardOutput {
 public:
  // Unless Close() is called, the last close() of a stdout that is a TCP socket resets it. Without
  // `resets_on_error`, destruction before any output undoes that, for a caller's own reply.
  explicit StandardOutput(bool resets_on_error) : resets_on_error_(resets_on_error) {
    if (IsTcpSocket(STDOUT_FILENO)) {
      socklen_t size = sizeof(linger);
      getsockopt(STDOUT_FILENO, SOL_SOCKET, SO_LINGER, &inherited_linger_.emplace(), &size);
      SetLinger({.l_onoff = 1, .l_linger = 0});
    }
  }
  ~StandardOutput() {
    if (inherited_linger_ && !has_written_ && !resets_on_error_) {
      SetLinger(*inherited_linger_);
    }
  }

  // Passes on a clean end.
  void Close() {
    if (inherited_linger_) {
      // A zero linger time is left by an earlier nc that failed or was killed.
      SetLinger(inherited_linger_->l_linger == 0 ? linger{} : *inherited_linger_);
    }
    CloseStandardDescriptor(STDOUT_FILENO);
  }

  // The parent process may have made stdout non-blocking.
  Result<> Write(ByteView bytes) {
    const std::scoped_lock lock(mutex_);
    has_written_ = true;
    while (!bytes.empty()) {
      const ssize_t size = write(STDOUT_FILENO, bytes.data(), bytes.size());
      if (size >= 0) {
        bytes = bytes.subspan(size);
      } else if (pollfd wait{STDOUT_FILENO, POLLOUT}; errno == EAGAIN) {
        poll(&wait, 1, -1);
      } else {
        has_failed_ = true;
        return MakeSystemError("write stdout", errno);
      }
    }
    return {};
  }

  // Another thread may call it. It waits only for a write that cannot block any more.
  bool HasFailed() {
    if (pollfd hang_up{STDOUT_FILENO, 0}; poll(&hang_up, 1, 0) == 0) {
      return false;
    }
    const std::scoped_lock lock(mutex_);
    return has_failed_;
  }

 private:
  static void SetLinger(const linger& setting) {
    setsockopt(STDOUT_FILENO, SOL_SOCKET, SO_LINGER, &setting, sizeof(setting));
  }

  bool resets_on_error_;
  // Set only for a TCP socket.
  std::optional<linger> inherited_linger_;
  std::mutex mutex_;
  bool has_written_ = false;
  bool has_failed_ = false;
};

// Copies stdin to `stream` until it ends or `stop_event` is signalled.
Result<> CopyFromStdin(client::Stream& stream, StandardOutput& output,
                       const Descriptor& stop_event) {
  Bytes buffer(kBufferSize);
  while (WaitForStdin(stop_event)) {
    const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size == 0 && output.HasFailed()) {
      // The download's failure resets the stream.
      return {};
    }
    if (size == 0) {
      // After the end of the download, no read would report that the input was lost.
      const std::optional<Error> error = stream.GetError();
      stream.ShutdownWrite();
      return error ? tl::unexpected(*error) : Result<>();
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
  return {};
}

Result<> CopyToStdout(client::Stream& stream, StandardOutput& output) {
  Bytes buffer(kBufferSize);
  while (true) {
    const Result<size_t> size = stream.Read(buffer);
    if (!size) {
      return tl::unexpected(size.error());
    }
    if (*size == 0) {
      output.Close();
      return {};
    }
    if (Result<> status = output.Write(ByteView(buffer).first(*size)); !status) {
      return status;
    }
  }
}

// Waits, as a forward does, while a reset of `descriptor` would discard output. Another thread
// increases `discarded_size`.
void WaitForDelivery(int descriptor, const std::atomic<size_t>& discarded_size) {
  DrainTimeout timeout(ReadMonotonicClock());
  while (IsTcpSocket(descriptor) && HasPendingOutput(descriptor) &&
         !timeout.HasExpired(ReadMonotonicClock())) {
    std::this_thread::sleep_for(kDeliveryPollInterval);
    const Instant now = ReadMonotonicClock();
    timeout.RecordDiscard(now, discarded_size - timeout.GetDiscardedSize());
    timeout.RecordUnacknowledgedSize(now, GetUnacknowledgedSize(descriptor));
  }
}

// Input for a closed TCP socket resets it, which would discard the end of a reply on that socket.
void DiscardStdinUntilDelivery(std::atomic<size_t>& discarded_size) {
  // Outlives the closing of stdin at the discard limit.
  const Descriptor socket(dup(STDIN_FILENO));
  const Descriptor stop_event(eventfd(0, EFD_CLOEXEC));
  if (IsTcpSocket(socket.Get()) && stop_event.IsOpen()) {
    const std::jthread discard_thread([&] { DiscardStdin(stop_event, discarded_size); });
    WaitForDelivery(socket.Get(), discarded_size);
    eventfd_write(stop_event.Get(), 1);
  }
}

// Ends when both directions have, except that nobody is made to type an end of file.
Result<> BridgeStandardStreams(client::Stream& stream, StandardOutput& output) {
  const Descriptor stop_event(eventfd(0, EFD_CLOEXEC));
  const Descriptor download_end_event(eventfd(0, EFD_CLOEXEC));
  if (!stop_event.IsOpen() || !download_end_event.IsOpen()) {
    return MakeSystemError("eventfd", errno);
  }
  std::atomic<size_t> discarded_size = 0;
  std::future<Result<>> upload = std::async(std::launch::async, [&] {
    return CopyFromStdin(stream, output, stop_event).or_else([&](const Error&) {
      DiscardStdin(download_end_event, discarded_size);
    });
  });
  Result<> download_status = CopyToStdout(stream, output);
  if (!download_status) {
    stream.Reset();
    WaitForDelivery(STDOUT_FILENO, discarded_size);
  }
  eventfd_write(download_end_event.Get(), 1);
  if (!download_status || isatty(STDIN_FILENO) != 0) {
    eventfd_write(stop_event.Get(), 1);
  }
  const Result<> upload_status = upload.get();
  if (download_status && !upload_status) {
    DiscardStdinUntilDelivery(discarded_size);
  }
  // Each direction's failure resets the stream, which fails the other one with kInvalidArgument.
  if (!download_status &&
      (upload_status || download_status.error().code != ErrorCode::kInvalidArgument)) {
    return download_status;
  }
  return upload_status.and_then([&] { return stream.Close(); });
}

}  // namespace

std::function<Result<>(const StreamConnector& connect)> PrepareStreamCommand(Command command) {
  const auto resets_on_error = std::make_shared<bool>(IsDuplexSocket());
  command.AddFlag(
      "--reset-on-error,!--no-reset-on-error", *resets_on_error,
      "Reset a TCP stdout also after a failure before any output (default if it is stdin too)");
  return [resets_on_error](const StreamConnector& connect) {
    StandardOutput output(*resets_on_error);
    const off_t input_offset = lseek(STDIN_FILENO, 0, SEEK_CUR);
    return connect()
        .and_then([&](client::Stream stream) { return BridgeStandardStreams(stream, output); })
        .or_else([&](const Error& error) {
          // A retry needs all of the input. This has no effect on a pipe or a socket.
          if (!error.peer_may_have_data && error.code != ErrorCode::kIo) {
            lseek(STDIN_FILENO, input_offset, SEEK_SET);
          }
        });
  };
}

}  // namespace vantage
