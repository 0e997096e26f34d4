#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "client/local_protocol.h"
#include "config/config.h"
#include "gateway/gateway_context.h"
#include "gateway/service_registry.h"
#include "io/event_loop.h"
#include "local_api/control.h"
#include "local_api/local_stream.h"

namespace vantage {

// What the connections of one server share.
struct LocalApiContext {
  EventLoop& loop;
  StreamHost& streams;
  ServiceRegistry& services;
  ControlTable commands;
  std::vector<ServiceConfig> configured_services;
  // The services whose latest listener gave no allow list of its own.
  std::set<std::string, std::less<>> services_without_allow_list;
  // Bytes that clients have written and the StreamHost has not taken yet.
  size_t pending_byte_total = 0;
  Bytes receive_buffer;
  FailureLog open_failures{loop.GetRuntime()};
};

// One client's socket, with its calls, listeners and streams. Must be owned by a std::shared_ptr.
class LocalConnection final : public std::enable_shared_from_this<LocalConnection>,
                              private LocalStream::Owner {
 public:
  // `finish_callback` is posted to the loop once the client is gone and its closed streams have
  // handed over their data.
  LocalConnection(LocalApiContext& context, Descriptor socket,
                  std::function<void()> finish_callback);
  LocalConnection(const LocalConnection&) = delete;
  LocalConnection& operator=(const LocalConnection&) = delete;
  ~LocalConnection() override;

  // Makes the client's later sends fail, and handles the frames that it has sent, except calls.
  // Only destruction may follow.
  void Stop();

 private:
  using ChannelId = local_protocol::ChannelId;
  using Frame = local_protocol::Frame;

  struct Listener {
    std::string service;
    // Empty if only the configuration's list applies.
    AccessList allow;
    StreamClass stream_class = StreamClass::kAuto;
    size_t backlog_size = 0;
  };

  void SendFrame(const Frame& frame) override;
  void ScheduleRead(ChannelId channel) override;
  void RemoveStream(ChannelId channel) override;

  // Returns true if more input may wait.
  bool ReceiveFrames();
  void ScheduleFlush();
  void Flush();
  void Disconnect();
  void FinishIfIdle();
  void SendFailure(ChannelId channel, const Error& error);

  // An error is a protocol violation, which ends the connection.
  Result<> HandleFrame(const Frame& frame);
  Result<> HandleHello(const Frame& frame);
  Result<> HandleOpeningFrame(const Frame& frame);
  Result<> HandleStreamFrame(LocalStream& stream, const Frame& frame);

  // An error fails only the channel.
  Result<> StartCall(ChannelId channel, std::string_view command, std::string_view request_json);
  Result<> OpenStream(ChannelId channel, std::string_view address, StreamClass stream_class);
  Result<> AddListener(ChannelId channel, std::string_view service,
                       const std::vector<std::string>& allow, StreamClass stream_class);

  void RemoveListener(ChannelId channel);
  bool IsPeerAllowed(const Listener& listener, const CertificateClaims& peer) const;
  void HandleIncomingStream(ChannelId listener_channel, const IncomingStream& stream);
  void AddStream(ChannelId channel, StreamHandle handle);
  const ServiceConfig* FindConfiguredService(std::string_view name) const;

  LocalApiContext& context_;
  std::function<void()> finish_callback_;
  // Absent once the client is gone.
  std::optional<WatchedDescriptor> socket_;
  local_protocol::FrameDecoder decoder_;
  ByteQueue output_;
  bool has_received_hello_ = false;
  bool is_stopping_ = false;
  bool is_flush_scheduled_ = false;

  ChannelId last_client_channel_ = 0;
  ChannelId last_incoming_channel_ = 0;
  size_t pending_call_count_ = 0;
  std::map<ChannelId, Listener> listeners_;
  LocalStream::PendingSizes pending_sizes_{context_.pending_byte_total};
  std::unordered_map<ChannelId, LocalStream> streams_;
  // The listener of each incoming stream that the client has not accepted.
  std::unordered_map<ChannelId, ChannelId> unaccepted_streams_;
  // Streams with something to read, served round robin.
  std::deque<ChannelId> readable_streams_;
};

}  // namespace vantage
