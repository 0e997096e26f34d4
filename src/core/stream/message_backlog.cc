#include "stream/message_backlog.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

using State = MessageAdmission::State;

// What headers, repair packets and the headroom of pacing leave of an uplink.
constexpr double kUsableUplinkFraction = 0.82;

// A stream that has sent more is a transfer, a display or an open connection, which a refusal
// cannot stop.
bool IsSendingMessage(const Stream& stream) {
  return stream.send.GetWrittenOffset() <= kMaxLargeMessageSize && !stream.is_presumed_transfer &&
         IsPaced(stream.classifier.GetPriority()) &&
         stream.classifier.GetPinnedClass() != StreamClass::kBulk &&
         !BypassesAdmission(stream.service);
}

Result<> MakeRefusal(std::string_view bottleneck, const MessageAdmission& admission) {
  return MakeError(ErrorCode::kOverloaded, "stream refused: large messages exceed {}_mbit={:.1f}",
                   bottleneck, admission.GetCapacity().ToMbps());
}

}  // namespace

void MessageBacklog::Service::ReplaceEntry(Instant now, MessageAdmission::Entry previous,
                                           MessageAdmission::Entry entry) {
  const bool had_messages = route.HasMessages();
  route.ReplaceEntry(now, previous, entry);
  uplink->ReplaceEntry(now, previous, entry);
  uplink->AddWaitingSessions((route.HasMessages() ? 1 : 0) - (had_messages ? 1 : 0));
}

MessageBacklog::Service& MessageBacklog::GetService(Instant now, const std::string& name) {
  if (const auto entry = services_.find(name); entry != services_.end()) {
    return entry->second;
  }
  std::erase_if(services_, [&](const auto& entry) { return entry.second.route.IsExpired(now); });
  std::shared_ptr<MessageAdmission> uplink = uplink_admissions_[name].lock();
  if (uplink == nullptr) {
    uplink_admissions_[name] = uplink = std::make_shared<MessageAdmission>();
    std::erase_if(uplink_admissions_, [](const auto& entry) { return entry.second.expired(); });
  }
  return services_[name] = {.uplink = std::move(uplink)};
}

void MessageBacklog::UpdateStream(Instant now, Stream& stream) {
  const SendBuffer& send = stream.send;
  const bool is_message = IsSendingMessage(stream) && !send.IsDiscarded();
  if (!is_message || send.GetUnsentBytes() == 0) {
    RemoveMessage(now, stream, /*has_ended=*/is_message);
    return;
  }
  Service& service = GetService(now, stream.service);
  Message& message = messages_[&stream];
  if (!stream.has_counted_message) {
    stream.has_counted_message = true;
    message.start_offset = send.GetSentOffset();
    service.route.HandleMessageStart();
    service.uplink->HandleMessageStart();
    service.uplink->ChargeShare(now, service.uplink_share);
  }
  MessageAdmission::Entry entry;
  // A stream that lacks credit waits for its reader, and not for the network.
  if (!send.IsFlowBlocked()) {
    entry = {stream.classifier.WasWriteBlocked() ? State::kPartial : State::kComplete,
             static_cast<uint32_t>(send.GetUnsentBytes())};
  }
  service.ReplaceEntry(now, std::exchange(message.entry, entry), entry);
}

void MessageBacklog::RemoveMessage(Instant now, Stream& stream, bool has_ended) {
  if (!stream.has_counted_message) {
    return;
  }
  stream.has_counted_message = false;
  const Message message = messages_.at(&stream);
  messages_.erase(&stream);
  Service& service = GetService(now, stream.service);
  service.ReplaceEntry(now, message.entry, {});
  if (has_ended) {
    const uint64_t size = stream.send.GetWrittenOffset() - message.start_offset;
    service.route.HandleMessageEnd(size);
    service.uplink->HandleMessageEnd(size);
  } else if (stream.send.IsDiscarded()) {
    service.route.HandleMessageAbort();
    service.uplink->HandleMessageAbort();
  }
}

void MessageBacklog::HandleSend(Instant now, const Stream& stream, uint64_t size) {
  if (stream.has_counted_message) {
    Service& service = GetService(now, stream.service);
    service.route.AddSentBytes(size);
    service.uplink->AddSentBytes(size);
  }
}

Result<> MessageBacklog::AdmitStream(Instant now, std::string_view name,
                                     const MessageAdmission::Path& path, StreamCounts counts) {
  const auto entry = services_.find(name);
  if (entry == services_.end()) {
    return {};
  }
  auto& [route, uplink, uplink_share] = entry->second;
  route.AddArrival(now, path.base_rtt, counts.session_count, std::nullopt);
  if (route.IsFull(now, path)) {
    route.RecordRefusal(now);
    return MakeRefusal("route", route);
  }
  // Refusals for the route are no demand on the uplink.
  uplink->AddArrival(now, path.base_rtt, counts.node_count,
                     path.uplink_capacity * kUsableUplinkFraction);
  if (uplink->IsFull(now, path) && !MessageAdmission::IsUnderShare(now, uplink_share)) {
    uplink->RecordRefusal(now);
    uplink->CountSession(now, uplink_share);
    return MakeRefusal("node", *uplink);
  }
  route.RecordAdmission(now);
  uplink->RecordAdmission(now);
  return {};
}

bool MessageBacklog::NeedsPriority(Instant now, const Stream& stream) const {
  const auto entry = IsSendingMessage(stream) ? services_.find(stream.service) : services_.end();
  return entry != services_.end() &&
         (entry->second.route.NeedsPriority(now) || entry->second.uplink->NeedsPriority(now));
}

}  // namespace vantage
