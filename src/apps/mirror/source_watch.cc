#include "mirror/source_watch.h"

#include "io/system.h"
#include "transfer/remote_path.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// An idle stream would not notice that its node has failed.
constexpr Duration kKeepaliveInterval = 15s;

}  // namespace

SourceWatch::SourceWatch(MessageStream& messages, std::string node)
    : messages_(messages),
      node_(std::move(node)),
      keepalive_time_(ReadMonotonicClock() + kKeepaliveInterval) {}

Result<> SourceWatch::Run(client::Client& client, const std::string& node,
                          const MirrorConfig& mirror, const std::stop_token& stop,
                          const std::function<Result<>(SourceWatch& watch)>& follow) {
  const auto exchange_messages = [&](MessageStream& messages) -> Result<> {
    const std::stop_callback reset_stream(stop, [&] { messages.GetStream().Reset(); });
    SourceWatch watch(messages, node);
    ASSIGN_OR_RETURN(const ByteView payload, messages.ReceivePayload(MessageType::kSourceState));
    return watch.SetState(payload).and_then([&] { return follow(watch); });
  };
  return RunRequest(client, node,
                    {Operation::kGet, mirror.from.share, mirror.from.path, mirror.exclude_patterns},
                    kMinStallTimeout, exchange_messages, kWatchServiceName);
}

Result<> SourceWatch::Poll(Duration timeout) {
  RETURN_IF_ERROR(status_);
  if (timeout > Duration::zero()) {
    messages_.PollInput(timeout);
  }
  if (const Instant now = ReadMonotonicClock(); now >= keepalive_time_) {
    keepalive_time_ = now + kKeepaliveInterval;
    messages_.ReportWork();
  }
  return status_ = ReadStates();
}

Result<> SourceWatch::ReadStates() {
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<Message> message, messages_.TryReceive());
    if (!message) {
      return {};
    }
    if (message->type != MessageType::kSourceState) {
      return MakeProtocolError("unexpected message to a mirror");
    }
    RETURN_IF_ERROR(SetState(message->payload));
  }
}

Result<> SourceWatch::SetState(ByteView payload) {
  ASSIGN_OR_RETURN(state_, SourceState::Decode(payload));
  if (state_.publication && state_.publication->origin_node.empty()) {
    state_.publication->origin_node = node_;
  }
  return {};
}

}  // namespace vantage::transfer
