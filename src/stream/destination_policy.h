#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/error.h"
#include "base/node_id.h"

namespace vantage {

// Decides for a StreamDispatcher which peer gets a stream, and when.
class DestinationPolicy {
 public:
  virtual ~DestinationPolicy() = default;

  // False if a stream to `destination` goes to the node of that ID at once.
  virtual bool NeedsSelection(NodeId destination) const = 0;
  // Returns std::nullopt if the stream must wait. `excluded` have refused this stream.
  virtual Result<std::optional<NodeId>> SelectPeer(NodeId destination, const std::string& service,
                                                   std::span<const NodeId> excluded) = 0;
  // True if `peer` has stopped serving, and SelectPeer() would return another.
  virtual bool HasReplacement(NodeId destination, const std::string& service, NodeId peer) = 0;

  virtual void HandleAccept(NodeId peer, const std::string& service) = 0;
  // A stream failed before `peer` accepted it. `is_refusal` is true if `peer` sent the error.
  virtual void HandleFailure(NodeId peer, const std::string& service, ErrorCode code,
                             bool is_refusal) = 0;
};

}  // namespace vantage
