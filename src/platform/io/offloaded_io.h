#pragma once

#include <cstddef>
#include <vector>

#include "base/bytes.h"

// Calls on a non-blocking stream socket with their arguments and results, for any thread to run.

namespace vantage {

struct OffloadedRead {
  void Run();

  int socket = -1;
  std::vector<MutableByteView> buffers;

  // The bytes read.
  size_t size = 0;
  // Why the read stopped short of filling the buffers. `error_number` may be EAGAIN.
  bool has_reached_end = false;
  int error_number = 0;
};

struct OffloadedWrite {
  void Run();

  int socket = -1;
  Bytes data;
  // An end of file follows if the socket takes all of `data`.
  bool is_end = false;

  // The bytes written.
  size_t size = 0;
  // May be EAGAIN.
  int error_number = 0;
};

}  // namespace vantage
