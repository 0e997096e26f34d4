#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace vantage {

std::string_view GetErrorName(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOverloaded:
      return "overloaded";
    case ErrorCode::kUnreachable:
      return "unreachable";
    case ErrorCode::kUnknownNode:
      return "unknown_node";
    case ErrorCode::kUnknownService:
      return "unknown_service";
    case ErrorCode::kDenied:
      return "denied";
    case ErrorCode::kConnectionRefused:
      return "connection_refused";
    case ErrorCode::kReset:
      return "reset";
    case ErrorCode::kTimeout:
      return "timeout";
    case ErrorCode::kPeerRestarted:
      return "peer_restarted";
    case ErrorCode::kOutcomeUnknown:
      return "outcome_unknown";
    case ErrorCode::kInvalidArgument:
      return "invalid_argument";
    case ErrorCode::kIo:
      return "io_error";
    case ErrorCode::kConflict:
      return "conflict";
  }
  return "unknown_error";
}

std::string Error::ToString() const { return fmt::format("{}: {}", GetErrorName(code), message); }

void AbortOnViolation(std::string_view invariant, std::source_location location) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", location.file_name(), location.line(),
             invariant);
  std::abort();
}

}  // namespace vantage
