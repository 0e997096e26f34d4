#include "anycast/state_announcer.h"

#include <algorithm>

namespace vantage {
namespace {

constexpr int kRepetitionCount = 2;
constexpr Duration kRepetitionInterval = 60ms;
// Covers the repetitions and the longest round trip.
constexpr Duration kPropagationTime = 400ms;
// With the longest round trip, fits in the 0.5 s for which a stopping node still refuses streams.
constexpr Duration kMaxStopNoticeDelay = 150ms;
// Covers the copies of a notice from all monitors of an office.
constexpr Duration kDuplicateWindow = 600ms;
// An overloaded office can be reported again and again. This bounds the resulting messages.
constexpr Duration kMinIntervalPerHome = 10ms;

}  // namespace

StateAnnouncer::StateAnnouncer(const ControlContext& context, const Directory& directory)
    : context_(context),
      directory_(directory),
      broadcaster_(context),
      retransmitter_(context, directory.GetReplica()),
      repetition_timer_(context.runtime, [this] { RepeatAnnouncements(); }),
      own_state_timer_(context.runtime, [] {}) {}

void StateAnnouncer::AnnounceOwnState(ServingState state) {
  if (!directory_.GetOwnRecord().Get()->HasServices()) {
    return;
  }
  // Telling thousands takes a second, so the active ones go first.
  std::multimap<Instant, NodeId> by_activity;
  for (const NodeId peer : context_.neighbors.ListNeighbors()) {
    by_activity.emplace(context_.FindLink(peer).value_or(LinkMetrics()).last_receive_time, peer);
  }
  std::vector<NodeId> peers;
  peers.reserve(by_activity.size());
  for (const auto& [time, peer] : by_activity) {
    peers.push_back(peer);
  }
  if (!peers.empty()) {
    own_state_timer_.ArmAfter(kPropagationTime);
  }
  if (state == ServingState::kStopping) {
    broadcaster_.RaiseRate(peers.size(), kMaxStopNoticeDelay);
  }
  StartAnnouncement({context_.self, state}, std::move(peers));
}

void StateAnnouncer::AnnounceFailure(NodeId office) {
  const StateNotice notice{office, ServingState::kUnreachable};
  NotifyHomes(notice);
  std::vector<NodeId> offices = directory_.GetReplica().ListLinkedOffices();
  std::erase(offices, office);
  std::vector<NodeId> recipients = ListHomes(office);
  recipients.insert(recipients.end(), offices.begin(), offices.end());
  retransmitter_.AddFailure(office, recipients);
  if (budget_.TryConsume(context_.GetNow())) {
    StartAnnouncement(notice, std::move(offices));
  }
}

void StateAnnouncer::Handle(NodeId sender, const StateNotice& notice) {
  if (notice.requests_acknowledgment) {
    context_.Send(sender, StateAcknowledgment{notice.member});
  }
  if (context_.is_office && context_.IsOffice(sender) && context_.IsOffice(notice.member) &&
      notice.member != context_.self) {
    NotifyHomes(notice);
    if (notice.state == ServingState::kUnreachable) {
      retransmitter_.AddFailure(notice.member, ListHomes(notice.member));
    }
  }
}

void StateAnnouncer::Handle(NodeId sender, const StateAcknowledgment& acknowledgment) {
  retransmitter_.HandleAcknowledgment(sender, acknowledgment.member);
}

std::vector<NodeId> StateAnnouncer::ListHomes(NodeId office) const {
  const auto has_rendezvous_office = [this](NodeId home, NodeId rendezvous_office) {
    const MemberRecordPtr record = context_.members.FindRecord(home);
    return record && Contains(record->rendezvous_offices, rendezvous_office);
  };
  std::vector<NodeId> homes = context_.neighbors.ListNeighbors();
  std::erase_if(homes, [&](NodeId home) { return !has_rendezvous_office(home, context_.self); });
  std::ranges::stable_partition(homes,
                                [&](NodeId home) { return !has_rendezvous_office(home, office); });
  return homes;
}

void StateAnnouncer::NotifyHomes(const StateNotice& notice) {
  const Instant now = context_.GetNow();
  std::erase_if(suppression_end_times_, [now](const auto& entry) { return now > entry.second; });
  const auto [suppression, is_new] =
      suppression_end_times_.try_emplace({notice.member, notice.state}, now + kDuplicateWindow);
  if (!is_new || !budget_.TryConsume(now)) {
    return;
  }
  std::vector<NodeId> homes = ListHomes(notice.member);
  suppression->second = now + std::max(kDuplicateWindow, std::ssize(homes) * kMinIntervalPerHome);
  StartAnnouncement(notice, std::move(homes));
}

void StateAnnouncer::StartAnnouncement(const StateNotice& notice, std::vector<NodeId> recipients) {
  broadcaster_.SendFirst(recipients, notice);
  announcements_.push_back({notice, std::move(recipients)});
  repetition_timer_.ArmNoLaterThan(context_.GetNow() + kRepetitionInterval);
}

void StateAnnouncer::RepeatAnnouncements() {
  for (Announcement& announcement : announcements_) {
    broadcaster_.Send(announcement.recipients, announcement.notice);
    ++announcement.repetition_count;
  }
  announcements_.remove_if(
      [](const Announcement& entry) { return entry.repetition_count == kRepetitionCount; });
  if (!announcements_.empty()) {
    repetition_timer_.ArmAfter(kRepetitionInterval);
  }
}

}  // namespace vantage
