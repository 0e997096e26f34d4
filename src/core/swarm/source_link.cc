#include "swarm/source_link.h"

#include <algorithm>
#include <cmath>

namespace vantage::swarm {
namespace {

constexpr Duration kRecentRateTime = 300ms;
constexpr Duration kLastingRateTime = 2s;
// A lost packet delays a request or a piece by about one more round trip.
constexpr double kDepthRttCount = 2;
// For the source's disk, for bulk's wait at both uplinks, and for the timeout of a lost request.
constexpr Duration kDepthMargin = 400ms;
constexpr Duration kMinSilenceTimeout = 1500ms;
constexpr Duration kAnswerTimeout = 3s;

}  // namespace

void SourceLink::RecordInput(size_t size, Instant now) {
  UpdateSamples(now);
  recent_rate_.byte_count += static_cast<double>(size);
  lasting_rate_.byte_count += static_cast<double>(size);
  mean_byte_count_ += size;
  if (size > 0) {
    input_time_ = now;
  }
  // The first answer may have waited for a route or a handshake.
  if (!requests_.empty() && channel.GetPartialSize() > 512) {
    rtt_ = std::min(rtt_, now - requests_.front().time);
  }
}

void SourceLink::RecordAnswer(Instant now) {
  if (!std::exchange(has_answered_, true)) {
    rtt_ = std::min<Duration>(now - open_time, 1s);
  }
}

void SourceLink::AddRequest(const Request& request) {
  UpdateSamples(request.time);
  if (requests_.empty()) {
    input_time_ = request.time;
  }
  requests_.push_back(request);
  requested_size_ += request.size;
}

bool SourceLink::RemoveRequest(PieceIndex index, Instant now) {
  const auto request = std::ranges::find(requests_, index, &Request::index);
  if (request == requests_.end()) {
    return false;
  }
  UpdateSamples(now);
  useful_time = now;
  requested_size_ -= request->size;
  requests_.erase(request);
  return true;
}

bool SourceLink::IsPipelineFull(Instant now) {
  UpdateSamples(now);
  const Bandwidth rate =
      std::max(EstimateRate(now),
               Bandwidth::FromBytesPerSecond(recent_rate_.byte_count / recent_rate_.seconds));
  const size_t pending_size = requested_size_ - std::min(requested_size_, channel.GetPartialSize());
  return requests_.size() >= kMaxRequestCount / 2 ||
         (!requests_.empty() && static_cast<double>(pending_size) >=
                                    rate.GetBytesIn(Scale(rtt_, kDepthRttCount) + kDepthMargin));
}

Instant SourceLink::PredictArrival(PieceIndex index, size_t size, Instant now) {
  const Bandwidth rate = EstimateRate(now);
  auto backlog_size = -static_cast<double>(channel.GetPartialSize());
  for (const Request& request : requests_) {
    backlog_size += static_cast<double>(request.size);
    if (request.index == index) {
      // A source can also send other frames in place of the piece.
      return std::max(now, request.time + rtt_) +
             std::max(GetSilence(now), (now - request.time) / 4) +
             rate.GetTransferTime(std::max(backlog_size, 0.0));
    }
  }
  return now + std::max(rtt_, rate.GetTransferTime(std::max(backlog_size, 0.0))) +
         rate.GetTransferTime(static_cast<double>(size));
}

Bandwidth SourceLink::EstimateRate(Instant now) {
  UpdateSamples(now);
  return Bandwidth::FromBytesPerSecond(
      std::max(lasting_rate_.byte_count / lasting_rate_.seconds, 100.0));
}

Bandwidth SourceLink::TakeMeanRate(Instant now) {
  return Bandwidth::FromBytes(static_cast<double>(std::exchange(mean_byte_count_, 0)),
                              std::max<Duration>(now - std::exchange(mean_start_time_, now), 1ms));
}

bool SourceLink::IsSilent(Instant now) const {
  return GetSilence(now) > (has_answered_ ? kMinSilenceTimeout + (3 * rtt_) : kAnswerTimeout);
}

Duration SourceLink::GetSilence(Instant now) const {
  return has_answered_ && requests_.empty() ? Duration() : now - input_time_;
}

void SourceLink::UpdateSamples(Instant now) {
  const double seconds = ToSeconds(now - std::exchange(sample_time_, now));
  if (requests_.empty() || seconds == 0) {
    return;
  }
  for (const auto& [average, time_constant] :
       {std::pair(&recent_rate_, kRecentRateTime), std::pair(&lasting_rate_, kLastingRateTime)}) {
    const double factor = std::exp(-seconds / ToSeconds(time_constant));
    average->byte_count *= factor;
    average->seconds = (average->seconds * factor) + (ToSeconds(time_constant) * (1 - factor));
  }
}

}  // namespace vantage::swarm
