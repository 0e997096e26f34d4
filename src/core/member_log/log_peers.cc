#include "member_log/log_peers.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kCallTimeout = 4s;
// A request's timeout grows with its size, at this rate.
constexpr Duration kTimeoutPerByte = 20us;
// Enough for the snapshot of 6,000 members at 0.5 Mbit/s.
constexpr Duration kFetchTimeout = 60s;
constexpr Duration kExpectedFetchTime = 2s;
constexpr Duration kContactLifetime = 3s;

}  // namespace

void LogPeers::Call(NodeId office, LogRequest request, Callback callback) {
  request.head = log_.GetHead();
  Bytes encoded = EncodeLogMessage(request);
  const bool is_fetch = std::holds_alternative<FetchRequest>(request.body);
  const Duration timeout =
      is_fetch ? kFetchTimeout : kCallTimeout + (kTimeoutPerByte * std::ssize(encoded));
  context_.transport.Call(
      office, std::move(encoded), timeout,
      [this, office, is_fetch, callback = std::move(callback)](const Result<Bytes>& bytes) {
        Result<LogResponse> response = bytes.and_then(DecodeLogMessage<LogResponse>);
        if (response && !is_fetch) {
          HandleHead(office, response->head);
        }
        callback(std::move(response));
      });
}

void LogPeers::SendHead(NodeId office) {
  if (office == context_.GetSelf() || !notified_offices_.insert(office).second) {
    return;
  }
  Call(office, {.body = HeadRequest()},
       [this, office, sent = log_.GetHead()](const Result<LogResponse>& response) {
         notified_offices_.erase(office);
         if (response && sent != log_.GetHead() && response->head < log_.GetHead()) {
           SendHead(office);
         }
       });
}

void LogPeers::HandleHead(NodeId office, const LogHead& head) {
  contact_times_[office] = context_.GetNow();
  log_.CommitAcceptedEntry(head);
  if (head <= log_.GetHead()) {
    return;
  }
  if (IsFetching() || !fetch_sources_.insert(office).second) {
    deferred_head_ = std::max(deferred_head_, {head, office});
    return;
  }
  fetch_deadline_ = context_.GetNow() + kExpectedFetchTime;
  Call(office, {.body = FetchRequest()}, [this, office](const Result<LogResponse>& response) {
    fetch_sources_.erase(office);
    if (response) {
      HandleChanges(*response);
    }
    if (const auto [deferred, source] = std::exchange(deferred_head_, {});
        deferred > log_.GetHead()) {
      HandleHead(source, deferred);
    }
  });
}

void LogPeers::HandleChanges(const LogResponse& response) {
  if (!response.snapshot.empty()) {
    std::ignore = log_.AdoptSnapshot(response.snapshot);
  }
  for (const Bytes& entry : response.entries) {
    if (!log_.CommitEntry(entry)) {
      break;
    }
  }
}

bool LogPeers::IsUp(NodeId office) const {
  const auto contact = contact_times_.find(office);
  return office == context_.GetSelf() || context_.transport.HasLink(office) ||
         (contact != contact_times_.end() &&
          context_.GetNow() < contact->second + kContactLifetime);
}

}  // namespace vantage
