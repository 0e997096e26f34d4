#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <memory>

#include "directory/directory.h"
#include "directory/reports.h"

namespace vantage {

// The directory's operations for administrators, which involve every office.
class Administration {
 public:
  Administration(const ControlContext& context, Directory& directory, Rpc& rpc);

  // Notes that `peer` was heard from just now.
  void RecordContact(NodeId peer);
  MemberListResponse Respond(const MemberListRequest& request) const;

  // The callbacks may run before these calls return.
  void ListMembers(std::function<void(Result<MemberList>)> callback);
  void Revoke(ByteView revocation, std::function<void(Result<RevocationReport>)> callback);

 private:
  struct RevocationJob;

  uint32_t GetContactAge(NodeId member) const;
  void StoreRevocation(const std::shared_ptr<RevocationJob>& job, NodeId office,
                       size_t attempt_count);

  const ControlContext& context_;
  Directory& directory_;
  Rpc& rpc_;
  // Has entries only for members whose record is held.
  boost::unordered_flat_map<NodeId, Instant> contact_times_;
};

}  // namespace vantage
