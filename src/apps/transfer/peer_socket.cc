#include "transfer/peer_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "client/local_protocol.h"
#include "client/unix_socket.h"
#include "file_system/posix_file_system.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr Duration kSendTimeout = 10s;
constexpr Duration kJoinTimeout = 5s;
constexpr size_t kChunksPerFrame = 2048;
constexpr size_t kMaxNeedsFrameSize = size_t{64} << 10;
constexpr size_t kReadSize = size_t{256} << 10;

tl::unexpected<Error> MakeSocketError() {
  return MakeError(ErrorCode::kReset, "the daemon no longer fetches from peers");
}

}  // namespace

Result<std::unique_ptr<PeerSocket>> PeerSocket::Join(PeerOptions& options, JoinRequest request) {
  ASSIGN_OR_RETURN(Descriptor descriptor,
                   ConnectUnixSocket(GetPeerSocketPath(options.socket_path)));
  auto socket = std::make_unique<PeerSocket>(options, std::move(descriptor));
  request.origin = options.origin;
  request.share = options.share;
  RETURN_IF_ERROR(socket->Send(PeerFrame::kJoin, request.Encode()));
  ASSIGN_OR_RETURN(const std::optional<Frame> reply, socket->Receive(kJoinTimeout));
  if (!reply || reply->type != PeerFrame::kJoined) {
    return MakeSocketError();
  }
  socket->max_file_count_ = ByteReader(reply->payload).ReadVarint();
  return socket;
}

PeerSocket::PeerSocket(PeerOptions& options, Descriptor socket)
    : options_(options),
      socket_(std::move(socket)),
      stop_callback_(options.stop_token, [this] { shutdown(socket_.Get(), SHUT_RDWR); }) {}

Result<> PeerSocket::SendLayout(const PieceLayout& layout) {
  for (std::span<const PieceChunk> chunks = layout.GetChunks(); !chunks.empty();) {
    const size_t count = std::min(chunks.size(), kChunksPerFrame);
    RETURN_IF_ERROR(Send(PeerFrame::kChunks, EncodeChunks(chunks.first(count))));
    chunks = chunks.subspan(count);
  }
  return Send(PeerFrame::kServe);
}

Result<swarm::PieceSet> PeerSocket::StartDownload(
    const PieceLayout& layout, std::optional<Bandwidth> max_rate,
    const std::function<swarm::PieceNeed(swarm::PieceIndex index)>& get_need) {
  swarm::PieceSet missing_pieces(layout.GetPieceCount());
  Bytes needs;
  for (swarm::PieceIndex index = 0; index < layout.GetPieceCount(); ++index) {
    if (const swarm::PieceNeed need = get_need(index); need.size > 0) {
      missing_pieces.Insert(index);
      EncodeNeed(index, need, needs);
    }
    if (needs.size() >= kMaxNeedsFrameSize || index + 1 == layout.GetPieceCount()) {
      RETURN_IF_ERROR(Send(PeerFrame::kNeeds, std::exchange(needs, {})));
    }
  }
  const auto rate = static_cast<uint64_t>(max_rate.value_or(Bandwidth()).ToBytesPerSecond());
  RETURN_IF_ERROR(Send(PeerFrame::kDownload, EncodeNumbers({rate})));
  return missing_pieces;
}

Result<> PeerSocket::ReceivePieces(swarm::PieceSet missing_pieces,
                                   const PieceHandler& store_piece) {
  while (!missing_pieces.IsEmpty()) {
    ASSIGN_OR_RETURN(const Frame frame, ReceivePiece());
    ASSIGN_OR_RETURN(const swarm::PieceMessage piece, swarm::PieceMessage::Decode(frame.payload));
    if (!missing_pieces.Contains(piece.index)) {
      return MakeProtocolError("the daemon has sent a piece that is not needed");
    }
    ASSIGN_OR_RETURN(const bool is_valid, store_piece(piece, frame.type == PeerFrame::kPeerPiece));
    RETURN_IF_ERROR(Send(PeerFrame::kVerdict, EncodeNumbers({piece.index, is_valid ? 1U : 0U})));
    if (is_valid) {
      missing_pieces.Erase(piece.index);
    }
  }
  return {};
}

// Each failure is transient. The next attempt finds out whether the source has changed or the
// access has ended.
Result<PeerSocket::Frame> PeerSocket::ReceivePiece() {
  const auto deadline = std::chrono::steady_clock::now() + options_.stall_timeout;
  while (true) {
    const Duration remaining_time = deadline - std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(std::optional<Frame> frame, Receive(std::max(remaining_time, Duration())));
    if (!frame) {
      return MakeError(ErrorCode::kTimeout, "no piece has arrived for {:.0f} s",
                       ToSeconds(options_.stall_timeout));
    }
    if (frame->type == PeerFrame::kFailure) {
      ByteReader reader(frame->payload);
      const Error error = local_protocol::ReadError(reader);
      if (error.code != ErrorCode::kTimeout) {
        options_.Suspend();
      }
      return MakeError(ErrorCode::kTimeout, "{}", error.message);
    }
    if (frame->type == PeerFrame::kOriginPiece || frame->type == PeerFrame::kPeerPiece) {
      return std::move(*frame);
    }
  }
}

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
