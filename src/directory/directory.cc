#include "directory/directory.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// The status interval restarts at the minimum after a change, and backs off to the role's maximum.
constexpr Duration kMinStatusInterval = 300ms;
constexpr Duration kHomeStatusInterval = 20s;
constexpr Duration kOfficeStatusInterval = 4s;
// Records change all the time in a large mesh, so their digests often differ.
constexpr Duration kMinRecordSynchronizationInterval = 500ms;
// A node that no office has answered by then asks other members for revocations.
constexpr Duration kMemberContactDelay = 1s;
constexpr size_t kMemberContactCount = 8;
// Coalesces the records that change together.
constexpr Duration kRecordAnnouncementDelay = 50ms;
// Beyond this many changed records, homes get the digest and fetch the difference.
constexpr size_t kMaxAnnouncedRecordCount = 48;
// For this long after its start, an office may hold fewer records than the others. It reports their
// count meanwhile, or it and its homes would use the limits of a small mesh under the highest load.
constexpr Duration kCatchUpTime = 1min;
// The digest follows a new revocation this many times, for the neighbours that lost it.
constexpr size_t kDigestAnnouncementCount = 3;
constexpr Duration kDigestAnnouncementInterval = 1500ms;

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
      replica_(context, state_store),
      own_record_(context, setup_keys, [this] { PublishOwnRecord(); }),
      synchronizer_(context, replica_, rpc, [this](NodeId peer) { HandleComparison(peer); }),
      broadcaster_(context),
      catch_up_end_(context.GetNow() + kCatchUpTime),
      status_timer_(context.runtime, kMinStatusInterval,
                    context.is_office ? kOfficeStatusInterval : kHomeStatusInterval,
                    [this] { PollStatus(); }),
      contact_timer_(context.runtime, [this] { ContactMembers(); }),
      ready_timer_(context.runtime, [this] { BecomeReady(); }),
      record_announcement_timer_(context.runtime, [this] { AnnouncePublicRecords(); }),
      digest_announcement_timer_(context.runtime, [this] { AnnounceRevocationDigest(); }) {}

void Directory::Start(std::function<void()> ready_callback) {
  ready_callback_ = std::move(ready_callback);
  replica_.Load();
  own_record_.Start();
  context_.members.AddRecordCallback([this](const MemberRecordPtr&, const MemberRecordPtr& record) {
    if (context_.is_office && record && IsPublic(*record)) {
      unannounced_members_.insert(record->GetId());
      record_announcement_timer_.ArmNoLaterThan(context_.GetNow() + kRecordAnnouncementDelay);
    }
  });
  context_.members.AddRevocationCallback([this](const Revocation&) {
    pending_digest_announcement_count_ = kDigestAnnouncementCount;
    digest_announcement_timer_.ArmNoLaterThan(context_.GetNow() +
                                              context_.DrawInterval(kDigestAnnouncementInterval));
  });
  status_timer_.Restart();
  contact_timer_.ArmAfter(kMemberContactDelay);
  ready_timer_.ArmAfter(kMaxCatchUpTime);
}

size_t Directory::GetMemberCount() const {
  const size_t held_count = context_.members.GetRecords().size();
  if (context_.is_office) {
    return std::max(held_count, context_.GetNow() < catch_up_end_ ? reported_member_count_ : 0);
  }
  return reported_member_count_ > 0 ? reported_member_count_ : held_count;
}

