#pragma once

#include <string_view>
#include <utility>

#include "base/error.h"

namespace vantage {

// Owns a file descriptor, or on Windows a socket or a handle.
class Descriptor {
 public:
  Descriptor() = default;
  // A negative `value` owns nothing.
  explicit Descriptor(int value) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(other.Release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor();

  int Get() const { return value_; }
  bool IsOpen() const { return value_ >= 0; }
  int Release() { return std::exchange(value_, -1); }

 private:
  int value_ = -1;
};

std::string DescribeErrorNumber(int error_number);
// Returns "<operation>: <description of error_number>". Exhausted descriptors and kernel
// memory are kOverloaded, and connection failures have their stream error codes.
tl::unexpected<Error> MakeSystemError(std::string_view operation, int error_number);

}  // namespace vantage
