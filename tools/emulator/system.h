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

// Converts the kernel's packet timestamps, which are in CLOCK_REALTIME, by the offset between the
// clocks at the time of construction.
class TimestampConverter {
 public:
  Instant ToMachineTime(const timespec& timestamp) const {
    return now_ -
           (wall_time_ - std::chrono::seconds(timestamp.tv_sec) - Duration(timestamp.tv_nsec));
  }

 private:
  // In this order, a preemption between the two makes a packet later and never earlier.
  Duration wall_time_ = std::chrono::system_clock::now().time_since_epoch();
  Instant now_ = ReadMachineClock();
};

// Takes ownership of the result of the system call `operation`; throws as CheckSystemCall() does.
inline Descriptor AdoptDescriptor(int result, const std::string& operation) {
  return Descriptor(CheckSystemCall(result, operation));
}

}  // namespace vantage::testbed
