#pragma once

#include <optional>
#include <string>

#include "base/timer.h"
#include "config/config.h"
#include "daemon/file_state_store.h"

namespace vantage {

class Gateway;
struct Identity;
class MeshSocket;
class Node;
class SeedList;
class ServiceMonitor;
namespace transfer {
class MirrorService;
}  // namespace transfer

// The parts of a running daemon. They outlive everything that holds a view.
struct DaemonView {
  Runtime& runtime;
  const Config& config;
  // Why the latest reload failed, or empty.
  const std::string& reload_error;
  const Identity& identity;
  Node& node;
  const MeshSocket& socket;
  const Gateway& gateway;
  const SeedList& seeds;
  FileStateStore& state_store;
  const transfer::MirrorService& mirrors;
  // Has a value before the loop runs.
  const std::optional<ServiceMonitor>& service_monitor;
};

}  // namespace vantage
