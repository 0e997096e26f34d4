#pragma once

#include <map>

#include "directory/own_record.h"
#include "directory/replica.h"

namespace vantage {

// Offices return a clone's record to the node that it outranks, but nobody does so for the only
// office. That office therefore queries each other address at which its identity has been seen, and
// stores the answer, so that OwnRecord counts the conflicts.
class CloneProber {
 public:
  CloneProber(const ControlContext& context, const Replica& replica, const OwnRecord& own_record)
      : context_(context), replica_(replica), own_record_(own_record) {}

  // Call between Replica::Load() and OwnRecord::Start().
  void Start();
  // `address` sent a record query with this node's name.
  void HandleQuery(const SocketAddress& address) { AddAddress(address); }
  // `address` answered a query with `record`, which has this node's name.
  void HandleReply(const SocketAddress& address, const MemberRecordPtr& record);

 private:
  void AddAddresses(const MemberRecord& record);
  void AddAddress(const SocketAddress& address);
  void SendQueries();

  const ControlContext& context_;
  const Replica& replica_;
  const OwnRecord& own_record_;
  std::map<SocketAddress, size_t> remaining_query_counts_;
  Timer timer_{context_.runtime, [this] { SendQueries(); }};
};

}  // namespace vantage
