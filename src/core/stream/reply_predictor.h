#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "stream/stream_types.h"

namespace vantage {

// Predicts the size and the time of a request's reply from the session's earlier exchanges with the
// same service and a similar request size, so that bulk can leave room for it.
class ReplyPredictor {
 public:
  struct Prediction {
    // In stream bytes. Most replies are smaller.
    double size = 0;
    // From the request to the reply's first byte.
    Duration delay{};
  };

  // The last `size` bytes of a request have left. Returns std::nullopt if the reply is
  // unpredictable.
  std::optional<Prediction> HandleRequest(Instant now, StreamHandle stream,
                                          std::string_view service, size_t size);
  void HandleReplyData(Instant now, StreamHandle stream, uint64_t size);

 private:
  struct Exchange {
    StreamHandle stream{};
    size_t key = 0;
    Instant request_time;
    Instant reply_time = kDistantFuture;
    uint64_t reply_size = 0;
  };
  // Moving averages of the exchanges with one key, and of their errors.
  struct Statistics {
    size_t key = 0;
    double size = 0;
    double size_deviation = 0;
    Duration delay{};
    Duration delay_deviation{};
  };

  void AddExchange(const Exchange& exchange);

  // Oldest first.
  std::vector<Exchange> exchanges_;
  std::vector<Statistics> statistics_;
};

}  // namespace vantage
