#pragma once

#include <deque>
#include <stop_token>

#include "io/socket_io.h"
#include "transfer/peer_protocol.h"

namespace vantage::transfer {

// Outlives the attempts of one `get`.
struct PeerOptions {
  std::filesystem::path socket_path;
  std::string origin;
  std::string share;
  std::optional<Bandwidth> max_rate;
  std::stop_token stop_token;
  bool is_volume_permanent = false;
  // A download fails if its daemon sends no piece for this long.
  Duration stall_timeout{};
  // With `any:`. While the origin's disk is stalled, a download fails with kUnreachable as soon as
  // this returns true.
  std::function<bool()> has_other_origin = [] { return false; };
  std::chrono::steady_clock::time_point resumption_time;

  // Call it when a swarm has failed in a way that only the origin's stream can cure or explain.
  void Suspend() { resumption_time = std::chrono::steady_clock::now() + 5min; }
  bool IsSuspended() const { return std::chrono::steady_clock::now() < resumption_time; }
};

// A command's end of the socket of peer_protocol.h. Its calls block. A stop request fails the
// running call and all later ones.
class PeerSocket {
 public:
  struct Frame {
    PeerFrame type{};
    Bytes payload;
  };

  // `options` must outlive the socket. It supplies the origin and the share of `request`.
  static Result<std::unique_ptr<PeerSocket>> Join(PeerOptions& options, JoinRequest request);
  PeerSocket(PeerOptions& options, Descriptor socket);

  // The number of descriptors that the daemon takes.
  uint64_t GetMaxFileCount() const { return max_file_count_; }
  Result<> SendLayout(const PieceLayout& layout);
  // Starts fetching the pieces for which `get_need` returns a size, and returns those.
  Result<swarm::PieceSet> StartDownload(
      const PieceLayout& layout, std::optional<Bandwidth> max_rate,
      const std::function<swarm::PieceNeed(swarm::PieceIndex index)>& get_need);
  // Runs until `store_piece` has returned true for each of `missing_pieces`. It returns false for
  // an invalid payload.
  using PieceHandler =
      std::function<Result<bool>(const swarm::PieceMessage& piece, bool is_from_peer)>;
  Result<> ReceivePieces(swarm::PieceSet missing_pieces, const PieceHandler& store_piece);

  // The frame leaves with the next Send(), or before Receive() waits. Each write wakes the daemon.
  void QueueFrame(PeerFrame type, ByteView payload);
  // `file` accompanies the frame unless it is null.
  Result<> Send(PeerFrame type, ByteView payload = {}, const File* file = nullptr);
  // Returns nothing if no byte arrives for `timeout`.
  Result<std::optional<Frame>> Receive(Duration timeout);

 private:
  Result<Frame> ReceivePiece();
  Result<> Flush(const File* file = nullptr);
  // Returns false after `timeout`.
  bool WaitUntilReady(SocketEvents awaited, Duration timeout) const;

  PeerOptions& options_;
  Descriptor socket_;
  uint64_t max_file_count_ = 0;
  // From kOriginStall until the origin's next piece.
  bool is_origin_stalled_ = false;
  std::stop_callback<std::function<void()>> stop_callback_;
  swarm::FrameParser parser_{kMaxPeerFrameSize};
  std::deque<Frame> frames_;
  Bytes buffer_;
  Bytes output_;
};

}  // namespace vantage::transfer
