#include "local_api/local_connection.h"

#include <boost/json/serialize.hpp>

#include "base/text.h"
#include "io/local_socket.h"
#include "io/socket_io.h"
#include "membership/name.h"

namespace vantage {
namespace {

using local_protocol::FrameType;

// Stream data is pulled from the host only while less is queued, so a new reply waits for at most
// this much and the socket's buffer.
constexpr size_t kOutputLowWatermark = size_t{128} << 10;
// A client that leaves this much unread has its requests left unread too.
constexpr size_t kOutputHighWatermark = size_t{4} << 20;
// Of one client. The more streams a turn supplies, the longer are the trains that it sends.
constexpr size_t kMaxTurnInputSize = size_t{2} << 20;
// These limits are per client or listener.
constexpr size_t kMaxPendingCallCount = 256;
constexpr size_t kMaxListenerCount = 256;
constexpr size_t kMaxBacklogSize = 16'384;

StreamClass ReadStreamClass(ByteReader& reader) {
  return static_cast<StreamClass>(reader.ReadBoundedU8(static_cast<uint8_t>(StreamClass::kBulk)));
}

Result<> CheckLimit(std::string_view name, size_t value, size_t limit) {
  if (value >= limit) {
    return MakeError(ErrorCode::kOverloaded, "local API limit reached: {0}={1}, max_{0}={2}", name,
                     value, limit);
  }
  return {};
}

}  // namespace

LocalConnection::LocalConnection(LocalApiContext& context, Descriptor socket,
                                 std::function<void()> finish_callback)
    : context_(context),
      finish_callback_(std::move(finish_callback)),
      decoder_(local_protocol::kMaxRequestPayloadSize),
      output_(4 * kOutputLowWatermark) {
  socket_.emplace(context.loop, std::move(socket), [this](Readiness readiness) {
    if (readiness == Readiness::kReadable) {
      ReceiveFrames();
    }
    Flush();
  });
  socket_->Wait(Readiness::kReadable);
}

LocalConnection::~LocalConnection() {
  while (!listeners_.empty()) {
    RemoveListener(listeners_.begin()->first);
  }
  // Only the server's destruction ends a connection that still has streams.
  for (auto& [channel, stream] : streams_) {
    stream.SetResetReason(local_protocol::kDaemonStopReason);
  }
}

void LocalConnection::SendFrame(const Frame& frame) {
  if (socket_) {
    AppendFrame(frame, output_);
    ScheduleFlush();
  }
}

void LocalConnection::ScheduleRead(ChannelId channel) {
  if (socket_) {
    readable_streams_.push_back(channel);
    ScheduleFlush();
  }
}

void LocalConnection::RemoveStream(ChannelId channel) {
  streams_.erase(channel);
  FinishIfIdle();
}

void LocalConnection::Stop() {
  is_stopping_ = true;
  if (socket_) {
    ShutdownReceive(socket_->Get());
    while (ReceiveFrames()) {
    }
  }
}

bool LocalConnection::ReceiveFrames() {
  Bytes& buffer = context_.receive_buffer;
  Result<> status;
  for (size_t total_size = 0; status && total_size < kMaxTurnInputSize;) {
    const ssize_t size = ReceiveBytes(socket_->Get(), buffer.data(), buffer.size());
    if (size < 0 && errno == EAGAIN) {
      return false;
    }
    if (size <= 0) {
      Disconnect();
      return false;
    }
    status = decoder_.Decode(ByteView(buffer).first(size),
                             [this](const Frame& frame) { return HandleFrame(frame); });
    const bool may_continue =
        static_cast<size_t>(size) == buffer.size() && output_.GetSize() < kOutputHighWatermark;
    total_size += may_continue ? buffer.size() : kMaxTurnInputSize;
  }
  if (!status) {
    SendFailure(local_protocol::kConnectionChannel, status.error());
    SendQueuedBytes(socket_->Get(), output_);
    Disconnect();
  }
  return status.has_value();
}

// Flushing once per turn puts the frames of all of the turn's events into one system call.
void LocalConnection::ScheduleFlush() {
  if (!std::exchange(is_flush_scheduled_, true)) {
    socket_->Wait(Readiness::kWritable);
  }
}

void LocalConnection::Flush() {
  if (!socket_) {
    return;
  }
  while (!readable_streams_.empty() && output_.GetSize() < kOutputLowWatermark) {
    const auto stream = streams_.find(readable_streams_.front());
    readable_streams_.pop_front();
    if (stream != streams_.end()) {
      stream->second.SendReadableData();
    }
  }
  SendQueuedBytes(socket_->Get(), output_);
  is_flush_scheduled_ = false;
  if (!output_.IsEmpty() || !readable_streams_.empty()) {
    ScheduleFlush();
  }
  if (output_.GetSize() < kOutputHighWatermark) {
    socket_->Wait(Readiness::kReadable);
  }
}

void LocalConnection::Disconnect() {
  socket_.reset();
  output_.Clear();
  if (is_stopping_) {
    return;
  }
  while (!listeners_.empty()) {
    RemoveListener(listeners_.begin()->first);
  }
  std::erase_if(streams_, [](const auto& entry) { return !entry.second.IsClosing(); });
  FinishIfIdle();
}

void LocalConnection::FinishIfIdle() {
  if (!socket_ && streams_.empty() && finish_callback_) {
    context_.loop.Post([self = weak_from_this(), callback = std::exchange(finish_callback_, {})] {
      if (!self.expired()) {
        callback();
      }
    });
  }
}

void LocalConnection::SendFailure(ChannelId channel, const Error& error) {
  SendFrame({FrameType::kFailure, channel,
             local_protocol::EncodeFailure(local_protocol::kAllFailed, error)});
}

Result<> LocalConnection::HandleFrame(const Frame& frame) {
  if (!has_received_hello_) {
    return HandleHello(frame);
  }
  if (frame.type == FrameType::kCall || frame.type == FrameType::kConnect ||
      frame.type == FrameType::kListen) {
    return HandleOpeningFrame(frame);
  }
  if (const auto stream = streams_.find(frame.channel); stream != streams_.end()) {
    return HandleStreamFrame(stream->second, frame);
  }
  if (listeners_.contains(frame.channel)) {
    if (frame.type != FrameType::kClose) {
      return MakeFrameError(frame);
    }
    RemoveListener(frame.channel);
  }
  // Any other channel is a call, or failed to open while the client's frames were in flight.
  return {};
}

Result<> LocalConnection::HandleHello(const Frame& frame) {
  ByteReader reader(frame.payload);
  if (frame.type != FrameType::kHello || reader.ReadU32() != local_protocol::kMagic) {
    return MakeFrameError(frame);
  }
  if (const uint16_t version = reader.ReadU16(); version != local_protocol::kVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "incompatible local protocol: client_version={}, daemon_version={}", version,
                     local_protocol::kVersion);
  }
  has_received_hello_ = true;
  return {};
}

