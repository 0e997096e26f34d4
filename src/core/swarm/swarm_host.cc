#include "swarm/swarm_host.h"

#include <algorithm>

#include "directory/control_context.h"
#include "directory/directory.h"
#include "routing/router.h"

namespace vantage::swarm {
namespace {

constexpr Duration kAnnouncementTimeout = 10s;
// Joining, serving and downloading share one announcement if serving begins within the first time,
// and the download within the second.
constexpr Duration kJoinDelay = 50ms;
constexpr Duration kDownloadDelay = 1s;
// Readers that lack sources exceed the tracker's intended load by at most this factor.
constexpr int kMaxAnnouncementSpeedup = 8;
constexpr Duration kCandidateCheckInterval = 500ms;
constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxReaderRetryDelay = 4s;
constexpr Duration kMaxHolderRetryDelay = 5min;
constexpr Duration kMaintenanceInterval = 2s;
// An origin keeps its source open this long without a reader, and a swarm without a member.
constexpr Duration kContentTimeout = 5s;
constexpr Duration kPublicationTimeout = 1h;
constexpr size_t kMaxPublicationCount = 1024;
// After this time, the sources of a manifest say little about its version.
constexpr Duration kMaxManifestReplyAge = 5s;

// Returns nothing if the tracker has not answered. A revoked member's call is itself denied.
std::optional<TrackerReply> ParseReply(const Result<Bytes>& response) {
  if (!response && response.error().code == ErrorCode::kDenied) {
    return TrackerReply{.status = TrackerReply::Status::kDenied};
  }
  const Result<TrackerReply> reply = response.and_then(TrackerReply::Decode);
  return reply ? std::optional(*reply) : std::nullopt;
}

}  // namespace

Participant::Participant(SwarmHost& host, const SwarmId& swarm, NodeId origin,
                         CountCallback count_callback, std::string share)
    : host_(host),
      swarm_(swarm),
      origin_(origin),
      share_(std::move(share)),
      count_callback_(std::move(count_callback)),
      timer_(host.runtime_, [this] { Announce(); }),
      candidate_timer_(host.runtime_, [this] { CheckCandidates(); }) {
  host_.participants_[swarm_] = this;
  RequestAnnouncement(kJoinDelay);
}

Participant::~Participant() {
  host_.participants_.erase(swarm_);
  host_.server_.RemoveOffer(swarm_);
  host_.rpc_.Call(origin_, kTrackerService, Announcement{swarm_}.Encode(), kAnnouncementTimeout,
                  [](const Result<Bytes>&) {});
}

void Participant::StartServing(std::shared_ptr<PieceStore> store, size_t piece_count) {
  const auto handle_reader = [this] {
    if (!is_reading_ && !std::exchange(has_announced_readers_, true)) {
      RequestAnnouncement(GetChangeDelay());
    }
  };
  host_.server_.AddOffer(swarm_, {.store = std::move(store),
                                  .pieces = PieceSet(piece_count),
                                  .reader_callback = handle_reader});
  if (const std::optional<TrackerReply> reply = last_reply_ ? last_reply_ : FindManifestReply()) {
    host_.server_.SetOriginState(swarm_, *reply);
  }
  timer_.Cancel();
  change_deadline_ = kDistantFuture;
  RequestAnnouncement(kDownloadDelay);
}

void Participant::AddPiece(PieceIndex index) { host_.server_.AddPiece(swarm_, index); }

void Participant::StartDownload(std::vector<PieceNeed> needs, std::optional<Bandwidth> max_rate,
                                DownloadObserver& observer) {
  download_.emplace(host_.runtime_, host_.node_,
                    Download::Options{swarm_, origin_, std::move(needs), max_rate, IsServing()},
                    observer);
  download_->HandleTrackerReply(is_denied_ ? std::nullopt : FindManifestReply());
  // Its grant and candidates suffice if the origin has just failed.
  if (last_reply_) {
    download_->HandleTrackerReply(std::exchange(last_reply_, std::nullopt));
  }
  RequestAnnouncement();
}

// The download then needs no round trip to the tracker, and starts with sources that have sessions
// and are ahead of this node.
std::optional<TrackerReply> Participant::FindManifestReply() const {
  for (const auto& [swarm, other] : host_.participants_) {
    if (other->origin_ == origin_ && !other->is_denied_ && other->manifest_reply_ &&
        other->manifest_reply_->version_swarm == swarm_ &&
        host_.runtime_.GetNow() - other->manifest_reply_time_ < kMaxManifestReplyAge) {
      TrackerReply reply = *other->manifest_reply_;
      reply.origin_state = reply.version_origin_state;
      reply.median_missing_size = 0;
      reply.candidates =
          other->download_ ? other->download_->ListPeerSources() : other->last_sources_;
      reply.version_swarm.reset();
      return reply;
    }
  }
  return std::nullopt;
}

bool Participant::FinishPiece(PieceIndex index, bool is_valid) {
  return download_ && download_->FinishPiece(index, is_valid);
}

void Participant::FinishReading() {
  if (download_ && manifest_reply_) {
    last_sources_ = download_->ListPeerSources();
  }
  download_.reset();
  count_callback_ = nullptr;
  is_reading_ = false;
  // Unless the tracker already lists this node as a source, the change is urgent.
  RequestAnnouncement(has_announced_serving_ ? GetChangeDelay() : Duration());
}

void Participant::RequestAnnouncement(Duration delay) {
  change_deadline_ = std::min(change_deadline_, host_.runtime_.GetNow() + delay);
  if (!is_announcing_) {
    timer_.ArmNoLaterThan(change_deadline_);
  }
}

Duration Participant::GetChangeDelay() const {
  return host_.runtime_.GetRandom().DrawInterval(
      std::max(active_interval_ - Tracker::kMinInterval, Duration()), 0.25);
}

// The interval of a large swarm is too long to wait for sources.
void Participant::CheckCandidates() {
  if (download_ && download_->NeedsCandidates()) {
    RequestAnnouncement();
  } else if (download_) {
    candidate_timer_.ArmAfter(kCandidateCheckInterval);
  }
}

bool Participant::IsServing() const {
  const PieceServer::Offer* offer = host_.server_.FindOffer(swarm_);
  return offer != nullptr && host_.limiter_.IsWilling() &&
         (is_reading_ || !offer->pieces.IsEmpty());
}

void Participant::Announce() {
  candidate_timer_.Cancel();
  Announcement announcement{.swarm = swarm_,
                            .is_downloading = is_reading_,
                            .is_serving = IsServing(),
                            .profile = host_.GetProfile(),
                            .reader_count = host_.server_.CountReaders(swarm_),
                            .share = is_reading_ ? share_ : std::string()};
  if (download_) {
    download_->FillAnnouncement(announcement);
  }
  has_announced_readers_ = announcement.reader_count > 0;
  has_announced_serving_ = announcement.is_serving;
  change_deadline_ = kDistantFuture;
  is_announcing_ = true;
  host_.rpc_.Call(origin_, kTrackerService, announcement.Encode(), kAnnouncementTimeout,
                  [self = std::weak_ptr(self_)](const Result<Bytes>& response) {
                    if (const auto participant = self.lock()) {
                      (*participant)->HandleReply(ParseReply(response));
                    }
                  });
}

void Participant::HandleReply(const std::optional<TrackerReply>& reply) {
  is_announcing_ = false;
  if (reply) {
    host_.server_.SetOriginState(swarm_, *reply);
  }
  if (reply && reply->version_swarm && reply->grant) {
    manifest_reply_ = reply;
    manifest_reply_time_ = host_.runtime_.GetNow();
  }
  if (download_) {
    download_->HandleTrackerReply(reply);
  } else if (reply && reply->status != TrackerReply::Status::kUnknownSwarm) {
    // A stopping origin knows no swarm, and a download then needs the last grant and candidates.
    last_reply_ = reply;
  }
  if (reply && reply->status == TrackerReply::Status::kDenied) {
    is_denied_ = true;
    host_.server_.RemoveOffer(swarm_);
    return;
  }
  const bool is_accepted = reply && reply->status == TrackerReply::Status::kAccepted;
  retry_delay_ = is_accepted
                     ? Duration()
                     : std::clamp(2 * retry_delay_, kMinRetryDelay,
                                  is_reading_ ? kMaxReaderRetryDelay : kMaxHolderRetryDelay);
  if (is_accepted) {
    active_interval_ =
        Tracker::GetActiveInterval(reply->counts.reader_count + reply->counts.holder_count);
  }
  Duration delay = std::max({is_accepted ? reply->interval : retry_delay_, kMinRetryDelay,
                             active_interval_ / kMaxAnnouncementSpeedup});
  if (download_ && is_accepted) {
    delay =
        std::clamp(download_->GetMaxAnnouncementDelay(), delay / kMaxAnnouncementSpeedup, delay);
  }
  timer_.ArmAfter(host_.runtime_.GetRandom().DrawInterval(delay, 0.25));
  timer_.ArmNoLaterThan(change_deadline_);
  candidate_timer_.ArmAfter(host_.runtime_.GetRandom().DrawInterval(
      std::max(active_interval_ / kMaxAnnouncementSpeedup, 2 * Tracker::kMinInterval), 0.25));
  if (is_accepted && count_callback_) {
    count_callback_(reply->counts);
  }
}

void Participant::HandleDenial(const Denial& denial) {
  host_.server_.AddDenial(denial);
  if (!Contains(denial.readers, host_.node_.GetRouter().GetContext().self)) {
    return;
  }
  is_denied_ = true;
  timer_.Cancel();
  host_.server_.RemoveOffer(swarm_);
  last_reply_ = TrackerReply{.status = TrackerReply::Status::kDenied};
  if (download_) {
    download_->HandleTrackerReply(last_reply_);
  }
}

SwarmHost::SwarmHost(Runtime& runtime, Node& node, const SigningKey& key)
    : runtime_(runtime),
      node_(node),
      key_(key),
      rpc_(node.GetRouter().GetContext()),
      limiter_(runtime, node),
      server_(runtime, node.GetStreams(), limiter_) {
  rpc_.ServeDeferred(
      std::string(kTrackerService),
      [this](const IncomingStream& stream, ByteView request, const Rpc::ResponseCallback& respond) {
        respond(HandleAnnouncement(stream.peer_certificate, request));
      });
  rpc_.Serve(std::string(kDenialService), std::bind_front(&SwarmHost::HandleDenial, this));
}

SwarmHost::~SwarmHost() {
  node_.GetStreams().StopListening(kTrackerService);
  node_.GetStreams().StopListening(kDenialService);
}

void SwarmHost::SetLimits(const OwnerLimits& limits) {
  limiter_.SetLimits(limits);
  server_.RecheckReaders();
  for (auto& [swarm, publication] : publications_) {
    WithdrawGrants(swarm, publication);
  }
}

// This node may be down by the readers' next announcements, and their grants would then last.
void SwarmHost::WithdrawGrants(const SwarmId& swarm, Publication& publication) {
  const auto is_reader_allowed = [&](Certificate reader) {
    reader.groups = node_.GetMembers().GetRevocations().GetGroups(reader);
    return publication.is_reader_allowed(reader);
  };
  for (auto& [member, readers] : publication.grants.WithdrawGrants(is_reader_allowed)) {
    // A manifest's grants are those of its version, and `member` may be in either swarm.
    for (const std::optional<SwarmId>& id : {std::optional(swarm), publication.version_swarm}) {
      if (id && member != node_.GetRouter().GetContext().self) {
        rpc_.Call(member, kDenialService, Denial{*id, runtime_.GetWallTime(), readers}.Encode(),
                  kAnnouncementTimeout, [](const Result<Bytes>&) {});
      }
    }
  }
}

Result<Bytes> SwarmHost::HandleDenial(NodeId origin, ByteView request) {
  return Denial::Decode(request).map([&](const Denial& denial) {
    if (const auto participant = participants_.find(denial.swarm);
        participant != participants_.end() && participant->second->origin_ == origin) {
      participant->second->HandleDenial(denial);
    }
    return Bytes(1);
  });
}

MemberCounts SwarmHost::Publish(const SwarmId& swarm, NodeId reader,
                                PieceServer::ReaderCheck is_reader_allowed,
                                std::function<void()> content_callback,
                                const std::optional<SwarmId>& version_swarm) {
  if (publications_.size() >= kMaxPublicationCount && !publications_.contains(swarm)) {
    const auto oldest = std::ranges::min_element(
        publications_, {}, [](const auto& entry) { return entry.second.use_time; });
    server_.RemoveOffer(oldest->first);
    publications_.erase(oldest);
  }
  Publication& publication =
      publications_.try_emplace(swarm, Publication{Tracker(runtime_)}).first->second;
  publication.is_reader_allowed = std::move(is_reader_allowed);
  publication.content_callback = std::move(content_callback);
  publication.version_swarm = version_swarm;
  publication.use_time = runtime_.GetNow();
  publication.tracker.ExpectReader(reader);
  maintenance_timer_.ArmNoLaterThan(runtime_.GetNow() + kMaintenanceInterval);
  const MemberCounts counts = publication.tracker.CountOtherMembers(reader);
  limiter_.SetCrowdSize(std::max(limiter_.GetCrowdSize(), counts.reader_count));
  if (counts != MemberCounts() && !HasContent(swarm)) {
    publication.content_callback();
  }
  return counts;
}

void SwarmHost::AddContent(const SwarmId& swarm, std::shared_ptr<PieceStore> store,
                           size_t piece_count) {
  if (const auto publication = publications_.find(swarm); publication != publications_.end()) {
    publication->second.use_time = runtime_.GetNow();
    server_.AddOffer(
        swarm, {std::move(store), PieceSet(piece_count), publication->second.is_reader_allowed});
  }
}

void SwarmHost::WithdrawPublications() {
  for (const auto& [swarm, publication] : std::exchange(publications_, {})) {
    server_.RemoveOffer(swarm);
  }
  limiter_.SetCrowdSize(0);
}

Result<Bytes> SwarmHost::HandleAnnouncement(const std::shared_ptr<const Certificate>& member,
                                            ByteView request) {
  const NodeId id = member->GetId();
  const Result<Announcement> announcement = Announcement::Decode(request);
  // A node that may have missed a revocation issues no grant.
  if (const Result<> status = announcement.and_then(
          [&](const Announcement&) { return node_.GetRouter().CheckRequester(id); });
      !status) {
    return tl::unexpected(status.error());
  }
  const SwarmId& swarm = announcement->swarm;
  const auto publication = publications_.find(swarm);
  TrackerReply reply;
  if (publication == publications_.end()) {
    const bool is_denied = is_share_allowed_ && !announcement->share.empty() &&
                           !is_share_allowed_(announcement->share, *member);
    reply.status = is_denied ? TrackerReply::Status::kDenied : TrackerReply::Status::kUnknownSwarm;
  } else if (!publication->second.is_reader_allowed(*member)) {
    publication->second.tracker.RemoveMember(id);
    reply.status = TrackerReply::Status::kDenied;
  } else {
    reply = publication->second.tracker.HandleAnnouncement(id, *announcement);
    reply.status = TrackerReply::Status::kAccepted;
    reply.version_swarm = publication->second.version_swarm;
    if (announcement->is_downloading) {
      AdmitReader(publication->second, member, *announcement, reply);
    }
  }
  reply.origin_key = key_.GetVerifyingKey();
  reply.origin_time = runtime_.GetWallTime();
  return reply.Encode();
}

void SwarmHost::AdmitReader(Publication& publication,
                            const std::shared_ptr<const Certificate>& reader,
                            const Announcement& announcement, TrackerReply& reply) {
  const SwarmId& swarm = announcement.swarm;
  reply.grant =
      Grant::Issue(key_, reply.version_swarm.value_or(swarm), *reader, runtime_.GetWallTime());
  if ((reply.counts != MemberCounts() || announcement.missing_size > 0) && !HasContent(swarm)) {
    publication.content_callback();
  }
  publication.grants.AddGrant(reader, announcement, reply, runtime_.GetNow());
  reply.origin_state = InviteReader(swarm, publication, reader->GetId(), announcement);
  // The first to have the manifest are the first that can pass the version on.
  if (reply.version_swarm && reply.origin_state == TrackerReply::OriginState::kAvailable) {
    if (const auto version = publications_.find(*reply.version_swarm);
        version != publications_.end()) {
      reply.version_origin_state =
          InviteReader(version->first, version->second, reader->GetId(), announcement);
    }
  }
}

TrackerReply::OriginState SwarmHost::InviteReader(const SwarmId& swarm, Publication& publication,
                                                  NodeId id, const Announcement& announcement) {
  if (!HasContent(swarm)) {
    return TrackerReply::OriginState::kNoContent;
  }
  std::set<NodeId>& invited_readers = publication.invited_readers;
  invited_readers.erase(id);
  // In a large swarm, half of the origin's readers at least must pass its pieces on.
  const bool is_preferred =
      announcement.is_serving ||
      publication.tracker.CountOtherMembers(id).reader_count < Tracker::kMaxOriginReaderCount;
  if (announcement.missing_size == 0 ||
      std::ranges::count(announcement.known_sources, node_.GetRouter().GetContext().self) > 0 ||
      server_.CountReaders(swarm) + invited_readers.size() >=
          Tracker::kMaxOriginReaderCount / (is_preferred ? 1 : 2)) {
    return TrackerReply::OriginState::kFull;
  }
  invited_readers.insert(id);
  return TrackerReply::OriginState::kAvailable;
}

void SwarmHost::RunMaintenance() {
  const Instant now = runtime_.GetNow();
  uint64_t max_reader_count = 0;
  for (auto entry = publications_.begin(); entry != publications_.end();) {
    auto& [swarm, publication] = *entry;
    publication.tracker.RemoveExpiredMembers();
    publication.invited_readers.clear();
    publication.grants.RemoveExpiredGrants(now);
    max_reader_count = std::max(max_reader_count, publication.tracker.CountReaders());
    if (publication.tracker.CountReaders() > 0) {
      publication.use_time = now;
    } else if (now - publication.use_time >= kContentTimeout) {
      server_.RemoveOffer(swarm);
    }
    const bool has_expired =
        publication.tracker.IsEmpty() && now - publication.use_time >= kPublicationTimeout;
    entry = has_expired ? publications_.erase(entry) : std::next(entry);
  }
  limiter_.SetCrowdSize(max_reader_count);
  if (!publications_.empty()) {
    maintenance_timer_.ArmAfter(runtime_.GetRandom().DrawInterval(kMaintenanceInterval));
  }
}

MemberProfile SwarmHost::GetProfile() {
  Router& router = node_.GetRouter();
  const RoutingDiagnostics diagnostics = router.GetDiagnostics();
  const std::vector<NodeId>& offices = router.GetDirectory().GetRendezvousOffices();
  const bool is_office = router.GetContext().is_office;
  MemberProfile profile{.region_key = static_cast<uint64_t>(
                            is_office || offices.empty() ? router.GetContext().self : offices[0]),
                        .upload_rate = limiter_.EstimateUploadRate()};
  if (is_office || diagnostics.nat_kind == NatKind::kNone) {
    profile.reachability = Reachability::kPublic;
  } else if (diagnostics.nat_kind == NatKind::kSymmetric) {
    profile.reachability = Reachability::kSymmetric;
  }
  if (!diagnostics.observed_addresses.empty()) {
    profile.site_key = ComputeFingerprint(diagnostics.observed_addresses.front().ip);
  }
  return profile;
}

}  // namespace vantage::swarm
