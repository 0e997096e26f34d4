#include "io/descriptor.h"

#include <cerrno>

namespace vantage {
namespace {

ErrorCode GetErrorCode(int error_number) {
  switch (error_number) {
    case EMFILE:
    case ENFILE:
    case ENOBUFS:
    case ENOMEM:
      return ErrorCode::kOverloaded;
    case ECONNREFUSED:
      return ErrorCode::kConnectionRefused;
    case ECONNRESET:
    case EPIPE:
      return ErrorCode::kReset;
    case EHOSTUNREACH:
    case ENETUNREACH:
      return ErrorCode::kUnreachable;
    case ETIMEDOUT:
      return ErrorCode::kTimeout;
    default:
      return ErrorCode::kIo;
  }
}

}  // namespace

tl::unexpected<Error> MakeSystemError(std::string_view operation, int error_number) {
  return MakeError(GetErrorCode(error_number), "{}: {}", operation,
                   DescribeErrorNumber(error_number));
}

}  // namespace vantage
