#pragma once

#include <functional>
#include <map>
#include <set>

#include "member_log/local_log.h"

namespace vantage {

// Exchanges messages with the other offices. Each carries its sender's head, and the office with
// the lesser head fetches what it lacks.
class LogPeers {
 public:
  using Callback = std::function<void(Result<LogResponse> response)>;

  LogPeers(const LogContext& context, LocalLog& log) : context_(context), log_(log) {}

  // Sets the head of `request`. `callback` runs after HandleHead().
  void Call(NodeId office, LogRequest request, Callback callback);
  // Exchanges the heads, unless that is in progress. It is then repeated if the head has changed.
  void SendHead(NodeId office);
  void HandleHead(NodeId office, const LogHead& head);

  // True while a greater head is being fetched, unless that is overdue.
  bool IsFetching() const { return !fetch_sources_.empty() && context_.GetNow() < fetch_deadline_; }
  // True for this office, one with a link, and one that has just sent a message.
  bool IsUp(NodeId office) const;

 private:
  void HandleChanges(const LogResponse& response);

  const LogContext& context_;
  LocalLog& log_;
  std::set<NodeId> notified_offices_;
  std::set<NodeId> fetch_sources_;
  // Until then no further fetch starts beside one in progress.
  Instant fetch_deadline_ = kDistantPast;
  // The greatest head that was reported during a fetch, and its office.
  std::pair<LogHead, NodeId> deferred_head_;
  std::map<NodeId, Instant> contact_times_;
};

}  // namespace vantage
