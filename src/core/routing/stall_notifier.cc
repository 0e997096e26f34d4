#include "routing/stall_notifier.h"

#include <algorithm>
#include <vector>

namespace vantage {
namespace {

// The opener's rendezvous offices may be the relays that failed, so two others are added.
constexpr size_t kOfficeCount = kMaxRendezvousOfficeCount + 2;

}  // namespace

void StallNotifier::NotifyOpener(NodeId opener) {
  if (!budget_.TryConsume(context_.GetNow())) {
    return;
  }
  std::vector<NodeId> offices = directory_.GetReplica().ListLinkedOffices();
  std::erase(offices, opener);
  context_.KeepRandom(offices, offices.size());
  if (const MemberRecordPtr record = context_.members.FindRecord(opener)) {
    std::ranges::stable_partition(
        offices, [&](NodeId office) { return Contains(record->rendezvous_offices, office); });
  }
  offices.resize(std::min(offices.size(), kOfficeCount));
  for (const NodeId office : offices) {
    context_.Send(office, StallNotice{.responder = context_.self, .opener = opener});
  }
}

void StallNotifier::Handle(NodeId peer, const StallNotice& notice) {
  if (notice.opener == context_.self && notice.responder != peer && context_.IsOffice(peer)) {
    callback_(notice.responder, peer);
  } else if (notice.responder == peer && context_.is_office && context_.FindLink(notice.opener)) {
    context_.Send(notice.opener, notice);
  }
}

}  // namespace vantage
