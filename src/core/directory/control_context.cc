#include "directory/control_context.h"

namespace vantage {

void ControlContext::Send(NodeId peer, const ControlMessage& message) const {
  neighbors.SendMessage(peer, EncodeControlMessage(message));
}

bool ControlContext::TrySendInBackground(NodeId peer, const ControlMessage& message) const {
  const bool is_allowed = neighbors.TryChargeBackgroundWork(peer);
  if (is_allowed) {
    Send(peer, message);
  }
  return is_allowed;
}

std::optional<LinkMetrics> ControlContext::FindLink(NodeId peer) const {
  const std::optional<LinkMetrics> link = neighbors.GetLinkMetrics(peer);
  return link && link->is_up ? link : std::nullopt;
}

std::string ControlContext::GetName(NodeId id) const {
  const MemberRecordPtr record = members.FindRecord(id);
  return record ? record->GetName() : fmt::format("{:016x}", static_cast<uint64_t>(id));
}

}  // namespace vantage
