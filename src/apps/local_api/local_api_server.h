#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <unordered_map>

#include "base/error.h"
#include "config/config.h"
#include "gateway/service_registry.h"
#include "io/acceptor.h"
#include "io/event_loop.h"
#include "local_api/control.h"
#include "stream/stream_host.h"

namespace vantage {

class LocalConnection;
struct LocalApiContext;

// Serves the local protocol (client/local_protocol.h): control commands, streams and listeners of
// the programs on this machine.
class LocalApiServer {
 public:
  // Listens at `config.socket_path` with mode 0660, replacing a stale socket. Fails if another
  // process uses that path. `loop`, `streams` and `services` must outlive the server.
  static Result<std::unique_ptr<LocalApiServer>> Start(EventLoop& loop, StreamHost& streams,
                                                       ServiceRegistry& services,
                                                       const Config& config);
  // Resets the clients' streams and removes the socket.
  ~LocalApiServer();

  void AddCommand(const std::string& name, ControlHandler handler,
                  Privilege required_privilege = Privilege::kUser);
  // Applies the [[service]] entries that have no target to later incoming streams.
  void Reconfigure(const Config& config);

 private:
  LocalApiServer(EventLoop& loop, StreamHost& streams, ServiceRegistry& services,
                 std::filesystem::path socket_path, Descriptor listener);

  void AddConnection(Descriptor socket);

  std::filesystem::path socket_path_;
  // Only its holder replaces or removes the socket.
  Descriptor socket_lock_;
  std::unique_ptr<LocalApiContext> context_;
  uint64_t next_connection_id_ = 0;
  std::unordered_map<uint64_t, std::shared_ptr<LocalConnection>> connections_;
  Acceptor acceptor_;
};

}  // namespace vantage
