#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/bytes.h"

// The application protocol of the workload, without I/O. A stream carries exchanges one after
// another: a request, which starts with a header, then a response. All other bytes are a
// pseudo-random pattern that depends on the exchange's ID and the offset.
namespace vantage::testbed {

inline constexpr uint32_t kExchangeHeaderSize = 24;
// The response size of a pull, and the request size of a push.
inline constexpr uint64_t kEndlessBytes = std::numeric_limits<uint64_t>::max();

enum class ExchangeKind : uint8_t { kRequest, kBulk, kIdle };

struct Exchange {
  ExchangeKind kind = ExchangeKind::kRequest;
  uint32_t index = 0;                            // Into the WorkloadPlan list of that kind.
  uint64_t request_bytes = kExchangeHeaderSize;  // Includes the header.
  uint64_t response_bytes = 0;
};

Exchange MakeBulkExchange(uint32_t index, bool is_push);

// Returns a non-empty prefix of the `size` pattern bytes at `offset`, in static storage.
ByteView GetPattern(uint64_t key, uint64_t offset, uint64_t size);
bool VerifyPattern(uint64_t key, uint64_t offset, ByteView data);

// One side of an exchange: the client's, or the server's of each exchange on a stream in turn.
class ExchangeEndpoint {
 public:
  static ExchangeEndpoint MakeClient(const Exchange& exchange);
  static ExchangeEndpoint MakeServer();

  // Returns the next bytes to write; empty if there are none for now. Valid until the next input.
  ByteView PeekOutput() const;
  void ConsumeOutput(size_t size) { sent_bytes_ += size; }
  // Returns false if `data` is not the expected continuation of the stream.
  [[nodiscard]] bool HandleInput(ByteView data);

  // Empty on a server until the first header has arrived.
  const std::optional<Exchange>& GetExchange() const { return exchange_; }
  // True once the whole request and response have passed. A server then starts over with its next
  // input.
  bool IsComplete() const;

 private:
  ExchangeEndpoint() = default;
  bool ReadHeader(ByteView& data);
  uint64_t GetKey(bool is_request) const;

  bool is_client_ = false;
  std::optional<Exchange> exchange_;
  std::array<uint8_t, kExchangeHeaderSize> header_{};
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
};

}  // namespace vantage::testbed
