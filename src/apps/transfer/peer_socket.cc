#include "transfer/peer_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "file_system/posix_file_system.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr Duration kSendTimeout = 10s;
constexpr size_t kReadSize = size_t{256} << 10;

tl::unexpected<Error> MakeSocketError() {
  return MakeError(ErrorCode::kReset, "the daemon no longer fetches from peers");
}

}  // namespace

PeerSocket::PeerSocket(Descriptor socket, const std::stop_token& stop_token)
    : socket_(std::move(socket)),
      stop_callback_(stop_token, [this] { shutdown(socket_.Get(), SHUT_RDWR); }) {}

Result<> PeerSocket::Send(PeerFrame type, ByteView payload, const File* file) {
  Bytes frame = swarm::FrameParser::EncodeHeader(static_cast<uint8_t>(type), payload.size());
  frame.insert(frame.end(), payload.begin(), payload.end());
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
  iovec part{};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  if (file != nullptr) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {
        .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    const int descriptor = GetFileDescriptor(*file);
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof(descriptor));
  }
  for (MutableByteView rest = frame; !rest.empty();) {
    part = {rest.data(), rest.size()};
    const ssize_t size = sendmsg(socket_.Get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size > 0) {
      rest = rest.subspan(size);
    }
    // The user has too many descriptors in transit, so the daemon does without this one.
    if (size > 0 || errno == ETOOMANYREFS) {
      message.msg_control = nullptr;
      message.msg_controllen = 0;
    } else if (errno != EAGAIN || !WaitUntilReady(POLLOUT, kSendTimeout)) {
      shutdown(socket_.Get(), SHUT_RDWR);
      return MakeSocketError();
    }
  }
  return {};
}

Result<std::optional<PeerSocket::Frame>> PeerSocket::Receive(Duration timeout) {
  buffer_.resize(kReadSize);
  while (frames_.empty()) {
    const ssize_t size = recv(socket_.Get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) {
      if (!WaitUntilReady(POLLIN, timeout)) {
        return std::nullopt;
      }
    } else if (size <= 0) {
      return MakeSocketError();
    } else {
      RETURN_IF_ERROR(
          parser_.Parse(ByteView(buffer_).first(size), [this](uint8_t type, ByteView payload) {
            frames_.push_back({PeerFrame{type}, CopyBytes(payload)});
            return Result<>();
          }));
    }
  }
  Frame frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

bool PeerSocket::WaitUntilReady(int16_t events, Duration timeout) const {
  pollfd request{.fd = socket_.Get(), .events = events};
  return poll(&request, 1, static_cast<int>(std::min<Duration>(timeout, 24h) / 1ms)) != 0;
}

}  // namespace vantage::transfer
