#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "checker/scripted_stream.h"

namespace vantage::checker {

struct Destination {
  uint32_t node = 0;
  std::string name;
  // The local forward that leads to the destination's TCP listener.
  uint16_t forward_port = 0;
};

// One way for an application to reach the mesh. It outlives restarts of the local daemon.
class MeshInterface {
 public:
  virtual ~MeshInterface() = default;

  virtual Result<std::unique_ptr<StreamIo>> Connect(const Destination& destination,
                                                    ByteView early_data) = 0;
  // Returns null if no stream is waiting.
  virtual std::unique_ptr<StreamIo> Accept() = 0;
};

// Uses forwards, and listens on the loopback `listen_port`, which a [[service]] must target.
Result<std::unique_ptr<MeshInterface>> CreateTcpInterface(uint16_t listen_port);
// Uses the client library.
std::unique_ptr<MeshInterface> CreateLibraryInterface(std::filesystem::path socket_path);

}  // namespace vantage::checker