Result<> LocalConnection::HandleOpeningFrame(const Frame& frame) {
  if (frame.channel % 2 == 0 || frame.channel <= last_client_channel_) {
    return MakeFrameError(frame);
  }
  last_client_channel_ = frame.channel;
  ByteReader reader(frame.payload);
  const StreamClass stream_class =
      frame.type == FrameType::kCall ? StreamClass::kAuto : ReadStreamClass(reader);
  const std::string_view name = reader.ReadText();
  const std::vector<std::string> arguments = local_protocol::ReadTextList(reader);
  if (!reader.IsComplete()) {
    return MakeFrameError(frame);
  }
  Result<> status;
  if (frame.type == FrameType::kListen) {
    status = AddListener(frame.channel, name, arguments, stream_class);
  } else if (frame.type == FrameType::kConnect && arguments.empty()) {
    status = OpenStream(frame.channel, name, stream_class);
  } else if (frame.type == FrameType::kCall && arguments.size() == 1) {
    status = is_stopping_ ? Result<>() : StartCall(frame.channel, name, arguments.front());
  } else {
    return MakeFrameError(frame);
  }
  if (!status) {
    SendFailure(frame.channel, status.error());
  }
  return {};
}

Result<> LocalConnection::HandleStreamFrame(LocalStream& stream, const Frame& frame) {
  if (const auto entry = unaccepted_streams_.find(frame.channel);
      entry != unaccepted_streams_.end()) {
    if (frame.type != FrameType::kAccept) {
      return MakeFrameError(frame);
    }
    Listener& listener = listeners_.at(entry->second);
    --listener.backlog_size;
    unaccepted_streams_.erase(entry);
    const ServiceConfig* configured = FindConfiguredService(listener.service);
    const bool is_pinned = configured != nullptr && configured->stream_class != StreamClass::kAuto;
    stream.Accept(is_pinned ? configured->stream_class : listener.stream_class);
    return {};
  }
  return stream.HandleFrame(frame);
}

Result<> LocalConnection::StartCall(ChannelId channel, std::string_view command,
                                    std::string_view request_json) {
  if (Result<> status = CheckLimit("pending_calls", pending_call_count_, kMaxPendingCallCount);
      !status) {
    return status;
  }
  ++pending_call_count_;
  const auto send_response = [weak_self = weak_from_this(),
                              channel](const Result<boost::json::object>& response) {
    const std::shared_ptr<LocalConnection> self = weak_self.lock();
    if (!self) {
      return;
    }
    --self->pending_call_count_;
    const std::string text = response ? boost::json::serialize(*response) : "";
    const Result<> status =
        response ? CheckLimit("response_size", text.size(), local_protocol::kMaxResponsePayloadSize)
                 : tl::unexpected(response.error());
    if (status) {
      self->SendFrame({FrameType::kResult, channel, AsBytes(text)});
    } else {
      self->SendFailure(channel, status.error());
    }
  };
  context_.commands.RunCommand(
      command, request_json,
      IsPeerAdministrator(socket_->Get()) ? Privilege::kAdministrator : Privilege::kUser,
      {send_response, [weak_self = weak_from_this()] { return !weak_self.expired(); }});
  return {};
}

