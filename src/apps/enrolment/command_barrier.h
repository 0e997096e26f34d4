#pragma once

#include <functional>
#include <utility>

#include "enrolment/signer_check.h"
#include "member_log/member_log.h"

namespace vantage {

// True while the client of a command waits for its result.
using ClientCheck = std::function<bool()>;

// Runs `decide` once `log` holds everything that was committed before this call. It gets an error
// if `identity` may not sign, or if the client has gone: that client may since have run a later
// command, which this one must not undo. The references must outlive the log's callbacks.
inline void AwaitCommandBarrier(MemberLog& log, const Identity& identity,
                                const RevocationSet& revocations, ClientCheck has_client,
                                MemberLog::Callback decide) {
  log.Submit(std::nullopt, [&identity, &revocations, has_client = std::move(has_client),
                            decide = std::move(decide)](const Result<>& current) {
    if (!has_client()) {
      decide(MakeError(ErrorCode::kReset, "the command's client has disconnected"));
      return;
    }
    decide(current.and_then([&] { return CheckSigner(identity, revocations); }));
  });
}

}  // namespace vantage
