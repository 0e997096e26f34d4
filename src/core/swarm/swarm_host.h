#pragma once

#include <map>
#include <memory>
#include <set>

#include "directory/rpc.h"
#include "swarm/download.h"
#include "swarm/grant_table.h"
#include "swarm/piece_server.h"
#include "swarm/tracker.h"

namespace vantage::swarm {

class SwarmHost;

// This node's membership in the swarm of another node's share. It starts as a reader that fetches
// from the origin by other means. Destruction leaves the swarm.
class Participant {
 public:
  using CountCallback = std::function<void(const MemberCounts& counts)>;

  // `count_callback` gets each answer of the tracker, and must not destroy the participant.
  // A reader names the swarm's `share`.
  Participant(SwarmHost& host, const SwarmId& swarm, NodeId origin, CountCallback count_callback,
              std::string share = {});
  Participant(const Participant&) = delete;
  Participant& operator=(const Participant&) = delete;
  ~Participant();

  // Serves the pieces that AddPiece() names from now on.
  void StartServing(std::shared_ptr<PieceStore> store, size_t piece_count);
  void AddPiece(PieceIndex index);
  // `observer` must outlive the participant or FinishReading().
  void StartDownload(std::vector<PieceNeed> needs, std::optional<Bandwidth> max_rate,
                     DownloadObserver& observer);
  // See Download::FinishPiece().
  bool FinishPiece(PieceIndex index, bool is_valid);
  // Ends the download and the callbacks. Serving continues.
  void FinishReading();
  // True once the origin has refused this node.
  bool IsDenied() const { return is_denied_; }

 private:
  friend class SwarmHost;

  // Returns what the swarm of this version's manifest has recently learned, as a reply for this
  // one.
  std::optional<TrackerReply> FindManifestReply() const;
  void CheckCandidates();
  bool IsServing() const;
  void Announce();
  void HandleReply(const std::optional<TrackerReply>& reply);
  void HandleDenial(const Denial& denial);
  // Announces within `delay`, or right after an outstanding announcement.
  void RequestAnnouncement(Duration delay = {});
  // For a change that no reader waits for. It is zero in a small swarm, and in a large one usually
  // beyond the next regular announcement.
  Duration GetChangeDelay() const;

  SwarmHost& host_;
  const SwarmId swarm_;
  const NodeId origin_;
  const std::string share_;
  CountCallback count_callback_;
  std::optional<Download> download_;
  // Until there is a download.
  std::optional<TrackerReply> last_reply_;
  // Of a manifest: the last reply with a grant, and the sources at the download's end.
  std::optional<TrackerReply> manifest_reply_;
  Instant manifest_reply_time_;
  std::vector<Candidate> last_sources_;
  bool is_reading_ = true;
  bool is_denied_ = false;
  bool is_announcing_ = false;
  bool has_announced_serving_ = false;
  bool has_announced_readers_ = false;
  // By when a change since the last announcement must be announced.
  Instant change_deadline_ = kDistantFuture;
  // See Tracker::GetActiveInterval().
  Duration active_interval_{};
  Duration retry_delay_{};
  Timer timer_;
  Timer candidate_timer_;
  // Expires with the participant, which a call to the tracker can outlive.
  std::shared_ptr<Participant*> self_ = std::make_shared<Participant*>(this);
};

// Peer distribution at one node: the swarms of its own shares, and what its participants have in
// common. It performs no I/O. It must outlive the participants, of which a swarm has at most one.
class SwarmHost {
 public:
  using ShareCheck = std::function<bool(const std::string& share, const Certificate& reader)>;

  // `key` signs the grants. `runtime` and `node` must outlive the host.
  SwarmHost(Runtime& runtime, Node& node, const SigningKey& key);
  SwarmHost(const SwarmHost&) = delete;
  SwarmHost& operator=(const SwarmHost&) = delete;
  ~SwarmHost();

  // Also ends the streams and the grants of the readers that a ReaderCheck no longer allows.
  void SetLimits(const OwnerLimits& limits);
  // Decides on the readers of the swarms that are not published, as after a restart.
  void SetShareCheck(ShareCheck check) { is_share_allowed_ = std::move(check); }
  uint64_t GetServedSize() const { return server_.GetServedSize(); }

  // Call when `reader` learns of `swarm`. Starts or continues to track its members, for as long as
  // `is_reader_allowed` holds for them, and returns the others. `content_callback` runs whenever a
  // reader has other members and AddContent() is due. A manifest names its `version_swarm`.
  MemberCounts Publish(const SwarmId& swarm, NodeId reader,
                       PieceServer::ReaderCheck is_reader_allowed,
                       std::function<void()> content_callback,
                       const std::optional<SwarmId>& version_swarm);
  // Makes this node a source of a published swarm, until it has had no reader for a few seconds.
  void AddContent(const SwarmId& swarm, std::shared_ptr<PieceStore> store, size_t piece_count);
  void WithdrawPublications();

 private:
  friend class Participant;

  struct Publication {
    Tracker tracker;
    PieceServer::ReaderCheck is_reader_allowed;
    std::function<void()> content_callback;
    std::optional<SwarmId> version_swarm;
    // When it last had a reader.
    Instant use_time;
    // The readers that were recently told that the origin has room for them.
    std::set<NodeId> invited_readers;
    GrantTable grants;
  };

  Result<Bytes> HandleAnnouncement(const std::shared_ptr<const Certificate>& member,
                                   ByteView request);
  // Completes `reply` for a member that downloads.
  void AdmitReader(Publication& publication, const std::shared_ptr<const Certificate>& reader,
                   const Announcement& announcement, TrackerReply& reply);
  void WithdrawGrants(const SwarmId& swarm, Publication& publication);
  Result<Bytes> HandleDenial(NodeId origin, ByteView request);
  TrackerReply::OriginState InviteReader(const SwarmId& swarm, Publication& publication, NodeId id,
                                         const Announcement& announcement);
  bool HasContent(const SwarmId& swarm) const { return server_.FindOffer(swarm) != nullptr; }
  void RunMaintenance();
  MemberProfile GetProfile();

  Runtime& runtime_;
  Node& node_;
  SigningKey key_;
  Rpc rpc_;
  UploadLimiter limiter_;
  PieceServer server_;
  std::map<SwarmId, Publication> publications_;
  std::map<SwarmId, Participant*> participants_;
  ShareCheck is_share_allowed_;
  Timer maintenance_timer_{runtime_, [this] { RunMaintenance(); }};
};

}  // namespace vantage::swarm
