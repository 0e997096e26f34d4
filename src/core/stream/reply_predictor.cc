#include "stream/reply_predictor.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace vantage {
namespace {

// Further exchanges are predicted but not measured.
constexpr size_t kMaxExchangeCount = 8;
constexpr size_t kMaxKeyCount = 8;
// A reply is what arrives within kReplyDuration of its first byte, and before the timeout.
constexpr Duration kReplyDuration = 100ms;
constexpr Duration kReplyTimeout = 1s;
constexpr double kGain = 0.125;
// One retransmitted request or slow reply counts as at most this late.
constexpr Duration kMaxDelayError = 40ms;
// Room that is left at the wrong time helps nothing.
constexpr Duration kMaxDelayDeviation = 15ms;
// Larger replies are paced as large messages.
constexpr double kMaxReplySize = 48 * 1024;

}  // namespace

std::optional<ReplyPredictor::Prediction> ReplyPredictor::HandleRequest(Instant now,
                                                                        StreamHandle stream,
                                                                        std::string_view service,
                                                                        size_t size) {
  const auto previous = std::ranges::find(exchanges_, stream, &Exchange::stream);
  if (previous != exchanges_.end() && previous->reply_size == 0 &&
      now - previous->request_time < kReplyTimeout) {
    return std::nullopt;  // A further part of the same request.
  }
  std::erase_if(exchanges_, [&](const Exchange& exchange) {
    const bool is_over =
        exchange.stream == stream ||
        now > std::min(exchange.reply_time + kReplyDuration, exchange.request_time + kReplyTimeout);
    if (is_over) {
      AddExchange(exchange);
    }
    return is_over;
  });
  const size_t key = std::hash<std::string_view>()(service) + std::bit_width(size);
  if (exchanges_.size() < kMaxExchangeCount) {
    exchanges_.push_back({.stream = stream, .key = key, .request_time = now});
  }
  const auto found = std::ranges::find(statistics_, key, &Statistics::key);
  if (found == statistics_.end() || found->delay_deviation > kMaxDelayDeviation ||
      found->size > kMaxReplySize) {
    return std::nullopt;
  }
  return Prediction{.size = found->size + found->size_deviation,
                    .delay = found->delay - found->delay_deviation};
}

void ReplyPredictor::HandleReplyData(Instant now, StreamHandle stream, uint64_t size) {
  const auto exchange = std::ranges::find(exchanges_, stream, &Exchange::stream);
  if (exchange != exchanges_.end() && size > 0) {
    exchange->reply_time = std::min(exchange->reply_time, now);
    exchange->reply_size += size;
  }
}

void ReplyPredictor::AddExchange(const Exchange& exchange) {
  if (static_cast<double>(exchange.reply_size) > kMaxReplySize) {
    return;
  }
  const double size = std::min(static_cast<double>(exchange.reply_size), 2 * kMaxReplySize);
  const Duration delay = std::min(exchange.reply_time - exchange.request_time, kReplyTimeout);
  const auto found = std::ranges::find(statistics_, exchange.key, &Statistics::key);
  if (found == statistics_.end()) {
    if (statistics_.size() == kMaxKeyCount) {
      statistics_.erase(statistics_.begin());
    }
    statistics_.push_back({.key = exchange.key, .size = size, .delay = delay});
    return;
  }
  found->size_deviation += kGain * (std::abs(size - found->size) - found->size_deviation);
  found->size += kGain * (size - found->size);
  const Duration error = std::min(delay - found->delay, kMaxDelayError);
  found->delay_deviation += Scale(std::chrono::abs(error) - found->delay_deviation, kGain);
  found->delay += Scale(error, kGain);
}

}  // namespace vantage
