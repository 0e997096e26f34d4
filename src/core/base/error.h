#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <source_location>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace vantage {

// The numeric values appear in the wire protocol and the local API: append only.
enum class ErrorCode : uint8_t {
  kOverloaded = 1,
  kUnreachable = 2,
  kUnknownNode = 3,
  kUnknownService = 4,
  kDenied = 5,
  kConnectionRefused = 6,
  kReset = 7,
  kTimeout = 8,
  kPeerRestarted = 9,
  kOutcomeUnknown = 10,
  kInvalidArgument = 11,
  kIo = 12,
  // Only the transfer protocol carries the codes after kLastErrorCode.
  kConflict = 13,
};
inline constexpr ErrorCode kLastErrorCode = ErrorCode::kIo;

// Returns the stable user-visible name, such as "unknown_service".
std::string_view GetErrorName(ErrorCode code);

// Why a file operation failed, where a caller may handle that. It is never sent to a peer.
enum class FileError : uint8_t {
  kOther,
  // Also if a component of the path is no directory, or is a symlink that may not be followed.
  kNotFound,
  // Also if a directory is not empty.
  kExists,
  kNoPermission,
  // The disk is full, or a quota is exceeded.
  kNoSpace,
  // A rename between mounts, subvolumes or quota projects.
  kCrossVolume,
  kUnsupported,
};

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;
  // Stream errors only. False proves that the peer's application saw none of the stream's data, so
  // a retry is safe.
  bool peer_may_have_data = false;
  FileError file_error = FileError::kOther;

  // Returns "<name>: <message>".
  std::string ToString() const;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

template <typename... Arguments>
tl::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Arguments...> format,
                                Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

[[noreturn]] void AbortOnViolation(std::string_view invariant, std::source_location location);

// Aborts in every build type if `condition` is false. For bugs, never for bad input.
inline void CheckInvariant(bool condition, std::string_view invariant,
                           std::source_location location = std::source_location::current()) {
  if (!condition) [[unlikely]] {
    AbortOnViolation(invariant, location);
  }
}

}  // namespace vantage
