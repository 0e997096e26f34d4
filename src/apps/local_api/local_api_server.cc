#include "local_api/local_api_server.h"

#include <utility>

#include "base/text.h"
#include "io/local_socket.h"
#include "io/system.h"
#include "local_api/local_connection.h"

namespace vantage {
namespace {

// Holds a whole window, so that an open and its early data reach the core in the same turn.
constexpr size_t kReceiveBufferSize = 2 * local_protocol::kWindowSize;
constexpr size_t kMaxConnectionCount = 4096;

}  // namespace

Result<std::unique_ptr<LocalApiServer>> LocalApiServer::Start(EventLoop& loop, StreamHost& streams,
                                                              ServiceRegistry& services,
                                                              const Config& config) {
  Result<std::optional<Descriptor>> lock = TryLockFile(config.socket_path.string() + ".lock");
  if (!lock) {
    return tl::unexpected(lock.error());
  }
  if (!*lock) {
    return MakeError(ErrorCode::kIo, "another vantage process is running with socket {}",
                     config.socket_path.string());
  }
  return ListenOnLocalSocket(config.socket_path).map([&](Descriptor listener) {
    std::unique_ptr<LocalApiServer> server(
        new LocalApiServer(loop, streams, services, config.socket_path, std::move(listener)));
    server->socket_lock_ = std::move(**lock);
    server->Reconfigure(config);
    return server;
  });
}

LocalApiServer::LocalApiServer(EventLoop& loop, StreamHost& streams, ServiceRegistry& services,
                               std::filesystem::path socket_path, Descriptor listener)
    : socket_path_(std::move(socket_path)),
      context_(new LocalApiContext{.loop = loop,
                                   .streams = streams,
                                   .services = services,
                                   .receive_buffer = Bytes(kReceiveBufferSize)}),
      acceptor_(loop, std::move(listener),
                [this](Descriptor socket) { AddConnection(std::move(socket)); }) {}

LocalApiServer::~LocalApiServer() {
  RemoveLocalSocket(socket_path_);
  // A client's close has succeeded once its socket has taken the frames.
  acceptor_.Drain();
  for (const auto& [id, connection] : connections_) {
    connection->Stop();
  }
}

void LocalApiServer::AddCommand(const std::string& name, ControlHandler handler,
                                Privilege required_privilege) {
  context_->commands.AddCommand(name, std::move(handler), required_privilege);
}

void LocalApiServer::Reconfigure(const Config& config) {
  std::vector<ServiceConfig> services = config.services;
  std::erase_if(services, [](const ServiceConfig& service) { return service.target.has_value(); });
  std::set<std::string, std::less<>> removed_names;
  for (const ServiceConfig& service : std::exchange(context_->configured_services, services)) {
    if (context_->services_without_allow_list.contains(service.name)) {
      removed_names.insert(service.name);
    }
  }
  for (const ServiceConfig& service : services) {
    removed_names.erase(service.name);
  }
  if (removed_names.empty()) {
    return;
  }
  context_->streams.RecheckIncomingStreams(
      [&](const StreamRequest& request, const Certificate& /*peer*/) -> Result<> {
        if (removed_names.contains(request.service)) {
          return MakeError(ErrorCode::kDenied, "the allow list of service {} was removed",
                           QuoteText(request.service));
        }
        return {};
      });
}

void LocalApiServer::AddConnection(Descriptor socket) {
  if (connections_.size() >= kMaxConnectionCount) {
    const Error error{
        ErrorCode::kOverloaded,
        fmt::format("too many local clients: max_connections={}", kMaxConnectionCount)};
    // A client that closes its stream at once never sees the error.
    context_->open_failures.Record("local connection", error);
    ByteQueue output;
    local_protocol::AppendFrame(
        {local_protocol::FrameType::kFailure, local_protocol::kConnectionChannel,
         local_protocol::EncodeFailure(local_protocol::kAllFailed, error)},
        output);
    SendQueuedBytes(socket.Get(), output);
    return;
  }
  const uint64_t id = next_connection_id_++;
  connections_.emplace(id,
                       std::make_shared<LocalConnection>(*context_, std::move(socket),
                                                         [this, id] { connections_.erase(id); }));
}

}  // namespace vantage
