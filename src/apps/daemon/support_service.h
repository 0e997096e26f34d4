#pragma once

#include <functional>
#include <string>

#include "daemon/daemon_view.h"
#include "directory/rpc.h"
#include "local_api/local_api_server.h"

namespace vantage {

class PolicyService;

// Serves the control command "inspect", which gets the status or the support bundle of any member,
// and answers such a request from a signing office.
class SupportService {
 public:
  using StatusSource = std::function<void(std::function<void(boost::json::object)> callback)>;

  SupportService(const DaemonView& daemon, const PolicyService& policy, StatusSource request_status,
                 LocalApiServer& server);

 private:
  void InspectNode(const boost::json::object& request, const ControlReply& reply);
  void ServeRequest(const IncomingStream& stream, ByteView request, Rpc::ResponseCallback respond);
  void CreateReport(bool is_bundle, Rpc::ResponseCallback callback);
  boost::json::object CreateBundle(boost::json::object status) const;

  DaemonView daemon_;
  const PolicyService& policy_;
  StatusSource request_status_;
  Rpc rpc_;
};

}  // namespace vantage
