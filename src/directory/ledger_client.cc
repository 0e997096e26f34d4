#include "directory/ledger_client.h"

#include <utility>

namespace vantage {
namespace {

// An office saves its ledger in the background, and is polled until it has.
constexpr Duration kPollInterval = 20ms;
// Bounds the signatures that one response makes this office verify.
constexpr size_t kMaxMergedEntryCount = 128;

}  // namespace

struct LedgerClient::Job {
  LedgerRequest request;
  Predicate is_sufficient;
  // Empty once it has run.
  Callback callback;
  Instant deadline;
  std::set<NodeId> pending_offices;
  Outcome outcome;
  // A failed call is repeated once, because the first after a restart of the office can fail.
  std::set<NodeId> retried_offices;
};

LedgerClient::LedgerClient(const ControlContext& context, Directory& directory, Rpc& rpc)
    : context_(context),
      directory_(directory),
      rpc_(rpc),
      timer_(context.runtime, [this] { RunDeferredCalls(); }) {}

void LedgerClient::SendRequest(LedgerRequest request, Predicate is_sufficient, Callback callback) {
  std::set<NodeId> offices = directory_.GetReplica().GetOffices();
  offices.insert(context_.self);
  const auto job = std::make_shared<Job>(Job{std::move(request),
                                             std::move(is_sufficient),
                                             std::move(callback),
                                             context_.GetNow() + kTimeout,
                                             offices,
                                             {.not_stored = offices}});
  for (const NodeId office : offices) {
    deferred_calls_.emplace_back(job, office);
  }
  timer_.ArmAfter(Duration::zero());
}

void LedgerClient::CallOffice(const std::shared_ptr<Job>& job, NodeId office) {
  if (office == context_.self) {
    const Result<LedgerResponse> response = directory_.Respond(job->request);
    HandleResponse(job, office, response ? std::optional(*response) : std::nullopt);
    return;
  }
  CallDirectory<LedgerResponse>(rpc_, office, job->request, job->deadline - context_.GetNow(),
                                [this, job, office](const std::optional<LedgerResponse>& response) {
                                  HandleResponse(job, office, response);
                                });
}

void LedgerClient::HandleResponse(const std::shared_ptr<Job>& job, NodeId office,
                                  const std::optional<LedgerResponse>& response) {
  if (response && response->is_saved && response->entries.size() <= kMaxMergedEntryCount) {
    for (const Bytes& entry : response->entries) {
      std::ignore = directory_.GetReplica().GetLedger().AddEntry(entry);
    }
    job->outcome.stored.insert(job->outcome.not_stored.extract(office));
    if (response->is_current) {
      job->outcome.current.insert(office);
    }
  } else if (context_.GetNow() + kPollInterval < job->deadline &&
             (response ? !response->is_saved : job->retried_offices.insert(office).second)) {
    deferred_calls_.emplace_back(job, office);
    timer_.ArmNoLaterThan(context_.GetNow() + kPollInterval);
    return;
  }
  job->pending_offices.erase(office);
  const bool is_awaiting_neighbor = std::ranges::any_of(
      job->pending_offices,
      [this](NodeId pending) { return pending == context_.self || context_.FindLink(pending); });
  if (job->callback && !is_awaiting_neighbor &&
      (job->pending_offices.empty() || job->is_sufficient(job->outcome))) {
    std::exchange(job->callback, {})(job->outcome);
  }
}

void LedgerClient::RunDeferredCalls() {
  for (const auto& [job, office] : std::exchange(deferred_calls_, {})) {
    CallOffice(job, office);
  }
}

}  // namespace vantage
