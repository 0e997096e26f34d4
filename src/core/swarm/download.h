#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/timer.h"
#include "base/token_bucket.h"
#include "node/node.h"
#include "swarm/piece_picker.h"
#include "swarm/source_link.h"

namespace vantage::swarm {

// What a reader lacks of one piece.
struct PieceNeed {
  // Zero if it lacks nothing.
  uint32_t size = 0;
  // See PieceMessage.
  Bytes selection;
};

// No method may call the Download or destroy it.
class DownloadObserver {
 public:
  virtual ~DownloadObserver() = default;
  // The observer verifies and stores `payload`, and later calls Download::FinishPiece().
  virtual void HandlePiece(PieceIndex index, ByteView payload, bool is_from_origin) = 0;
  // The origin's disk has stalled, and no peer supplies a piece. The download keeps waiting.
  virtual void HandleOriginStall() {}
  // No piece follows. kIo: the swarm cannot supply a piece, so only the origin's stream may.
  // kDenied: the origin has withdrawn its authorization. kTimeout: the origin is gone, and peers
  // lack a piece.
  virtual void HandleFailure(const Error& error) = 0;
};

// Fetches the missing pieces of one swarm from a changing set of sources.
class Download final : private StreamHandler {
 public:
  struct Options {
    SwarmId swarm{};
    NodeId origin{};
    // By piece index.
    std::vector<PieceNeed> needs;
    std::optional<Bandwidth> max_rate;
    // As in the Announcement, until the first one.
    bool is_serving = false;
  };

  Download(Runtime& runtime, Node& node, Options options, DownloadObserver& observer);
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;
  ~Download() override = default;

  // Sets the fields of `announcement` that describe the download.
  void FillAnnouncement(Announcement& announcement);
  // `reply` is empty if the tracker did not answer.
  void HandleTrackerReply(const std::optional<TrackerReply>& reply);
  // Returns false unless the piece awaits this call. An invalid piece excludes its source.
  bool FinishPiece(PieceIndex index, bool is_valid);
  // The peers that it uses and that are not overdue.
  std::vector<Candidate> ListPeerSources() const;
  bool IsComplete() const { return missing_size_ == 0; }
  bool HasFailed() const { return has_failed_; }
  // True if it has too few sources, or one without any needed piece, and knows no other.
  bool NeedsCandidates() const;
  // Limits the tracker's interval while the download has too few sources.
  Duration GetMaxAnnouncementDelay() const;

 private:
  void HandleStreamEvents(StreamHandle handle, StreamEvents events) override;
  Result<> HandleFrame(SourceLink& source, FrameType type, ByteView payload);
  void HandlePiece(SourceLink& source, const PieceMessage& piece);
  void HandleTimer();
  void CheckProgress();
  void Fail(const Error& error);

  size_t CountPeerSources() const;
  size_t GetTargetSourceCount() const;
  // Returns how many more relayed sources the present ones' total rate allows, at `source_rate` for
  // each but the first. Negative if they are too many.
  ptrdiff_t CountRelayedVacancies(Bandwidth source_rate) const;
  // The best of `candidates_` that may be opened now, or their end.
  std::vector<Candidate>::const_iterator FindNextCandidate() const;
  void OpenSources();
  void OpenSource(const Candidate& candidate);
  void CloseSource(StreamHandle handle);
  void CheckSources();
  void CheckRoutes();
  void ReportFailure(const SourceLink& source);
  void ToggleAbandoned(SourceLink& source);
  void ReplaceSlowestSource();
  bool IsAvoided(NodeId id) const;

  void SendAllRequests();
  void SendRequests(SourceLink& source);
  std::optional<PieceIndex> PickPiece(SourceLink& source);
  // Returns a requested piece that `source` would deliver much sooner.
  std::optional<PieceIndex> PickLatePiece(SourceLink& source);
  bool CanSupply(const SourceLink& source, PieceIndex index) const;
  // Makes a needed piece available to the picker unless a working source has its request.
  void ReleasePiece(PieceIndex index);

  Runtime& runtime_;
  Node& node_;
  Options options_;
  DownloadObserver& observer_;
  PiecePicker picker_;
  // The pieces that have not arrived, and those of them that the origin cannot supply.
  PieceSet needed_;
  PieceSet origin_lacks_;
  // The sources of the pieces that await FinishPiece(), and their total size.
  std::map<PieceIndex, NodeId> unverified_;
  uint64_t unverified_size_ = 0;
  uint64_t missing_size_ = 0;
  // The size of `needed_` at the start.
  size_t total_piece_count_ = 0;
  TokenBucket budget_;

  std::map<StreamHandle, std::unique_ptr<SourceLink>> sources_;
  std::vector<Candidate> candidates_;
  // Until when each former source is not used again.
  std::map<NodeId, Instant> avoided_;
  std::vector<NodeId> failed_sources_;
  std::optional<Grant> grant_;
  // That of the grant which every source has.
  WallTime sent_grant_time_;
  TrackerReply::OriginState origin_state_ = TrackerReply::OriginState::kNoContent;
  Duration tracker_interval_{};
  // The missing size relative to TrackerReply::median_missing_size.
  double lag_ratio_ = 1;

  Instant start_time_ = runtime_.GetNow();
  Instant progress_time_ = start_time_;
  Instant check_time_ = start_time_;
  Instant replacement_time_ = start_time_;
  bool is_serving_ = options_.is_serving;
  // The origin has sent kStall, of which the observer has not learned yet.
  bool is_origin_stalled_ = false;
  bool has_failed_ = false;
  Timer timer_{runtime_, [this] { HandleTimer(); }};
};

}  // namespace vantage::swarm
