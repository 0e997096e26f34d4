#include "transfer/peer_manifest.h"

#include "file_system/native_file_system.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {

Result<FilePointer> FetchManifestFromPeers(PeerOptions& options, const std::vector<Chunk>& chunks) {
  ASSIGN_OR_RETURN(const PieceLayout layout, BuildManifestLayout(chunks));
  ASSIGN_OR_RETURN(FilePointer file, CreateMemoryFile());
  ASSIGN_OR_RETURN(const std::unique_ptr<PeerSocket> socket,
                   PeerSocket::Join(options, {.version = ComputeManifestDigest(chunks),
                                              .file_count = 1,
                                              .is_manifest = true}));
  RETURN_IF_ERROR(socket->SendLayout(layout));
  RETURN_IF_ERROR(socket->Send(PeerFrame::kFile, EncodeNumbers({0}), file.get()));
  const auto get_need = [&](swarm::PieceIndex index) {
    swarm::PieceNeed need;
    for (const PieceChunk& located : layout.GetPieceChunks(index)) {
      need.size += located.chunk.size;
    }
    return need;
  };
  const auto store_piece = [&](const swarm::PieceMessage& piece, bool) -> Result<bool> {
    Bytes buffer;
    ByteReader reader(DecodePiece(piece.data, buffer).value_or(ByteView()));
    for (const PieceChunk& located : layout.GetPieceChunks(piece.index)) {
      const ByteView data = reader.ReadBytes(located.chunk.size);
      if (Chunk::FromContent(data) != located.chunk) {
        return false;
      }
      RETURN_IF_ERROR(file->Write(located.offset, data));
    }
    socket->QueueFrame(PeerFrame::kHave, swarm::EncodeIndices({&piece.index, 1}));
    return true;
  };
  ASSIGN_OR_RETURN(swarm::PieceSet missing_pieces,
                   socket->StartDownload(layout, std::nullopt, get_need));
  RETURN_IF_ERROR(socket->ReceivePieces(std::move(missing_pieces), store_piece));
  RETURN_IF_ERROR(socket->Send(PeerFrame::kFinish, EncodeNumbers({0})));
  return file;
}

}  // namespace vantage::transfer
