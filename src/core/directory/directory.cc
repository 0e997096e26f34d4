#include "directory/directory.h"

#include <algorithm>
#include <utility>

#include "directory/join_address.h"
#include "directory/reports.h"

namespace vantage {
namespace {

// The status interval restarts at the minimum after a change, and backs off to the role's maximum.
constexpr Duration kMinStatusInterval = 300ms;
constexpr Duration kHomeStatusInterval = 20s;
constexpr Duration kOfficeStatusInterval = 4s;
// Records change all the time in a large mesh, so their digests often differ.
constexpr Duration kMinRecordSynchronizationInterval = 500ms;
// A node that no office has made ready asks other members for revocations.
constexpr Duration kMinContactInterval = 700ms;
constexpr Duration kMaxContactInterval = 30s;
constexpr size_t kMemberContactCount = 8;
constexpr size_t kMaxWaitingPeerCount = 8192;
// A change has been signed by then, and has had time to reach another office, whose status has had
// time to reach this node.
constexpr Duration kPublicationTime = OwnRecord::kMinSigningInterval + 400ms;
// Coalesces the records that change together.
constexpr Duration kRecordAnnouncementDelay = 50ms;
// Beyond this many changed records, homes get the digest and fetch the difference.
constexpr size_t kMaxAnnouncedRecordCount = 48;
// For this long after its start, an office may hold fewer records than the others. It reports their
// count meanwhile.
constexpr Duration kCatchUpTime = 1min;
// The status follows a new revocation or policy this many times, for the neighbours that lost it.
constexpr size_t kDigestAnnouncementCount = 3;
// An office's announcements outlast any outage that leaves a home's link up, and so its lease
// valid.
constexpr size_t kOfficeDigestAnnouncementCount = 12;
constexpr Duration kDigestAnnouncementInterval = 1500ms;
// Beyond this many changes of groups at once, neighbours get the digest and fetch the difference.
constexpr size_t kMaxFloodedChangeCount = 16;

RecordMessage CreateRecordMessage(const MemberRecord& record) {
  return {CopyBytes(record.GetEncoded())};
}

// The first rendezvous office of a home spreads its record and sends it the changed public records.
bool IsPrimaryOffice(NodeId office, const MemberRecord& home) {
  return home.rendezvous_offices.empty() || home.rendezvous_offices.front() == office;
}

}  // namespace

Directory::Directory(const ControlContext& context, SetupKeyRing& setup_keys,
                     StateStore& state_store, Rpc& rpc)
    : context_(context),
      log_transport_(context, rpc),
      log_(context.runtime, setup_keys.GetIdentity(), context.members, state_store, log_transport_),
      replica_(context, state_store, log_),
      own_record_(context, setup_keys, [this] { PublishOwnRecord(); }),
      catch_up_(context, setup_keys.GetIdentity().certificate, replica_, policy_, state_store,
                [this] { AnnounceReadiness(); }),
      attestations_(context, setup_keys, own_record_, replica_, catch_up_, importer_,
                    [this](NodeId office) { SendStatus(office, true); }),
      synchronizer_(context, replica_, rpc, catch_up_, importer_),
      broadcaster_(context),
      join_address_(LoadJoinAddress(state_store)),
      status_timer_(context.runtime, kMinStatusInterval,
                    context.is_office ? kOfficeStatusInterval : kHomeStatusInterval,
                    [this] { PollStatus(); }),
      contact_timer_(context.runtime, kMinContactInterval, kMaxContactInterval,
                     [this] { ContactMembers(); }),
      record_announcement_timer_(context.runtime, [this] { AnnouncePublicRecords(); }),
      digest_announcement_timer_(context.runtime, [this] { AnnounceDigests(); }) {}

void Directory::Start(std::function<void()> startup_callback) {
  replica_.Load();
  if (context_.is_office) {
    log_transport_.Serve(log_);
    log_.AddChangeCallback([this] { PublishGroupChanges(); });
    PublishGroupChanges();
  }
  clone_prober_.Start();
  own_record_.Start();
  if (context_.is_office) {
    for (const auto& [fingerprint, entry] : context_.members.GetRevocations().GetEntries()) {
      RecordOwnAddition(entry);
    }
    context_.members.AddRevocationCallback(std::bind_front(&Directory::RecordOwnAddition, this));
  }
  context_.members.AddRecordCallback(
      [this](const MemberRecordPtr& previous, const MemberRecordPtr& record) {
        if (context_.is_office && record && IsPublic(*record)) {
          unannounced_members_.insert(record->GetId());
          has_office_moved_ |=
              previous && record->IsOffice() && previous->addresses != record->addresses;
          record_announcement_timer_.ArmNoLaterThan(context_.GetNow() + kRecordAnnouncementDelay);
        }
      });
  context_.members.AddRevocationCallback([this](const Revocation& revocation) {
    if (!revocation.intermediate && !revocation.is_retirement && !revocation.keeps_changes &&
        context_.members.GetRevocations().HasRetiredName(revocation.name)) {
      log_.RecheckPreconditions();
    }
    ScheduleDigestAnnouncements(context_.DrawInterval(kDigestAnnouncementInterval));
  });
  policy_.Start();
  policy_.AddChangeCallback([this] { ScheduleDigestAnnouncements(Duration::zero()); });
  status_timer_.Restart();
  contact_timer_.Restart();
  catch_up_.Start(std::move(startup_callback));
}

// Readiness needs only the revocations. Offices that start together with this node may lack
// records.
bool Directory::HasPublicRecords(Instant time) const {
  const bool is_only_office = context_.is_office && replica_.GetOffices().empty();
  return IsReady() && context_.GetNow() >= start_time_ + CatchUpMonitor::kStartupTime &&
         (is_only_office ? context_.GetNow() : record_match_time_) >= time + kPublicationTime;
}

void Directory::RequestRecordComparison() {
  if (context_.GetNow() < next_record_comparison_time_) {
    return;
  }
  next_record_comparison_time_ = context_.GetNow() + kMinStatusInterval;
  std::vector<NodeId> peers =
      context_.is_office ? replica_.ListLinkedOffices() : rendezvous_offices_;
  context_.KeepRandom(peers, kMaxRendezvousOfficeCount);
  for (const NodeId peer : peers) {
    SendStatus(peer, true);
  }
}

bool Directory::MayBeRevoked(NodeId peer) const {
  return !catch_up_.CheckRequester(peer) &&
         ((context_.members.FindRecord(peer) && !context_.IsOffice(peer)) ||
          catch_up_.MayBeRevokedOffline(peer));
}

bool Directory::IsLogComplete() const {
  const std::vector<Voter> voters = log_.GetVoters();
  const auto linked_count = std::ranges::count_if(voters, [this](const Voter& voter) {
    return voter.GetId() == context_.self || context_.FindLink(voter.GetId());
  });
  return IsLogCurrent() && 2 * linked_count >= std::ssize(voters);
}

bool Directory::CanDenyMember(NodeId member) const {
  return IsLogCurrent() &&
         std::ranges::none_of(
             log_.GetRegistry().ListCertificates(member), [this](const Certificate& certificate) {
               return context_.members.CheckCertificate(certificate, context_.runtime.GetWallTime())
                   .has_value();
             });
}

Result<> Directory::CheckOwnMembership() const {
  return context_.members
      .CheckCertificate(own_record_.Get()->GetCertificate(), context_.runtime.GetWallTime())
      .map_error([](Error error) {
        error.message =
            fmt::format("this node is no longer a member ({}); repeat the command on one that is",
                        error.message);
        return error;
      });
}

size_t Directory::GetMemberCount() const {
  const size_t held_count = context_.members.GetRecords().size();
  if (context_.is_office) {
    return std::max(held_count,
                    context_.GetNow() < start_time_ + kCatchUpTime ? reported_member_count_ : 0);
  }
  return reported_member_count_ > 0 ? reported_member_count_ : held_count;
}

Result<DirectoryMessage> Directory::Respond(const DirectoryMessage& request) {
  if (const auto* digests = std::get_if<BucketDigests>(&request)) {
    return synchronizer_.Respond(*digests);
  }
  if (const auto* difference = std::get_if<DifferenceRequest>(&request)) {
    return synchronizer_.Respond(*difference);
  }
  if (const auto* items = std::get_if<DirectoryItems>(&request)) {
    // A single revocation is probably new to the whole mesh, so it is flooded.
    if (items->revocations.size() == 1) {
      std::ignore = AddRevocation(items->revocations.front());
    }
    return synchronizer_.Respond(*items);
  }
  return MakeError(ErrorCode::kInvalidArgument, "message type {} is not a request",
                   request.index());
}

void Directory::SetRendezvousOffices(std::vector<NodeId> offices) {
  rendezvous_offices_ = offices;
  attestations_.ScheduleLeaseRenewal();
  own_record_.SetRendezvousOffices(std::move(offices));
}

Result<> Directory::AddRevocation(ByteView encoded) {
  return context_.members.AddRevocation(encoded).map([&](bool is_new) {
    if (is_new) {
      broadcaster_.SendFirst(context_.neighbors.ListNeighbors(),
                             RevocationMessage{CopyBytes(encoded)});
    }
  });
}

// Every office does this, because the one that submitted a change may fail once it is committed.
void Directory::PublishGroupChanges() {
  const Registry::GroupChangeMap& changes = log_.GetRegistry().GetGroupChanges();
  const size_t new_count = changes.size() - std::exchange(published_change_count_, changes.size());
  if (new_count == 0) {
    return;
  }
  for (const auto& [key, fact] : changes) {
    if (context_.members.GetRevocations().GetEntries().contains(std::get<uint64_t>(key))) {
      continue;
    }
    const Bytes encoded = fact.change.Encode();
    if (!context_.members.AddRevocation(encoded, RevocationSet::Source::kOfficeOrDisk)
             .value_or(false)) {
      continue;
    }
    if (new_count <= kMaxFloodedChangeCount) {
      broadcaster_.SendFirst(context_.neighbors.ListNeighbors(), RevocationMessage{encoded});
    } else {
      spreading_end_time_ = context_.GetNow() + kMaxSpreadingTime;
    }
  }
}

// A repaired log lacks the additions that only members have kept, so none would be adopted. One of
// a replaced office is left out: its adoption would outrank a removal that is yet to arrive.
void Directory::RecordOwnAddition(const Revocation& entry) {
  const Certificate& own = own_record_.Get()->GetCertificate();
  if (entry.group_change && entry.group_change->is_addition && entry.intermediate &&
      entry.intermediate->name == own.name && entry.intermediate->issued_at == own.issued_at) {
    std::ignore = log_.Record(GroupFact{entry});
  }
}

void Directory::DetectPause() {
  if (catch_up_.GetLease().DetectPause()) {
    attestations_.ScheduleLeaseRenewal();
  }
}

void Directory::HandleLinkUp(NodeId peer) {
  HandleLinkChange(peer);
  if (!context_.is_office || !IsReady() || context_.IsOffice(peer)) {
    SendStatus(peer, true);
  }
  // The office may have restarted with an empty disk.
  if (Contains(rendezvous_offices_, peer)) {
    status_timer_.Restart();
    health_exchange_.ReportChange();
  }
}

void Directory::HandleLinkChange(NodeId peer) {
  catch_up_.GetLease().HandleLinkChange(peer);
  attestations_.ScheduleLeaseRenewal();
}

void Directory::Handle(NodeId peer, const StatusMessage& status) {
  const bool is_from_office = context_.IsOffice(peer);
  if (status.requests_reply) {
    SendStatus(peer, false);
    if (context_.is_office && !IsReady() && (!status.health.is_ready || !is_from_office) &&
        waiting_peers_.size() < kMaxWaitingPeerCount) {
      waiting_peers_.insert(peer);
    }
  } else {
    CompareStatus(peer, status);
  }
  policy_.HandlePeerRank(peer, GetPolicyRank(status.health));
  // A broadcast status has no fields that concern its receiver.
  const bool is_addressed = status.observed_address.port != 0;
  const bool is_follower = context_.is_office || Contains(rendezvous_offices_, peer);
  if (is_from_office && is_follower && is_addressed &&
      status.held_fingerprint != own_record_.Get()->GetFingerprint()) {
    context_.Send(peer, CreateRecordMessage(*own_record_.Get()));
  }
  if (is_from_office && context_.is_office) {
    clocks_.HandleReport(peer, status.wall_time);
    if (status.log_digest != 0) {
      log_.HandlePeerDigest(peer, status.log_digest);
    }
  }
  if (is_from_office && is_follower) {
    // An office that is not ready may not have heard another office's count yet.
    const bool may_decrease = !context_.is_office && status.health.is_ready;
    reported_member_count_ =
        std::max<size_t>(status.member_count, may_decrease ? 0 : reported_member_count_);
  }
}

void Directory::Handle(NodeId peer, const RecordMessage& message) {
  const Result<MemberRecordPtr> verified =
      context_.members.VerifyRecord(message.encoded, context_.runtime.GetWallTime());
  if (!verified) {
    return;
  }
  const MemberRecord& record = **verified;
  const Result<bool> is_new = context_.members.InsertRecord(*verified);
  if (!is_new || record.GetId() != peer || !context_.is_office) {
    return;
  }
  const MemberRecordPtr held = context_.members.FindRecord(peer);
  if (held->IsNewerThan(record)) {
    // The peer started with an old disk or clock, and must raise its version.
    context_.Send(peer, CreateRecordMessage(*held));
  } else if (record.IsOffice()) {
    // Its status may have arrived while it was unknown here.
    if (*is_new) {
      SendStatus(peer, true);
    }
  } else if (*is_new && IsPrimaryOffice(context_.self, record)) {
    broadcaster_.Send(replica_.ListLinkedOffices(), message);
  }
}

void Directory::Handle(NodeId /*peer*/, const RevocationMessage& message) {
  std::ignore = AddRevocation(message.encoded);
}

StatusMessage Directory::CreateStatus() const {
  return {.health = catch_up_.GetHealth(),
          .revocation_digest = context_.members.GetRevocations().GetDigest(),
          .public_digest = replica_.GetDigest(DirectoryScope::kPublicRecords),
          .full_digest = replica_.GetDigest(DirectoryScope::kAllRecords),
          .member_count = GetMemberCount(),
          .wall_time = context_.runtime.GetWallTime()};
}

void Directory::SendStatus(NodeId peer, bool requests_reply) {
  StatusMessage status = CreateStatus();
  status.requests_reply = requests_reply;
  if (context_.is_office && context_.IsOffice(peer)) {
    status.log_digest = log_.GetHead().GetFingerprint();
  }
  if (const MemberRecordPtr held = context_.members.FindRecord(peer)) {
    status.held_fingerprint = held->GetFingerprint();
  }
  if (const std::optional<LinkMetrics> link = context_.neighbors.GetLinkMetrics(peer)) {
    status.observed_address = link->address.remote;
  }
  context_.Send(peer, status);
  if (requests_reply && !IsReady() &&
      (!catch_up_.IsStarting() || replica_.ListLinkedOffices().empty())) {
    attestations_.RequestAttestation(peer);
  }
}

void Directory::PollStatus() {
  attestations_.ScheduleLeaseRenewal();
  std::vector<NodeId> peers =
      context_.is_office ? replica_.ListLinkedOffices() : rendezvous_offices_;
  std::erase_if(peers, [this](NodeId peer) { return !context_.FindLink(peer); });
  const bool needs_members =
      IsReady() ? peers.empty() && !context_.is_office : peers.empty() || !catch_up_.IsStarting();
  context_.KeepRandom(peers, context_.is_office && IsReady() ? 1 : kMaxRendezvousOfficeCount);
  // Until an office is ready, and while its lease is old, it needs many of the others.
  if (const OfficeLease& lease = catch_up_.GetLease();
      context_.is_office && (!IsReady() || lease.GetAge() >= OfficeLease::kPollAge)) {
    std::ranges::copy_if(lease.GetOffices(), std::back_inserter(peers), [&](NodeId office) {
      return context_.FindLink(office) && !Contains(peers, office);
    });
  }
  if (needs_members) {
    std::vector<NodeId> neighbors = context_.neighbors.ListNeighbors();
    std::erase_if(neighbors, [&](NodeId neighbor) { return Contains(peers, neighbor); });
    context_.KeepRandom(neighbors, kMaxRendezvousOfficeCount);
    peers.insert(peers.end(), neighbors.begin(), neighbors.end());
  }
  for (const NodeId peer : peers) {
    SendStatus(peer, true);
  }
}

void Directory::CompareStatus(NodeId peer, const StatusMessage& status) {
  const bool has_same_revocations =
      status.revocation_digest == context_.members.GetRevocations().GetDigest();
  if (has_same_revocations) {
    catch_up_.HandleComparison(peer, status.health);
  } else {
    catch_up_.GetLease().RemoveConfirmation(peer);
  }
  if (!has_same_revocations || !status.health.is_ready) {
    attestations_.ScheduleLeaseRenewal();
  }
  DirectoryScope scope = DirectoryScope::kRevocations;
  bool has_same_records = true;
  if (context_.IsOffice(peer)) {
    scope = context_.is_office ? DirectoryScope::kAllRecords : DirectoryScope::kPublicRecords;
    has_same_records = replica_.GetDigest(scope) ==
                       (context_.is_office ? status.full_digest : status.public_digest);
  } else if (catch_up_.MayReplaceMesh()) {
    scope = DirectoryScope::kPublicRecords;
    has_same_records = replica_.GetDigest(scope) == status.public_digest;
  }
  // Each synchronization opens a session, so a home stays with its own offices.
  const bool may_fetch_records = context_.GetNow() >= next_record_synchronization_time_ &&
                                 (context_.is_office || Contains(rendezvous_offices_, peer));
  if (context_.IsOffice(peer) &&
      status.public_digest == replica_.GetDigest(DirectoryScope::kPublicRecords)) {
    record_match_time_ = context_.GetNow();
  }
  if (!synchronizer_.IsBusy() &&
      (!has_same_revocations || (!has_same_records && may_fetch_records))) {
    next_record_synchronization_time_ = context_.GetNow() + kMinRecordSynchronizationInterval;
    synchronizer_.Synchronize(peer, scope);
  }
}

void Directory::ContactMembers() {
  // An office that has a link but is not ready either gets until the end of the startup.
  if (catch_up_.IsStarting() && !replica_.ListLinkedOffices().empty()) {
    return;
  }
  if (join_address_ && replica_.ListLinkedOffices().empty()) {
    context_.neighbors.QueryRecord(*join_address_);
  }
  std::vector<NodeId> members;
  for (const auto& [id, record] : context_.members.GetRecords()) {
    if (id != context_.self && !record->IsOffice()) {
      members.push_back(id);
    }
  }
  context_.KeepRandom(members, kMemberContactCount);
  for (const NodeId member : members) {
    context_.neighbors.Connect(member, std::nullopt);
  }
}

void Directory::AnnounceReadiness() {
  contact_timer_.Cancel();
  StatusMessage status = CreateStatus();
  if (context_.is_office) {
    // The offices that wait for this one may need its log too.
    status.log_digest = log_.GetHead().GetFingerprint();
  }
  const std::set<NodeId> peers = std::exchange(waiting_peers_, {});
  broadcaster_.Send({peers.begin(), peers.end()}, status);
}

void Directory::PublishOwnRecord() {
  broadcaster_.Send(context_.is_office ? replica_.ListLinkedOffices() : rendezvous_offices_,
                    CreateRecordMessage(*own_record_.Get()));
  status_timer_.Restart();
}

void Directory::AnnouncePublicRecords() {
  // A home behind NAT has no link to an office that has moved until it learns the new address, so
  // that must not depend on its primary office alone.
  const bool is_urgent = std::exchange(has_office_moved_, false);
  std::vector<NodeId> homes = context_.neighbors.ListNeighbors();
  std::erase_if(homes, [&](NodeId peer) {
    const MemberRecordPtr record = context_.members.FindRecord(peer);
    return !record || record->IsOffice() ||
           !(is_urgent ? Contains(record->rendezvous_offices, context_.self)
                       : IsPrimaryOffice(context_.self, *record));
  });
  const std::set<NodeId> members = std::exchange(unannounced_members_, {});
  if (members.size() > kMaxAnnouncedRecordCount) {
    broadcaster_.Send(homes, CreateStatus());
    return;
  }
  for (const NodeId member : members) {
    if (const MemberRecordPtr record = context_.members.FindRecord(member)) {
      broadcaster_.Send(homes, CreateRecordMessage(*record));
    }
  }
}

void Directory::ScheduleDigestAnnouncements(Duration delay) {
  pending_digest_announcement_count_ =
      context_.is_office ? kOfficeDigestAnnouncementCount : kDigestAnnouncementCount;
  digest_announcement_timer_.ArmNoLaterThan(context_.GetNow() + delay);
}

void Directory::AnnounceDigests() {
  broadcaster_.Send(context_.neighbors.ListNeighbors(), CreateStatus());
  if (--pending_digest_announcement_count_ > 0) {
    digest_announcement_timer_.ArmAfter(context_.DrawInterval(kDigestAnnouncementInterval));
  }
}

}  // namespace vantage
