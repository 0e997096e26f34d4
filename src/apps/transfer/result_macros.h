#pragma once

#include <utility>

#include "base/error.h"

// Early returns for long sequences of file operations, each of which can fail.

#define RETURN_IF_ERROR(expression)                             \
  do {                                                          \
    if (auto checked_result = (expression); !checked_result) {  \
      return tl::unexpected(std::move(checked_result.error())); \
    }                                                           \
  } while (false)

#define VANTAGE_JOIN_TOKENS(left, right) left##right
#define VANTAGE_RESULT_NAME(line) VANTAGE_JOIN_TOKENS(result_, line)

// `target` is a declaration or an lvalue, so it cannot be parenthesized.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define ASSIGN_OR_RETURN(target, expression)                                 \
  auto VANTAGE_RESULT_NAME(__LINE__) = (expression);                         \
  if (!VANTAGE_RESULT_NAME(__LINE__)) {                                      \
    return tl::unexpected(std::move(VANTAGE_RESULT_NAME(__LINE__).error())); \
  }                                                                          \
  target = std::move(*VANTAGE_RESULT_NAME(__LINE__))
// NOLINTEND(bugprone-macro-parentheses)
