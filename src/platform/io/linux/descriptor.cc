#include "io/descriptor.h"

#include <unistd.h>

#include <system_error>

namespace vantage {

Descriptor::~Descriptor() {
  if (IsOpen()) {
    close(value_);
  }
}

std::string DescribeErrorNumber(int error_number) {
  return std::generic_category().message(error_number);
}

}  // namespace vantage
