#pragma once

#include <optional>
#include <set>
#include <string>

#include "daemon/daemon_view.h"
#include "enrolment/group_editor.h"
#include "local_api/local_api_server.h"

namespace vantage {

// Serves the control commands "change_group" and "groups", and ends the open streams that a
// member's removal from a group concerns.
class GroupService {
 public:
  GroupService(const DaemonView& daemon, LocalApiServer& server);

 private:
  void ChangeMembership(const boost::json::object& request, const ControlReply& reply);
  Result<boost::json::object> DescribeGroups(const boost::json::object& request) const;
  void EndLostAccess();

  DaemonView daemon_;
  std::optional<GroupEditor> editor_;
  // The members that have lost a group since the latest EndLostAccess().
  std::set<std::string> affected_members_;
  Timer access_timer_;
};

}  // namespace vantage
