#include "transfer/peer_source.h"

#include <algorithm>
#include <atomic>

#include "io/system.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// Pieces arrive in random order, and reopening a staged file takes ten system calls.
constexpr size_t kMaxOpenFileCount = 32;
constexpr size_t kDescriptorLimitPerOpenFile = 32;

// Of all downloads of the process, which has one for each mirror.
std::atomic<size_t> total_open_file_count = 0;

size_t GetMaxOpenFileCount() {
  static const size_t kMaxCount =
      std::min(RaiseDescriptorLimit() / kDescriptorLimitPerOpenFile, kMaxOpenFileCount);
  return kMaxCount;
}

}  // namespace

PeerSource::~PeerSource() { total_open_file_count -= open_files_.size(); }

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
  PeerSocket& socket = session_.GetSocket();
  ASSIGN_OR_RETURN(swarm::PieceSet missing_pieces,
                   socket.StartDownload(session_.GetLayout().layout, session_.GetMaxRate(),
                                        std::bind_front(&PeerSource::GetNeed, this)));
  std::vector<swarm::PieceIndex> present_pieces;
  for (swarm::PieceIndex index = 0; index < missing_pieces.GetPieceCount(); ++index) {
    if (!missing_pieces.Contains(index)) {
      present_pieces.push_back(index);
    }
  }
  RETURN_IF_ERROR(session_.OfferPieces(present_pieces));
  return socket.ReceivePieces(std::move(missing_pieces),
                              std::bind_front(&PeerSource::StorePiece, this));
}

std::span<PeerSource::Target> PeerSource::FindTargets(size_t chunk_index) {
  return std::ranges::equal_range(targets_, chunk_index, {}, &Target::chunk_index);
}

swarm::PieceNeed PeerSource::GetNeed(swarm::PieceIndex index) {
  const PieceLayout& layout = session_.GetLayout().layout;
  const std::span<const PieceChunk> chunks = layout.GetPieceChunks(index);
  swarm::PieceNeed need{.selection = Bytes((chunks.size() + 7) / 8)};
  for (size_t offset = 0; offset < chunks.size(); ++offset) {
    if (!FindTargets(layout.GetPieceStart(index) + offset).empty()) {
      need.size += chunks[offset].chunk.size;
      need.selection[offset / 8] |= 1 << (offset % 8);
    }
  }
  return need;
}

Result<bool> PeerSource::StorePiece(const swarm::PieceMessage& piece, bool is_from_peer) {
  ASSIGN_OR_RETURN(const bool is_valid, WritePiece(piece.index, piece.data));
  if (is_valid) {
    transaction_.ReportProgress();
    const size_t size = piece.data.size() - 1;
    progress_.transferred_byte_count += size;
    progress_.peer_byte_count += is_from_peer ? size : 0;
    RETURN_IF_ERROR(session_.OfferPieces({&piece.index, 1}));
  }
  return is_valid;
}

Result<bool> PeerSource::WritePiece(swarm::PieceIndex index, ByteView payload) {
  Bytes buffer;
  const Result<ByteView> content = DecodePiece(payload, buffer);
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
      TrackOpenFile(*target.file);
      ASSIGN_OR_RETURN(target.is_written,
                       target.file->WriteChunk(target.offset, located.chunk, data));
      if (!target.is_written) {
        return false;
      }
    }
  }
  return true;
}

void PeerSource::TrackOpenFile(IncomingFile& file) {
  total_open_file_count -= std::erase_if(
      open_files_, [&](const IncomingFile* other) { return other == &file || !other->IsOpen(); });
  if (++total_open_file_count > GetMaxOpenFileCount() && !open_files_.empty()) {
    open_files_.front()->Close();
    open_files_.erase(open_files_.begin());
    --total_open_file_count;
  }
  open_files_.push_back(&file);
}

}  // namespace vantage::transfer
