#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/node_id.h"
#include "base/units.h"

namespace vantage {

// A peer that was selected for a stream, and provably did not get it.
struct Refusal {
  NodeId peer{};
  ErrorCode code{};
  Instant time;
};

// What a DestinationPolicy knows of a stream that no peer has accepted.
struct DispatchRequest {
  // As the application named it.
  NodeId destination{};
  // When the application opened the stream, or a stopping peer returned it from a backlog.
  Instant open_time;
  std::vector<Refusal> refusals;
  // The application has closed the stream, so it could not retry after an error.
  bool is_closed = false;
};

// In ascending order of the time for which a stream waits.
enum class RestartPhase : uint8_t {
  kNone,
  // The peer has just stopped gracefully.
  kStopped,
  // A route to it worked after the stream opened, and its next process has begun to answer.
  kConnecting,
};

// Decides for a StreamDispatcher which peer gets a stream, and when.
class DestinationPolicy {
 public:
  virtual ~DestinationPolicy() = default;

  // False if a stream to `destination` goes to the node of that ID at once.
  virtual bool NeedsSelection(NodeId destination) const = 0;
  // Returns std::nullopt if the stream must wait.
  virtual Result<std::optional<NodeId>> SelectPeer(const DispatchRequest& request,
                                                   const std::string& service) = 0;
  // Returns the highest phase of the peers that could take the stream.
  virtual RestartPhase GetRestartPhase(const DispatchRequest& request,
                                       const std::string& service) = 0;
  // True if `peer` has stopped serving or its stream `has_failed`, and SelectPeer() would return
  // another.
  virtual bool HasReplacement(NodeId destination, const std::string& service, NodeId peer,
                              bool has_failed) = 0;
  // True if others have confirmed that `peer` is down, so its silence is no outage of this node.
  virtual bool HasFailureReport(NodeId peer) const = 0;
  // True if `peer` has restarted so recently that a service which it lacks may yet return.
  virtual bool IsAwaitingListeners(NodeId peer) const = 0;
  // The future time until which `peer` has deferred a session, if it has.
  virtual std::optional<Instant> GetSessionRetryTime(NodeId peer) const = 0;

  virtual void HandleAccept(NodeId peer, const std::string& service) = 0;
  // A stream failed before `peer` accepted it. `is_refusal` is true if `peer` sent the error.
  virtual void HandleFailure(NodeId peer, const std::string& service, ErrorCode code,
                             bool is_refusal) = 0;
  // The application has reset a stream that `peer` had held for `wait_time` without accepting it.
  virtual void HandleAbandonment(NodeId peer, const std::string& service, Duration wait_time) = 0;
  // `peer` reset a stream of datagrams. Only after accepting one does it find its UDP server down.
  virtual void HandleDatagramReset(NodeId peer, const std::string& service) = 0;
};

}  // namespace vantage
