#pragma once

#include <boost/json/object.hpp>

#include "base/timer.h"
#include "config/config.h"

namespace vantage {

class Gateway;
struct Identity;
class MeshSocket;
class Node;
class SeedList;

// The parts of a running daemon that reports describe. They outlive everything that holds a view.
struct DaemonView {
  Runtime& runtime;
  const Config& config;
  const Identity& identity;
  Node& node;
  const MeshSocket& socket;
  const Gateway& gateway;
  const SeedList& seeds;
};

// The output of `vantage status --json`; docs/commands.md describes it. Lists hold only their
// busiest entries, so that the report takes little time on a node of any size.
boost::json::object BuildStatusReport(const DaemonView& daemon);

}  // namespace vantage
