#pragma once

#include <cerrno>
#include <chrono>
#include <string>
#include <system_error>

#include "base/units.h"
#include "io/descriptor.h"

namespace vantage::testbed {

// Returns `result`, or throws std::system_error with errno if it is negative.
template <typename Integer>
Integer CheckSystemCall(Integer result, const std::string& operation) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
  return result;
}

// Reads CLOCK_MONOTONIC, which all processes and network namespaces of a machine share.
inline Instant ReadMachineClock() {
  return Instant(std::chrono::steady_clock::now().time_since_epoch());
}

// Takes ownership of the result of the system call `operation`; throws as CheckSystemCall() does.
inline Descriptor AdoptDescriptor(int result, const std::string& operation) {
  return Descriptor(CheckSystemCall(result, operation));
}

}  // namespace vantage::testbed
