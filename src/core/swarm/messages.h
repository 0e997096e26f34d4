#pragma once

// The messages of peer distribution. docs/internals/peer-distribution.md specifies them. A decoder
// ignores the bytes after the fields that it knows.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/node_id.h"
#include "base/units.h"
#include "crypto/hash.h"
#include "crypto/keys.h"
#include "membership/certificate.h"
#include "swarm/piece_set.h"

namespace vantage::swarm {

inline constexpr std::string_view kTrackerService = "_tracker";
inline constexpr std::string_view kDenialService = "_denial";
// Not internal, so that its streams need the checks of any application's. No record lists it.
inline constexpr std::string_view kPieceService = "vantage-pieces";

inline constexpr size_t kMaxPayloadSize = size_t{2} << 20;
inline constexpr size_t kMaxSelectionSize = 256;
inline constexpr size_t kMaxCandidateCount = 32;
// The unanswered requests of one stream.
inline constexpr size_t kMaxRequestCount = 512;

// Names one version of one share of one origin.
using SwarmId = Sha256Digest;

SwarmId ComputeSwarmId(NodeId origin, std::string_view share, const Sha256Digest& version);
// Returns the content size at which a piece of a version of `total_size` bytes is complete.
size_t GetTargetPieceSize(uint64_t total_size);

// True if a manifest is worth fetching through a swarm of its own, beside `reader_count` others.
// The origin then sends it only a few times, and as bulk.
constexpr bool IsManifestDistributed(uint64_t manifest_size, uint64_t reader_count) {
  return manifest_size >= (uint64_t{16} << 10) && reader_count >= 2;
}
// Returns the size of each piece but the last of such a manifest.
size_t GetManifestPieceSize(uint64_t manifest_size);

// The origin's statement that a member, with its current groups, may read a swarm's pieces.
struct Grant {
  // On the origin's clock, and compared with no other.
  WallTime issued_at;
  Signature signature{};

  static Grant Issue(const SigningKey& key, const SwarmId& swarm, const CertificateClaims& reader,
                     WallTime now);
  bool IsSignedFor(const VerifyingKey& key, const SwarmId& swarm,
                   const CertificateClaims& reader) const;

  bool operator==(const Grant&) const = default;
};

enum class Reachability : uint8_t { kPublic, kTranslated, kSymmetric };

// Where a member is, and what it can send.
struct MemberProfile {
  Reachability reachability = Reachability::kTranslated;
  // Equal for the members behind one public address, and for those with one nearest office.
  uint64_t site_key = 0;
  uint64_t region_key = 0;
  Bandwidth upload_rate;

  bool operator==(const MemberProfile&) const = default;
};

// A member's periodic request to the tracker. With neither flag, it leaves the swarm.
struct Announcement {
  SwarmId swarm{};
  bool is_downloading = false;
  bool is_serving = false;
  MemberProfile profile;
  uint64_t reader_count = 0;
  uint64_t missing_size = 0;
  // How many of the reply's candidates it will connect to.
  uint8_t vacancy_count = 0;
  // The sources that it has or avoids.
  std::vector<NodeId> known_sources;
  // Those that it could not reach since its last announcement.
  std::vector<NodeId> failed_sources;
  // From a reader, so that an origin that has restarted can still check its access.
  std::string share;

  static Result<Announcement> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Announcement&) const = default;
};

struct Candidate {
  NodeId id{};
  // Its upload rate, divided among its readers and one more.
  Bandwidth expected_rate;
  // The two members' NATs allow no direct path.
  bool needs_relay = false;

  bool operator==(const Candidate&) const = default;
};

// The other members of a swarm.
struct MemberCounts {
  uint64_t reader_count = 0;
  // Those that serve and no longer download.
  uint64_t holder_count = 0;

  bool operator==(const MemberCounts&) const = default;
};

struct TrackerReply {
  enum class Status : uint8_t { kAccepted, kUnknownSwarm, kDenied };
  // Whether the origin serves the pieces itself.
  enum class OriginState : uint8_t { kNoContent, kFull, kAvailable };

  Status status = Status::kUnknownSwarm;
  VerifyingKey origin_key;
  WallTime origin_time;
  // The remaining fields are for kAccepted. The time until the next announcement.
  Duration interval{};
  OriginState origin_state = OriginState::kNoContent;
  MemberCounts counts;
  // Of the readers that started at about the same time, or zero.
  uint64_t median_missing_size = 0;
  // These two are for a member that downloads. The best candidate is first.
  std::optional<Grant> grant;
  std::vector<Candidate> candidates;
  // Set in the swarm of a manifest, whose grants are those of its version.
  std::optional<SwarmId> version_swarm;
  OriginState version_origin_state = OriginState::kNoContent;

  static Result<TrackerReply> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const TrackerReply&) const = default;
};

// The origin's request to kDenialService, at the readers that have lost access and at their
// sources.
struct Denial {
  SwarmId swarm{};
  // Ends the grants of `readers` that were issued until then.
  WallTime origin_time;
  std::vector<NodeId> readers;

  static Result<Denial> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Denial&) const = default;
};

// The frames of a stream to kPieceService. A peer skips a type that it does not know.
enum class FrameType : uint8_t {
  // From the reader. A later kSubscribe renews the grant.
  kSubscribe = 1,
  kRequest = 2,
  kCancel = 3,
  // From the source. The origin has every piece, so its kHave lists those that it has sent.
  kHave = 4,
  kPiece = 5,
  kReject = 6,
  // To the origin: as kRequest, but answered by kDecline if another reader has requested the piece.
  kFirstRequest = 7,
  kDecline = 8,
  // From the origin, without a payload: its disk has stopped answering. The next kPiece ends that.
  kStall = 9,
};

struct Subscription {
  SwarmId swarm{};
  Grant grant;

  static Result<Subscription> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Subscription&) const = default;
};

// The payload of the other frames but kHave and kStall.
struct PieceMessage {
  PieceIndex index = 0;
  // kRequest: the part of the piece that the reader lacks. kPiece: that part. Only a PieceStore
  // and the reader's application interpret them.
  ByteView data;

  static Result<PieceMessage> Decode(ByteView payload);
  Bytes Encode() const;
};

// The payload of kHave. `indices` are ascending and below kMaxPieceCount.
Bytes EncodeIndices(std::span<const PieceIndex> indices);
Result<std::vector<PieceIndex>> DecodeIndices(ByteView payload);

}  // namespace vantage::swarm