Result<> LocalConnection::OpenStream(ChannelId channel, std::string_view address,
                                     StreamClass stream_class) {
  return ServiceAddress::Parse(address)
      .and_then([&](const ServiceAddress& parsed) {
        return context_.streams
            .Open(GetNodeId(parsed.node), parsed.service, {.stream_class = stream_class})
            .or_else([&](const Error& error) {
              // A client that closes the stream at once never sees the error.
              context_.open_failures.Record("stream to " + parsed.ToString(), error);
            });
      })
      .map([&](StreamHandle handle) { AddStream(channel, handle); });
}

Result<> LocalConnection::AddListener(ChannelId channel, std::string_view service,
                                      const std::vector<std::string>& allow,
                                      StreamClass stream_class) {
  const Result<std::string> name = NormalizeName(service);
  Result<AccessList> rules = ParseAccessList(allow);
  if (!name || !rules) {
    return tl::unexpected(name ? rules.error() : name.error());
  }
  if (rules->empty() && FindConfiguredService(*name) == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "service {} needs an allow list, in the call or in a [[service]] entry",
                     QuoteText(*name));
  }
  // HandleIncomingStream() checks access, because the configured list can change on reload.
  const AccessList any_member = {{.kind = AccessRule::Kind::kAnyMember}};
  return CheckLimit("listeners", listeners_.size(), kMaxListenerCount)
      .and_then([&] {
        return context_.services.AddService(
            *name, any_member,
            [this, channel](const IncomingStream& stream) {
              HandleIncomingStream(channel, stream);
            },
            [this, channel](const CertificateClaims& peer) {
              return IsPeerAllowed(listeners_.at(channel), peer);
            });
      })
      .map([&] {
        if (rules->empty()) {
          context_.services_without_allow_list.insert(*name);
        } else {
          context_.services_without_allow_list.erase(*name);
        }
        listeners_.emplace(channel, Listener{*name, std::move(*rules), stream_class});
        SendFrame({FrameType::kResult, channel});
      });
}

void LocalConnection::RemoveListener(ChannelId channel) {
  const std::string service = listeners_.extract(channel).mapped().service;
  context_.services.RemoveService(service);
  std::erase_if(unaccepted_streams_, [&](const auto& entry) {
    if (entry.second != channel) {
      return false;
    }
    streams_.at(entry.first)
        .Refuse(
            {ErrorCode::kConnectionRefused, fmt::format("service {} closed", QuoteText(service))});
    streams_.erase(entry.first);
    return true;
  });
}

bool LocalConnection::IsPeerAllowed(const Listener& listener, const CertificateClaims& peer) const {
  const ServiceConfig* configured = FindConfiguredService(listener.service);
  return (listener.allow.empty() ? configured != nullptr : IsAllowed(listener.allow, peer)) &&
         (configured == nullptr || IsAllowed(configured->allow, peer));
}

void LocalConnection::HandleIncomingStream(ChannelId listener_channel,
                                           const IncomingStream& stream) {
  Listener& listener = listeners_.at(listener_channel);
  const CertificateClaims& peer = *stream.peer_certificate;
  const Result<> status = IsPeerAllowed(listener, peer)
                              ? CheckLimit("backlog", listener.backlog_size, kMaxBacklogSize)
                              : MakeError(ErrorCode::kDenied, "service {} does not allow {}",
                                          QuoteText(listener.service), QuoteText(peer.name));
  if (!status) {
    context_.streams.Refuse(stream.handle, status.error());
    return;
  }
  last_incoming_channel_ += 2;
  AddStream(last_incoming_channel_, stream.handle);
  unaccepted_streams_.emplace(last_incoming_channel_, listener_channel);
  ++listener.backlog_size;

  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU64(last_incoming_channel_);
  writer.WriteText(peer.name);
  local_protocol::WriteTextList(peer.groups, writer);
  SendFrame({FrameType::kIncoming, listener_channel, payload});
}

void LocalConnection::AddStream(ChannelId channel, StreamHandle handle) {
  LocalStream::Owner& owner = *this;
  streams_.try_emplace(channel, owner, context_.streams, pending_sizes_, channel, handle);
}

const ServiceConfig* LocalConnection::FindConfiguredService(std::string_view name) const {
  const auto service = std::ranges::find(context_.configured_services, name, &ServiceConfig::name);
  return service == context_.configured_services.end() ? nullptr : &*service;
}

}  // namespace vantage
