#pragma once

#include <functional>
#include <memory>
#include <set>

#include "directory/directory.h"

namespace vantage {

// Commits a certificate from `vantage ca issue` to the membership log, so that no token can take
// its name. It runs on any member, and polls an office until that one knows the outcome.
class NameReserver {
 public:
  // Gets the name of the office that answered, and its response.
  using Callback = std::function<void(Result<std::pair<std::string, ReservationResponse>>)>;

  NameReserver(const ControlContext& context, Directory& directory, Rpc& rpc);

  // Succeeds once an office reports another holder, or has done what `request` asks. `callback` may
  // run before this call returns.
  void Reserve(ReservationRequest request, Callback callback);
  Result<ReservationResponse> Respond(const ReservationRequest& request);

 private:
  struct Job {
    ReservationRequest request;
    Callback callback;
    Instant deadline;
    // Selects the office to ask.
    size_t failure_count = 0;
  };

  void AskOffice(const std::shared_ptr<Job>& job);
  void HandleResponse(const std::shared_ptr<Job>& job, NodeId office,
                      const std::optional<ReservationResponse>& response);

  const ControlContext& context_;
  Directory& directory_;
  Rpc& rpc_;
  // Of the certificates that this office has submitted, until their outcome is known.
  std::set<VerifyingKey> submitted_keys_;
  std::vector<std::shared_ptr<Job>> waiting_jobs_;
  Timer poll_timer_;
};

}  // namespace vantage
