#pragma once

#include <memory>

#include "daemon/daemon_view.h"
#include "directory/rpc.h"
#include "gateway/service_registry.h"
#include "local_api/local_api_server.h"

namespace vantage {

// Serves the control command "services". Allow lists stay at the nodes that enforce them, so it
// asks each node with a service what this member may use, and answers that question itself.
class OfferService {
 public:
  OfferService(const DaemonView& daemon, const ServiceRegistry& services, LocalApiServer& server);

 private:
  struct Job;

  boost::json::object DescribeOffers(const Certificate& member) const;
  void ListOffers(const ControlReply& reply);
  void AdvanceJob(const std::shared_ptr<Job>& job);

  DaemonView daemon_;
  const ServiceRegistry& services_;
  Rpc rpc_;
};

}  // namespace vantage
