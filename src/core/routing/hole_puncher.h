#pragma once

#include <map>

#include "directory/control_context.h"

namespace vantage {

// Opens a direct link between members behind NAT. An office that has a link to both tells each the
// other's address. Each then queries that address, which opens its own mapping, and connects to
// whichever address answers.
class HolePuncher {
 public:
  explicit HolePuncher(const ControlContext& context);

  // Does nothing if a link to `peer` is up or its record names no rendezvous office.
  void RequestIntroduction(NodeId peer);

  void Handle(NodeId peer, const IntroductionRequest& request);
  void Handle(NodeId peer, const Introduction& introduction);
  void HandleRecordReply(const SocketAddress& address, NodeId member);

 private:
  struct Attempt {
    SocketAddress address;
    size_t query_count = 0;
  };

  void SendQueries();

  const ControlContext& context_;
  std::map<NodeId, Attempt> attempts_;
  Timer timer_;
};

}  // namespace vantage
