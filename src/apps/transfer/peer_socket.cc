#include "transfer/peer_socket.h"

#include "client/local_protocol.h"
#include "file_system/posix_file_system.h"
#include "io/local_socket.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr Duration kOriginPollInterval = 1s;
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
                   ConnectLocalSocket(GetPeerSocketPath(options.socket_path)));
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
      stop_callback_(options.stop_token, [this] { ShutdownSocket(socket_.Get()); }) {}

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
    QueueFrame(PeerFrame::kVerdict, EncodeNumbers({piece.index, is_valid ? 1U : 0U}));
    if (is_valid) {
      missing_pieces.Erase(piece.index);
    }
  }
  return Flush();
}

// Each failure is transient. The next attempt finds out whether the source has changed or the
// access has ended.
Result<PeerSocket::Frame> PeerSocket::ReceivePiece() {
  const auto deadline = std::chrono::steady_clock::now() + options_.stall_timeout;
  while (true) {
    const Duration remaining_time = deadline - std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(std::optional<Frame> frame,
                     Receive(std::clamp(remaining_time, Duration(), kOriginPollInterval)));
    is_origin_stalled_ |= frame && frame->type == PeerFrame::kOriginStall;
    if (is_origin_stalled_ && (!frame || frame->type == PeerFrame::kOriginStall) &&
        options_.has_other_origin()) {
      return MakeError(ErrorCode::kUnreachable, "the disk of the share at {} does not answer",
                       options_.origin);
    }
    if (!frame && remaining_time > kOriginPollInterval) {
      continue;
    }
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
    is_origin_stalled_ &= frame->type != PeerFrame::kOriginPiece;
    if (frame->type == PeerFrame::kOriginPiece || frame->type == PeerFrame::kPeerPiece) {
      return std::move(*frame);
    }
  }
}

void PeerSocket::QueueFrame(PeerFrame type, ByteView payload) {
  const Bytes header = swarm::FrameParser::EncodeHeader(static_cast<uint8_t>(type), payload.size());
  output_.insert(output_.end(), header.begin(), header.end());
  output_.insert(output_.end(), payload.begin(), payload.end());
}

Result<> PeerSocket::Send(PeerFrame type, ByteView payload, const File* file) {
  // The daemon assigns a descriptor to the frame that it arrives with.
  RETURN_IF_ERROR(file != nullptr ? Flush() : Result<>());
  QueueFrame(type, payload);
  return Flush(file);
}

Result<> PeerSocket::Flush(const File* file) {
  const Bytes frames = std::exchange(output_, {});
  for (ByteView rest = frames; !rest.empty();) {
    const ssize_t size = file != nullptr
                             ? SendWithDescriptor(socket_.Get(), rest, GetFileDescriptor(*file))
                             : SendBytes(socket_.Get(), rest.data(), rest.size());
    if (size > 0) {
      rest = rest.subspan(size);
      file = nullptr;
    } else if (errno != EAGAIN || !WaitUntilReady({.is_writable = true}, kSendTimeout)) {
      ShutdownSocket(socket_.Get());
      return MakeSocketError();
    }
  }
  return {};
}

Result<std::optional<PeerSocket::Frame>> PeerSocket::Receive(Duration timeout) {
  buffer_.resize(kReadSize);
  RETURN_IF_ERROR(frames_.empty() ? Flush() : Result<>());
  while (frames_.empty()) {
    const ssize_t size = ReceiveBytes(socket_.Get(), buffer_.data(), buffer_.size());
    if (size < 0 && errno == EAGAIN) {
      if (!WaitUntilReady({.is_readable = true}, timeout)) {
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

bool PeerSocket::WaitUntilReady(SocketEvents awaited, Duration timeout) const {
  const SocketEvents events = WaitForSocket(
      socket_.Get(), awaited,
      std::chrono::floor<std::chrono::milliseconds>(std::min<Duration>(timeout, 24h)));
  return events.is_readable || events.is_writable;
}

}  // namespace vantage::transfer
