#pragma once

#include <cstddef>
#include <mutex>
#include <vector>

#include "base/bytes.h"

namespace vantage {

// One read of a non-blocking stream socket, which any thread may perform.
class BackgroundRead {
 public:
  struct Outcome {
    size_t size = 0;
    // Why the read stopped short of filling the buffers. `error_number` may be EAGAIN.
    bool has_reached_end = false;
    int error_number = 0;
  };

  // `socket` and the memory of `buffers` must stay valid until a call of Complete() has returned.
  BackgroundRead(int socket, std::vector<MutableByteView> buffers)
      : socket_(socket), buffers_(std::move(buffers)) {}

  // The first call reads, and the others wait for it.
  Outcome Complete();

 private:
  void FillBuffers();

  int socket_;
  std::vector<MutableByteView> buffers_;
  std::once_flag once_;
  Outcome outcome_;
};

}  // namespace vantage
