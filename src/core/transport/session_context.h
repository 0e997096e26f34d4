#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "link/link_table.h"
#include "stream/stream_host.h"
#include "stream/stream_timeouts.h"
#include "transport/stream_admission.h"

namespace vantage {

class Circuit;
class RoutePolicy;
class Session;

inline constexpr const char* kDrainRefusalMessage = "stream refused: the node is shutting down";

// What all sessions of a node share.
struct SessionContext {
  struct CircuitEntry {
    Session* session = nullptr;
    Circuit* circuit = nullptr;
  };

  LinkContext& link_context;
  LinkTable& links;
  HandshakeService& handshakes;
  const MemberStore& members;
  StreamHost& streams;
  NodeId own_id{};
  // Takes a session that has closed, and destroys it after the current event.
  std::function<void(Session&)> retire_session;
  // Makes every session check its authorization when a certificate that is not renewable expires.
  std::function<void(const Certificate&)> schedule_expiry_check;

  RoutePolicy* policy = nullptr;
  StreamTimeouts timeouts;
  bool is_draining = false;
  // Every circuit that ends at this node.
  boost::unordered_flat_map<CircuitId, CircuitEntry> circuits;
  NodeAdmission admission{link_context};
};

}  // namespace vantage
