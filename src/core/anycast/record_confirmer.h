#pragma once

#include <map>
#include <vector>

#include "directory/directory.h"

namespace vantage {

// Finds out, on demand, whether the held record of each office is that office's latest. Only the
// office itself knows that. So that thousands of homes do not each open a session to every office,
// a home lets one office ask the others, and itself asks only those that do not answer that one.
class RecordConfirmer {
 public:
  RecordConfirmer(const ControlContext& context, const Directory& directory, Rpc& rpc)
      : context_(context), directory_(directory), rpc_(rpc) {}

  // Starts to answer queries.
  void Start();

  // Fails with kUnreachable, and names the office, if a held record may lack a change that its
  // office made before `time`.
  Result<> CheckRecords(Instant time) const;
  // Sends the queries that are due for CheckRecords(time). Call it repeatedly.
  void RequestConfirmations(Instant time);

 private:
  struct Entry {
    // The held record has every change that the office made before this.
    Instant confirmed_time = kDistantPast;
    // Of the first query since the office's latest answer.
    Instant unanswered_query_time = kDistantFuture;
    // kDistantFuture during a query.
    Instant next_query_time = kDistantPast;
  };

  std::vector<NodeId> ListUnconfirmedOffices(Instant time) const;
  void SendQuery(NodeId office, bool includes_other_offices);
  void HandleResponse(NodeId office, Instant query_time, const RecordQuery& query,
                      const std::optional<RecordConfirmations>& response);
  RecordConfirmations AnswerQuery(const RecordQuery& query);

  const ControlContext& context_;
  const Directory& directory_;
  Rpc& rpc_;
  // At most one for each office.
  std::map<NodeId, Entry> entries_;
  // At a home, from the latest answer of the office that asks the others.
  std::vector<NodeId> silent_offices_;
};

}  // namespace vantage
