#pragma once

// The protocol between a `get` and the swarm in its own daemon, in the frames of
// swarm::FrameParser. docs/internals/peer-distribution.md specifies it.

#include <filesystem>
#include <optional>

#include "swarm/download.h"
#include "transfer/piece_layout.h"

namespace vantage::transfer {

inline constexpr uint8_t kPeerProtocolVersion = 1;
inline constexpr size_t kMaxPeerFrameSize = swarm::kMaxPayloadSize + 64;

// Returns the path of the daemon's socket for this protocol.
std::filesystem::path GetPeerSocketPath(const std::filesystem::path& api_socket_path);

enum class PeerFrame : uint8_t {
  // From the command. The daemon answers kJoin with kJoined, or closes the socket.
  kJoin = 1,
  // The next chunks of the layout, and its end.
  kChunks = 2,
  kServe = 3,
  // A file index, with a descriptor that is open for reading.
  kFile = 4,
  // Ascending indices of the pieces that those files now hold.
  kHave = 5,
  // The next pieces to fetch, and the rate limit that starts fetching them.
  kNeeds = 6,
  kDownload = 7,
  // The index of a kPiece, and whether it was valid.
  kVerdict = 8,
  // The transfer has committed. One byte says whether its file system stays mounted.
  kFinish = 9,

  // From the daemon. The number of descriptors that it takes.
  kJoined = 10,
  kCounts = 11,
  // As swarm::PieceMessage.
  kOriginPiece = 12,
  kPeerPiece = 13,
  kFailure = 14,
  // See DownloadObserver::HandleOriginStall().
  kOriginStall = 15,
};

struct JoinRequest {
  std::string origin;
  std::string share;
  Version version{};
  // As in the Header.
  uint64_t file_count = 0;
  uint64_t total_size = 0;
  // False if the command has nothing to add to an earlier one's files.
  bool replaces_holding = true;
  // Its one file has no name, and still does not count as deleted.
  bool is_manifest = false;

  static Result<JoinRequest> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const JoinRequest&) const = default;
};

Bytes EncodeChunks(std::span<const PieceChunk> chunks);
// Appends them to `layout`.
Result<> DecodeChunks(ByteView payload, PieceLayout& layout);

// Appends to the payload of a kNeeds.
void EncodeNeed(swarm::PieceIndex index, const swarm::PieceNeed& need, Bytes& payload);
// Sets elements of `needs`, which has one for each piece.
Result<> DecodeNeeds(ByteView payload, std::vector<swarm::PieceNeed>& needs);

// The payloads of the other frames are varints.
Bytes EncodeNumbers(std::initializer_list<uint64_t> numbers);

}  // namespace vantage::transfer
