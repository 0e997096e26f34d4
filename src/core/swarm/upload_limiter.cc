#include "swarm/upload_limiter.h"

#include <algorithm>

#include "relay/relay_quota.h"
#include "stream/stream_host.h"
#include "swarm/messages.h"

namespace vantage::swarm {
namespace {

// The part of the monthly quota beyond which only relaying continues.
constexpr double kMaxQuotaShare = 0.8;
// The limits count IP bytes, with the headers and retransmissions that a payload byte causes.
constexpr double kWireSizeFactor = 1.08;
// Of the uplink beside the owner's uploads, and of the rate cap beside relaying.
constexpr double kMinShare = 0.1;
constexpr Duration kUpdateInterval = 250ms;
constexpr Duration kOwnerHoldTime = 1s;
constexpr Duration kMaxBurst = 50ms;
constexpr size_t kMaxInspectedStreamCount = 1024;
constexpr Bandwidth kMinAssumedRate = Bandwidth::FromMbps(8);
// So many new links together exceed a slow uplink, and each has too few packets to measure it.
constexpr size_t kMinConservativeReaderCount = 3;
// Every reader waits for the origin's first copy. So an origin that is short of CPU time keeps this
// rate for each, up to a total that exceeds most uplinks of homes and takes about 6% of a core.
constexpr Bandwidth kMinRatePerReader = Bandwidth::FromMbps(0.5);
constexpr Bandwidth kMaxReservedRate = Bandwidth::FromMbps(64);
// For the same reason, the origin of a larger crowd fills its uplink at once.
constexpr uint64_t kMaxConservativeCrowdSize = 100;

}  // namespace

void UploadLimiter::SetLimits(const OwnerLimits& limits) {
  limits_ = limits;
  update_time_ = kDistantPast;
}

bool UploadLimiter::IsWilling() const {
  const RelayQuota& quota = node_.GetRelayQuota();
  return limits_.is_enabled && !quota.IsExhausted() &&
         (!limits_.monthly_quota ||
          static_cast<double>(quota.GetUsedBytes()) <
              kMaxQuotaShare * static_cast<double>(*limits_.monthly_quota));
}

size_t UploadLimiter::GetAllowance() {
  if (!IsWilling()) {
    return 0;
  }
  UpdateRate();
  if (rate_ >= Bandwidth::Unlimited()) {
    return SIZE_MAX;
  }
  budget_.Refill(runtime_.GetNow(), rate_, std::max(rate_.GetBytesIn(kMaxBurst), 2048.0));
  return static_cast<size_t>(std::max(budget_.GetTokens(), 0.0) / kWireSizeFactor);
}

void UploadLimiter::AddReader() {
  ++reader_count_;
  ConfigureNode();
}

void UploadLimiter::RemoveReader() {
  --reader_count_;
  ConfigureNode();
}

void UploadLimiter::SetCrowdSize(uint64_t crowd_size) {
  crowd_size_ = crowd_size;
  ConfigureNode();
}

void UploadLimiter::ConfigureNode() {
  node_.SetConservativeUpload(reader_count_ >= kMinConservativeReaderCount &&
                              crowd_size_ <= kMaxConservativeCrowdSize);
  node_.SetMinBulkRate(
      std::min(kMinRatePerReader * static_cast<double>(crowd_size_), kMaxReservedRate));
}

void UploadLimiter::Charge(size_t size) {
  const double wire_size = static_cast<double>(size) * kWireSizeFactor;
  if (rate_ < Bandwidth::Unlimited()) {
    budget_.Consume(wire_size);
  }
  node_.GetRelayQuota().AddServedBytes(static_cast<uint64_t>(wire_size));
}

Bandwidth UploadLimiter::EstimateUploadRate() {
  UpdateRate();
  return std::min(rate_, EstimateUplinkRate());
}

void UploadLimiter::UpdateRate() {
  const Instant now = runtime_.GetNow();
  if (now - update_time_ < kUpdateInterval) {
    return;
  }
  const uint64_t relayed_bytes = node_.GetCounters().relayed_bytes;
  const Bandwidth relayed_rate = Bandwidth::FromBytes(
      static_cast<double>(relayed_bytes - std::exchange(relayed_bytes_, relayed_bytes)),
      now - std::exchange(update_time_, now));
  rate_ = limits_.max_rate
              ? std::max(*limits_.max_rate - relayed_rate, *limits_.max_rate * kMinShare)
              : Bandwidth::Unlimited();
  if (IsOwnerUploading()) {
    owner_upload_time_ = now;
  }
  const Bandwidth uplink_rate = EstimateUplinkRate();
  if (now - owner_upload_time_ < kOwnerHoldTime) {
    rate_ = std::min(rate_, uplink_rate * kMinShare);
  }
}

// An uplink that has never been full is assumed to have room, which attracts the readers that
// fill it.
Bandwidth UploadLimiter::EstimateUplinkRate() {
  const AccessMetrics access = node_.GetNeighbors().GetAccessMetrics();
  peak_send_rate_ = std::max(peak_send_rate_, access.send_rate);
  return access.uplink_capacity.value_or(std::max(peak_send_rate_ * 1.5, kMinAssumedRate));
}

bool UploadLimiter::IsOwnerUploading() const {
  return std::ranges::any_of(
      node_.GetStreams().ListStreams(kMaxInspectedStreamCount), [](const StreamInfo& stream) {
        return stream.is_bulk && !stream.is_flow_blocked && stream.service != kPieceService &&
               stream.written_bytes > stream.acknowledged_bytes + (size_t{8} << 10);
      });
}

}  // namespace vantage::swarm
