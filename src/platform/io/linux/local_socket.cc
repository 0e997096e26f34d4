#include "io/local_socket.h"

#include <fcntl.h>
#include <grp.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>

namespace vantage {
namespace {

// Calls connect() or bind() and returns errno, or zero. sockaddr_un holds only 107 bytes, so the
// directory is named through a descriptor.
int CallWithAddress(int (*function)(int, const sockaddr*, socklen_t), const Descriptor& socket,
                    const std::filesystem::path& path) {
  const Descriptor directory(open((path.parent_path() / ".").c_str(), O_PATH | O_CLOEXEC));
  if (!directory.IsOpen() || !socket.IsOpen()) {
    return errno;
  }
  const std::string short_path =
      fmt::format("/proc/self/fd/{}/{}", directory.Get(), path.filename().native());
  sockaddr_un address{.sun_family = AF_UNIX};
  if (short_path.size() >= sizeof(address.sun_path)) {
    return ENAMETOOLONG;
  }
  short_path.copy(address.sun_path, short_path.size());
  const int status = function(socket.Get(), reinterpret_cast<sockaddr*>(&address), sizeof(address));
  return status == 0 ? 0 : errno;
}

// Says who may pass the deepest component of `path` that this user can see, which denied the
// access.
std::string DescribeRequiredAccess(std::filesystem::path path) {
  struct stat status = {};
  while (stat(path.c_str(), &status) != 0 && path.has_relative_path()) {
    path = path.parent_path();
  }
  group entry{};
  group* found_entry = nullptr;
  std::array<char, 16'384> buffer;
  getgrgid_r(status.st_gid, &entry, buffer.data(), buffer.size(), &found_entry);
  const std::string name = found_entry != nullptr ? entry.gr_name : std::to_string(status.st_gid);
  if ((status.st_mode & (S_ISDIR(status.st_mode) ? S_IXGRP : S_IWGRP)) == 0) {
    return fmt::format(R"({} has mode {:04o}, which also excludes its group "{}")", path.native(),
                       status.st_mode & ALLPERMS, name);
  }
  return fmt::format(R"(this user is not in the group "{}")", name);
}

}  // namespace

Result<Descriptor> ConnectLocalSocket(const std::filesystem::path& path) {
  Descriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int error_number = CallWithAddress(connect, connection, path);
  if (error_number == 0) {
    // One connection can feed hundreds of streams, and a turn of the daemon gets only what is
    // queued.
    constexpr int kSendBufferSize = 1 << 20;
    setsockopt(connection.Get(), SOL_SOCKET, SO_SNDBUF, &kSendBufferSize, sizeof(kSendBufferSize));
    return connection;
  }
  if (error_number == EACCES) {
    return MakeError(ErrorCode::kDenied, "only the daemon's user and group may use {}: {}",
                     path.native(), DescribeRequiredAccess(path));
  }
  if (error_number == EMFILE || error_number == ENFILE) {
    return MakeSystemError(fmt::format("connect to {}", path.native()), error_number);
  }
  return MakeError(ErrorCode::kUnreachable, "cannot reach the daemon at {}: {}; is it running?",
                   path.native(), std::generic_category().message(error_number));
}

Result<Descriptor> ListenOnLocalSocket(const std::filesystem::path& path) {
  if (std::error_code error; std::filesystem::is_socket(path, error)) {
    const int error_number = CallWithAddress(
        connect, Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)), path);
    if (error_number == 0 || error_number == EAGAIN) {
      return MakeError(ErrorCode::kIo, "another process is running with socket {}", path.native());
    }
    unlink(path.c_str());
  }
  Descriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (const int error_number = CallWithAddress(bind, listener, path); error_number != 0) {
    return MakeSystemError(fmt::format("bind {}", path.native()), error_number);
  }
  // Nobody can connect before listen(), so the initial mode grants nothing.
  if (chmod(path.c_str(), 0660) != 0 || listen(listener.Get(), SOMAXCONN) != 0) {
    return MakeSystemError(fmt::format("listen on {}", path.native()), errno);
  }
  return listener;
}

bool IsPeerAdministrator(int socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         (peer.uid == 0 || peer.uid == geteuid());
}

bool CanPassDescriptors() { return true; }

ssize_t SendWithDescriptor(int socket, ByteView data, int descriptor) {
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
  iovec part{const_cast<uint8_t*>(data.data()), data.size()};
  const msghdr message{.msg_iov = &part,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof(descriptor));
  const ssize_t size = sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  // The user has too many descriptors in transit.
  return size < 0 && errno == ETOOMANYREFS ? SendBytes(socket, data.data(), data.size()) : size;
}

ssize_t ReceiveWithDescriptor(int socket, MutableByteView buffer, Descriptor& descriptor) {
  // The kernel closes the descriptors that do not fit.
  alignas(cmsghdr) std::array<uint8_t, CMSG_LEN(sizeof(int))> control{};
  iovec part{buffer.data(), buffer.size()};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket, &message, MSG_CMSG_CLOEXEC);
  if (const cmsghdr* header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
      header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    int value = -1;
    std::memcpy(&value, CMSG_DATA(header), sizeof(value));
    descriptor = Descriptor(value);
  }
  return size;
}

}  // namespace vantage
