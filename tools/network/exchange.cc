#include "network/exchange.h"

#include <algorithm>
#include <cstring>

#include "network/fast_random.h"
#include "wire/byte_io.h"

namespace vantage::testbed {
namespace {

// The first three header bytes: "VX" and the protocol version.
constexpr uint32_t kHeaderMagic = 0x565801;
// A prime, so that lost or repeated data goes unnoticed only if its size is a multiple of this. It
// exceeds the windows of stream compressors and fits the L2 cache.
constexpr uint64_t kPatternPeriod = 262'139;

const Bytes& GetPatternTable() {
  static const Bytes kTable = [] {
    Bytes bytes(kPatternPeriod);
    FastRandom random(0, 0);
    std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random.DrawInteger()); });
    return bytes;
  }();
  return kTable;
}

}  // namespace

Exchange MakeBulkExchange(uint32_t index, bool is_push) {
  return {.kind = ExchangeKind::kBulk,
          .index = index,
          .request_bytes = is_push ? kEndlessBytes : kExchangeHeaderSize,
          .response_bytes = is_push ? 0 : kEndlessBytes};
}

ByteView GetPattern(uint64_t key, uint64_t offset, uint64_t size) {
  const uint64_t start = (((key * 0x9e3779b97f4a7c15) >> 16) + offset) % kPatternPeriod;
  return ByteView(GetPatternTable()).subspan(start, std::min(size, kPatternPeriod - start));
}

bool VerifyPattern(uint64_t key, uint64_t offset, ByteView data) {
  while (!data.empty()) {
    const ByteView expected = GetPattern(key, offset, data.size());
    if (std::memcmp(expected.data(), data.data(), expected.size()) != 0) {
      return false;
    }
    offset += expected.size();
    data = data.subspan(expected.size());
  }
  return true;
}

ExchangeEndpoint ExchangeEndpoint::MakeClient(const Exchange& exchange) {
  ExchangeEndpoint client;
  client.is_client_ = true;
  client.exchange_ = exchange;
  ByteWriter writer{MutableByteView(client.header_)};
  writer.WriteU24(kHeaderMagic);
  writer.WriteU8(static_cast<uint8_t>(exchange.kind));
  writer.WriteU32(exchange.index);
  writer.WriteU64(exchange.request_bytes);
  writer.WriteU64(exchange.response_bytes);
  return client;
}

ExchangeEndpoint ExchangeEndpoint::MakeServer() { return {}; }

uint64_t ExchangeEndpoint::GetKey(bool is_request) const {
  // The header's first eight bytes hold the kind and the index.
  return (ByteReader(header_).ReadU64() * 2) + (is_request ? 1 : 0);
}

ByteView ExchangeEndpoint::PeekOutput() const {
  if (!exchange_ || (!is_client_ && received_bytes_ < exchange_->request_bytes)) {
    return {};
  }
  if (is_client_ && sent_bytes_ < kExchangeHeaderSize) {
    return ByteView(header_).subspan(sent_bytes_);
  }
  const uint64_t total = is_client_ ? exchange_->request_bytes : exchange_->response_bytes;
  return GetPattern(GetKey(is_client_), sent_bytes_, total - sent_bytes_);
}

bool ExchangeEndpoint::ReadHeader(ByteView& data) {
  const size_t size = std::min<size_t>(data.size(), kExchangeHeaderSize - received_bytes_);
  std::ranges::copy(data.first(size), header_.begin() + received_bytes_);
  received_bytes_ += size;
  data = data.subspan(size);
  if (received_bytes_ < kExchangeHeaderSize) {
    return true;
  }
  ByteReader reader(header_);
  const uint32_t magic = reader.ReadU24();
  const Exchange exchange{.kind = static_cast<ExchangeKind>(reader.ReadU8()),
                          .index = reader.ReadU32(),
                          .request_bytes = reader.ReadU64(),
                          .response_bytes = reader.ReadU64()};
  if (magic != kHeaderMagic || exchange.kind > ExchangeKind::kIdle ||
      exchange.request_bytes < kExchangeHeaderSize) {
    return false;
  }
  exchange_ = exchange;
  return true;
}

bool ExchangeEndpoint::HandleInput(ByteView data) {
  if (!is_client_ && !data.empty() && IsComplete()) {
    *this = MakeServer();
  }
  if (!exchange_ && !ReadHeader(data)) {
    return false;
  }
  if (!exchange_) {
    return true;
  }
  const uint64_t total = is_client_ ? exchange_->response_bytes : exchange_->request_bytes;
  if (data.size() > total - received_bytes_ ||
      !VerifyPattern(GetKey(!is_client_), received_bytes_, data)) {
    return false;
  }
  received_bytes_ += data.size();
  return true;
}

bool ExchangeEndpoint::IsComplete() const {
  return exchange_ && (is_client_ ? sent_bytes_ : received_bytes_) == exchange_->request_bytes &&
         (is_client_ ? received_bytes_ : sent_bytes_) == exchange_->response_bytes;
}

}  // namespace vantage::testbed