Result<DirectoryMessage> Directory::Respond(const DirectoryMessage& request) {
  if (const auto* digests = std::get_if<BucketDigests>(&request)) {
    return synchronizer_.Respond(*digests);
  }
  if (const auto* difference = std::get_if<DifferenceRequest>(&request)) {
    return synchronizer_.Respond(*difference).map([this](DifferenceResponse response) {
      response.is_ready = is_ready_;
      return response;
    });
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

void Directory::HandleLinkUp(NodeId peer) {
  if (!context_.is_office || !is_ready_ || context_.IsOffice(peer)) {
    SendStatus(peer, true);
  }
  // The office may have restarted with an empty disk.
  if (Contains(rendezvous_offices_, peer)) {
    status_timer_.Restart();
  }
}

void Directory::Handle(NodeId peer, const StatusMessage& status) {
  const bool is_from_office = context_.IsOffice(peer);
  if (status.requests_reply) {
    SendStatus(peer, false);
  } else {
    CompareStatus(peer, status);
  }
  // A broadcast status has no fields that concern its receiver.
  const bool is_addressed = status.observed_address.port != 0;
  const bool is_follower = context_.is_office || Contains(rendezvous_offices_, peer);
  if (is_from_office && is_follower && is_addressed &&
      status.held_fingerprint != own_record_.Get()->GetFingerprint()) {
    context_.Send(peer, CreateRecordMessage(*own_record_.Get()));
  }
  if (is_from_office && is_follower) {
    reported_member_count_ =
        std::max<size_t>(status.member_count, context_.is_office ? reported_member_count_ : 0);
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
  return {.is_ready = is_ready_,
          .revocation_digest = context_.members.GetRevocations().GetDigest(),
          .public_digest = replica_.GetRecordDigest(DirectoryScope::kPublicRecords),
          .full_digest = replica_.GetRecordDigest(DirectoryScope::kAllRecords),
          .member_count = GetMemberCount(),
          .wall_time = context_.runtime.GetWallTime()};
}

void Directory::SendStatus(NodeId peer, bool requests_reply) {
  StatusMessage status = CreateStatus();
  status.requests_reply = requests_reply;
  if (const MemberRecordPtr held = context_.members.FindRecord(peer)) {
    status.held_fingerprint = held->GetFingerprint();
  }
  if (const std::optional<LinkMetrics> link = context_.neighbors.GetLinkMetrics(peer)) {
    status.observed_address = link->address.remote;
  }
  context_.Send(peer, status);
}

void Directory::PollStatus() {
  std::vector<NodeId> peers =
      context_.is_office ? replica_.ListLinkedOffices() : rendezvous_offices_;
  std::erase_if(peers, [this](NodeId peer) { return !context_.FindLink(peer); });
  if (peers.empty() && (!context_.is_office || !is_ready_)) {
    peers = context_.neighbors.ListNeighbors();
  }
  context_.KeepRandom(peers, context_.is_office && is_ready_ ? 1 : kMaxRendezvousOfficeCount);
  for (const NodeId peer : peers) {
    SendStatus(peer, true);
  }
}

void Directory::CompareStatus(NodeId peer, const StatusMessage& status) {
  const bool has_same_revocations =
      status.revocation_digest == context_.members.GetRevocations().GetDigest();
  if (has_same_revocations && status.is_ready) {
    HandleComparison(peer);
  }
  DirectoryScope scope = DirectoryScope::kRevocations;
  bool has_same_records = true;
  if (context_.IsOffice(peer)) {
    scope = context_.is_office ? DirectoryScope::kAllRecords : DirectoryScope::kPublicRecords;
    has_same_records = replica_.GetRecordDigest(scope) ==
                       (context_.is_office ? status.full_digest : status.public_digest);
  }
  // Each synchronization opens a session, so a home stays with its own offices.
  const bool may_fetch_records = context_.GetNow() >= next_record_synchronization_time_ &&
                                 (context_.is_office || Contains(rendezvous_offices_, peer));
  if (!synchronizer_.IsBusy() &&
      (!has_same_revocations || (!has_same_records && may_fetch_records))) {
    next_record_synchronization_time_ = context_.GetNow() + kMinRecordSynchronizationInterval;
    synchronizer_.Synchronize(peer, scope);
  }
}

void Directory::HandleComparison(NodeId peer) {
  if (context_.IsOffice(peer)) {
    BecomeReady();
  }
}

void Directory::ContactMembers() {
  if (is_ready_ || !replica_.ListLinkedOffices().empty()) {
    return;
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

void Directory::BecomeReady() {
  if (std::exchange(is_ready_, true)) {
    return;
  }
  ready_timer_.Cancel();
  if (ready_callback_) {
    ready_callback_();
  }
}

void Directory::PublishOwnRecord() {
  broadcaster_.Send(context_.is_office ? replica_.ListLinkedOffices() : rendezvous_offices_,
                    CreateRecordMessage(*own_record_.Get()));
  status_timer_.Restart();
}

void Directory::AnnouncePublicRecords() {
  std::vector<NodeId> homes = context_.neighbors.ListNeighbors();
  std::erase_if(homes, [this](NodeId peer) {
    const MemberRecordPtr record = context_.members.FindRecord(peer);
    return !record || record->IsOffice() || !IsPrimaryOffice(context_.self, *record);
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

void Directory::AnnounceRevocationDigest() {
  broadcaster_.Send(context_.neighbors.ListNeighbors(), CreateStatus());
  if (--pending_digest_announcement_count_ > 0) {
    digest_announcement_timer_.ArmAfter(context_.DrawInterval(kDigestAnnouncementInterval));
  }
}

}  // namespace vantage
