#pragma once

#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <string>
#include <system_error>
#include <utility>

#include "base/units.h"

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

// Owns a file descriptor.
class OwnedDescriptor {
 public:
  OwnedDescriptor() = default;
  // Takes the result of the system call `operation`; throws std::system_error if it failed.
  OwnedDescriptor(int result, const std::string& operation)
      : descriptor_(CheckSystemCall(result, operation)) {}
  OwnedDescriptor(OwnedDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  OwnedDescriptor& operator=(OwnedDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~OwnedDescriptor() {
    if (descriptor_ >= 0) {
      close(descriptor_);
    }
  }

  int Get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

}  // namespace vantage::testbed
