#pragma once

#include <cstddef>
#include <vector>

#include "base/bytes.h"

namespace vantage {

// The datagrams that one socket has sent, for finding those that ICMP errors prove undelivered. An
// error quotes only a prefix of its datagram, which may be empty.
class SentDatagrams {
 public:
  static constexpr size_t kMaxCount = 64;
  static constexpr size_t kMaxTotalSize = size_t{64} << 10;

  // Beyond a limit, no datagram is identified any more: an error could belong to an unlisted one.
  void Add(Bytes datagram);
  // Records one error, and removes and returns the datagrams that now provably did not arrive.
  std::vector<Bytes> TakeRefused(ByteView quote);
  bool IsEmpty() const { return datagrams_.empty(); }

 private:
  // Returns false if the errors with `quote` may belong to several sets of datagrams.
  bool TryResolveQuote(const Bytes& quote, std::vector<Bytes>& refused);

  std::vector<Bytes> datagrams_;
  // One for each error whose datagram is not identified yet.
  std::vector<Bytes> quotes_;
  size_t added_count_ = 0;
  size_t added_size_ = 0;
};

}  // namespace vantage
