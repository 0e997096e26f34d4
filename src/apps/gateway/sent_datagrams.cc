#include "gateway/sent_datagrams.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <iterator>
#include <utility>

namespace vantage {

void SentDatagrams::Add(Bytes datagram) {
  added_size_ += datagram.size();
  if (++added_count_ <= kMaxCount && added_size_ <= kMaxTotalSize) {
    datagrams_.push_back(std::move(datagram));
  } else {
    datagrams_.clear();
    quotes_.clear();
  }
}

std::vector<Bytes> SentDatagrams::TakeRefused(ByteView quote) {
  std::vector<Bytes> refused;
  quotes_.push_back(CopyBytes(quote));
  // Removing one datagram can make an earlier quote unambiguous.
  for (size_t index = 0; index < quotes_.size();) {
    index = TryResolveQuote(Bytes(quotes_[index]), refused) ? 0 : index + 1;
  }
  return refused;
}

bool SentDatagrams::TryResolveQuote(const Bytes& quote, std::vector<Bytes>& refused) {
  const auto candidates = std::ranges::stable_partition(
      datagrams_, [&](const Bytes& datagram) { return !boost::starts_with(datagram, quote); });
  const auto error_count = std::ranges::count(quotes_, quote);
  const bool are_identical = std::ranges::all_of(
      candidates, [&](const Bytes& datagram) { return datagram == candidates.front(); });
  if (error_count < std::ssize(candidates) && !are_identical) {
    return false;
  }
  const auto first = candidates.end() - std::min(error_count, std::ssize(candidates));
  std::move(first, candidates.end(), std::back_inserter(refused));
  datagrams_.erase(first, candidates.end());
  std::erase(quotes_, quote);
  return true;
}

}  // namespace vantage
