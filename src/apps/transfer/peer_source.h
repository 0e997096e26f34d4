#pragma once

#include <memory>
#include <vector>

#include "transfer/chunk_source.h"
#include "transfer/peer_session.h"

namespace vantage::transfer {

// Takes every remaining chunk from the swarm, in Finish(), and serves each piece once it is staged.
class PeerSource final : public ChunkSource {
 public:
  // `session` must be active.
  PeerSource(PeerSession& session, Transaction& transaction, Progress& progress)
      : session_(session), transaction_(transaction), progress_(progress) {}
  PeerSource(const PeerSource&) = delete;
  PeerSource& operator=(const PeerSource&) = delete;
  ~PeerSource() override;

  Result<> FetchChunks(ChunkRequest& request) override;
  Result<> Finish() override;

 private:
  // A position that lacks a chunk of the layout.
  struct Target {
    uint32_t chunk_index = 0;
    bool is_written = false;
    uint64_t offset = 0;
    std::shared_ptr<IncomingFile> file;
  };

  std::span<Target> FindTargets(size_t chunk_index);
  swarm::PieceNeed GetNeed(swarm::PieceIndex index);
  Result<bool> StorePiece(const swarm::PieceMessage& piece, bool is_from_peer);
  // Returns false unless `payload` has the needed chunks of the piece.
  Result<bool> WritePiece(swarm::PieceIndex index, ByteView payload);
  // Call before a write to `file`. Closes the least recently written file if the process has too
  // many open. Each download can keep one.
  void TrackOpenFile(IncomingFile& file);

  PeerSession& session_;
  Transaction& transaction_;
  Progress& progress_;
  // Sorted by chunk from the start of Finish().
  std::vector<Target> targets_;
  // No other file is open. The latest to be written is last.
  std::vector<IncomingFile*> open_files_;
};

}  // namespace vantage::transfer
