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
  NameResponse Respond(const NameRequest& request) const;

  // The callbacks may run before these calls return.
  void ListMembers(std::function<void(Result<MemberList>)> callback);
  // Waits for each office for at most `timeout`.
  void InspectName(const NameRequest& request, Duration timeout,
                   std::function<void(const NameReport&)> callback);
  // Fails, after storing and flooding the revocation, if this node may not know every office.
  void Revoke(ByteView revocation, std::function<void(Result<RevocationReport>)> callback);

 private:
  struct NameJob;
  struct RevocationJob;

  uint32_t GetContactAge(NodeId member) const;
  bool PrepareRevocation(ByteView encoded) const;
  bool MayPredateLog(const Certificate& certificate) const;
  void QueryOffice(const std::shared_ptr<NameJob>& job, const Certificate& office);
  void MergeNameResponse(const std::shared_ptr<NameJob>& job, const std::string& responder,
                         const NameResponse& response);
  void FinishNameQuery(NameJob& job) const;
  void AdvanceRevocation(const std::shared_ptr<RevocationJob>& job);
  void StoreRevocation(const std::shared_ptr<RevocationJob>& job, NodeId office,
                       size_t attempt_count);

  const ControlContext& context_;
  Directory& directory_;
  Rpc& rpc_;
  // Has entries only for members whose record is held.
  boost::unordered_flat_map<NodeId, Instant> contact_times_;
  std::vector<std::shared_ptr<RevocationJob>> waiting_jobs_;
  Timer wait_timer_;
};

}  // namespace vantage
