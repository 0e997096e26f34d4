#include "io/local_socket.h"

#include <bit>
#include <sstream>

#include "io/durable_file.h"
#include "io/system.h"
#include "io/windows/pipe.h"
#include "io/windows/security.h"

namespace vantage {
namespace {

constexpr DWORD kPipeBufferSize = 256 << 10;
constexpr DWORD kBusyTimeoutMilliseconds = 30'000;
constexpr size_t kMaxAddressSize = 256;

// The content of the file at a socket's path. All users share the names of pipes, so a name is
// random, and a client checks the owner of the pipe that it has reached.
struct PipeAddress {
  static PipeAddress Load(const std::filesystem::path& path) {
    PipeAddress address;
    const Bytes content = ReadBoundedFile(path, kMaxAddressSize).value_or(Bytes());
    std::istringstream(std::string(AsText(content))) >> std::hex >> address.id >> address.owner;
    return address;
  }
  Result<> Save(const std::filesystem::path& path) const {
    return ReplacePublicFile(path, AsBytes(fmt::format("{:x} {}\n", id, owner)));
  }
  std::wstring GetName() const { return ToUtf16(fmt::format(R"(\\.\pipe\vantage-{:016x})", id)); }

  uint64_t id = 0;
  std::string owner;
};

Descriptor OpenPipe(const std::filesystem::path& path) {
  const PipeAddress address = PipeAddress::Load(path);
  if (address.owner.empty()) {
    errno = errno == EACCES ? EACCES : ENOENT;
    return {};
  }
  Descriptor pipe;
  do {
    // The daemon may learn who its client is, but not act as that user.
    pipe = AdoptHandle(CreateFileW(
        address.GetName().c_str(), GENERIC_READ | FILE_WRITE_DATA, 0, nullptr, OPEN_EXISTING,
        FILE_FLAG_OVERLAPPED | SECURITY_SQOS_PRESENT | SECURITY_IDENTIFICATION, nullptr));
  } while (!pipe.IsOpen() && errno == -ERROR_PIPE_BUSY &&
           CheckWin32Call(WaitNamedPipeW(address.GetName().c_str(), kBusyTimeoutMilliseconds)));
  if (pipe.IsOpen() && GetOwnerSid(ToHandle(pipe)) != address.owner) {
    errno = ENOENT;
    return {};
  }
  return pipe;
}

}  // namespace

Result<Descriptor> ConnectLocalSocket(const std::filesystem::path& path) {
  if (Descriptor connection = Pipe::Register(OpenPipe(path)); connection.IsOpen()) {
    return connection;
  }
  if (errno == EACCES) {
    return MakeError(
        ErrorCode::kDenied,
        R"(only administrators, the daemon's user and, for the service, the group "{}" may use {})",
        ToUtf8(kUserGroupName), path.string());
  }
  const std::string reason = DescribeErrorNumber(errno);
  return MakeError(ErrorCode::kUnreachable, "cannot reach the daemon at {}: {}; is it running?",
                   path.string(), reason);
}

Result<Descriptor> ListenOnLocalSocket(const std::filesystem::path& path) {
  if (IsExistingPath(path) && PipeAddress::Load(path).owner.empty()) {
    return MakeError(ErrorCode::kIo, "{} exists and is no socket", path.string());
  }
  if (OpenPipe(path).IsOpen()) {
    return MakeError(ErrorCode::kIo, "another process is running with socket {}", path.string());
  }
  const PipeAddress address{std::bit_cast<uint64_t>(SystemRandom().DrawBytes<8>()), GetUserSid()};
  auto create_instance = [name = address.GetName(), security = SecurityAttributes::ForPipe(path),
                          first_flag = FILE_FLAG_FIRST_PIPE_INSTANCE]() mutable {
    return AdoptHandle(CreateNamedPipeW(
        name.c_str(), PIPE_ACCESS_DUPLEX | FILE_FLAG_OVERLAPPED | std::exchange(first_flag, 0),
        PIPE_REJECT_REMOTE_CLIENTS, PIPE_UNLIMITED_INSTANCES, kPipeBufferSize, kPipeBufferSize, 0,
        security.Get()));
  };
  Descriptor first_instance = create_instance();
  Descriptor listener = Pipe::Register(std::move(first_instance), create_instance);
  if (!listener.IsOpen()) {
    const int error_number = errno;
    return MakeSystemError("listen on " + path.string(), error_number);
  }
  return address.Save(path).map([&] { return std::move(listener); });
}

bool IsPeerAdministrator(int socket) {
  if (!Pipe::Find(socket)->ImpersonateClient()) {
    return false;
  }
  HANDLE handle = nullptr;
  OpenThreadToken(GetCurrentThread(), TOKEN_QUERY, /*OpenAsSelf=*/TRUE, &handle);
  CheckInvariant(RevertToSelf() != FALSE, "the impersonation of a client ends");
  const Descriptor token = AdoptHandle(handle);
  return token.IsOpen() && (IsAdministratorToken(handle) || GetUserSid(handle) == GetUserSid());
}

// The service may not take a handle from a user's process.
bool CanPassDescriptors() { return false; }

ssize_t SendWithDescriptor(int socket, ByteView data, int /*descriptor*/) {
  return SendBytes(socket, data.data(), data.size());
}

ssize_t ReceiveWithDescriptor(int socket, MutableByteView buffer, Descriptor& /*descriptor*/) {
  return ReceiveBytes(socket, buffer.data(), buffer.size());
}

}  // namespace vantage
