#include "transfer/peer_source.h"

#include <algorithm>

#include "client/local_protocol.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr size_t kMaxNeedsFrameSize = size_t{64} << 10;

}  // namespace

Result<> PeerSource::FetchChunks(ChunkRequest& request) {
  return request.SupplyChunks([&](uint64_t offset, const Chunk& chunk) -> Result<bool> {
    const IndexedLayout& indexed = session_.GetLayout();
    const auto entry = indexed.chunk_indices.find(chunk.digest);
    if (entry == indexed.chunk_indices.end() ||
        indexed.layout.GetChunks()[entry->second].chunk != chunk) {
      return MakeProtocolError("the manifest has two sizes for one digest");
    }
    targets_.push_back({.chunk_index = entry->second, .offset = offset, .file = request.file});
    return true;
  });
}

Result<> PeerSource::Finish() {
  std::ranges::stable_sort(targets_, {}, &Target::chunk_index);
  RETURN_IF_ERROR(StartDownload());
  const Duration timeout = session_.GetOptions().stall_timeout;
  auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!missing_pieces_.IsEmpty()) {
    const Duration remaining_time = deadline - std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(const std::optional<PeerSocket::Frame> frame,
                     session_.GetSocket().Receive(std::max(remaining_time, Duration())));
    if (!frame) {
      return MakeError(ErrorCode::kTimeout, "no piece has arrived for {:.0f} s",
                       ToSeconds(timeout));
    }
    if (frame->type == PeerFrame::kFailure) {
      return tl::unexpected(ConvertFailure(frame->payload));
    }
    if (frame->type == PeerFrame::kOriginPiece || frame->type == PeerFrame::kPeerPiece) {
      RETURN_IF_ERROR(HandlePiece(*frame));
      deadline = std::chrono::steady_clock::now() + timeout;
    }
  }
  return {};
}

std::span<PeerSource::Target> PeerSource::FindTargets(size_t chunk_index) {
  return std::ranges::equal_range(targets_, chunk_index, {}, &Target::chunk_index);
}

Result<> PeerSource::StartDownload() {
  const PieceLayout& layout = session_.GetLayout().layout;
  PeerSocket& socket = session_.GetSocket();
  missing_pieces_ = swarm::PieceSet(layout.GetPieceCount());
  std::vector<swarm::PieceIndex> present_pieces;
  Bytes needs;
  for (swarm::PieceIndex index = 0; index < layout.GetPieceCount(); ++index) {
    const std::span<const PieceChunk> chunks = layout.GetPieceChunks(index);
    swarm::PieceNeed need{.selection = Bytes((chunks.size() + 7) / 8)};
    for (size_t offset = 0; offset < chunks.size(); ++offset) {
      if (!FindTargets(layout.GetPieceStart(index) + offset).empty()) {
        need.size += chunks[offset].chunk.size;
        need.selection[offset / 8] |= 1 << (offset % 8);
      }
    }
    if (need.size == 0) {
      present_pieces.push_back(index);
    } else {
      missing_pieces_.Insert(index);
      EncodeNeed(index, need, needs);
    }
    if (needs.size() >= kMaxNeedsFrameSize || index + 1 == layout.GetPieceCount()) {
      RETURN_IF_ERROR(socket.Send(PeerFrame::kNeeds, std::exchange(needs, {})));
    }
  }
  const Bandwidth max_rate = session_.GetOptions().max_rate.value_or(Bandwidth());
  RETURN_IF_ERROR(socket.Send(PeerFrame::kDownload,
                              EncodeNumbers({static_cast<uint64_t>(max_rate.ToBytesPerSecond())})));
  return session_.OfferPieces(present_pieces);
}

Result<> PeerSource::HandlePiece(const PeerSocket::Frame& frame) {
  ASSIGN_OR_RETURN(const swarm::PieceMessage piece, swarm::PieceMessage::Decode(frame.payload));
  if (!missing_pieces_.Contains(piece.index)) {
    return MakeProtocolError("the daemon has sent a piece that is not needed");
  }
  ASSIGN_OR_RETURN(const bool is_valid, WritePiece(piece.index, piece.data));
  RETURN_IF_ERROR(session_.GetSocket().Send(PeerFrame::kVerdict,
                                            EncodeNumbers({piece.index, is_valid ? 1U : 0U})));
  if (!is_valid) {
    return {};
  }
  missing_pieces_.Erase(piece.index);
  transaction_.ReportProgress();
  const size_t size = piece.data.size() - 1;
  progress_.transferred_byte_count += size;
  progress_.peer_byte_count += frame.type == PeerFrame::kPeerPiece ? size : 0;
  return session_.OfferPieces({&piece.index, 1});
}

Result<bool> PeerSource::WritePiece(swarm::PieceIndex index, ByteView payload) {
  const Result<Bytes> content = DecodePiece(payload);
  if (!content) {
    return false;
  }
  const PieceLayout& layout = session_.GetLayout().layout;
  ByteReader reader(*content);
  for (size_t chunk_index = layout.GetPieceStart(index);
       const PieceChunk& located : layout.GetPieceChunks(index)) {
    const std::span<Target> targets = FindTargets(chunk_index++);
    const ByteView data = reader.ReadBytes(targets.empty() ? 0 : located.chunk.size);
    for (Target& target : targets) {
      if (target.is_written) {
        continue;
      }
      if (open_file_ && open_file_ != target.file) {
        open_file_->Close();
      }
      open_file_ = target.file;
      ASSIGN_OR_RETURN(target.is_written,
                       open_file_->WriteChunk(target.offset, located.chunk, data));
      if (!target.is_written) {
        return false;
      }
    }
  }
  return true;
}

// The next attempt finds out whether the source has changed or the access has ended.
Error PeerSource::ConvertFailure(ByteView payload) {
  ByteReader reader(payload);
  const Error error = local_protocol::ReadError(reader);
  session_.GetOptions().is_disabled |= error.code != ErrorCode::kTimeout;
  return {ErrorCode::kTimeout, error.message};
}

}  // namespace vantage::transfer
