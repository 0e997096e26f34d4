#pragma once

#include <optional>

#include "base/token_bucket.h"
#include "node/node.h"

namespace vantage::swarm {

// The owner's [relay] settings.
struct OwnerLimits {
  bool is_enabled = true;
  std::optional<Bandwidth> max_rate;
  std::optional<uint64_t> monthly_quota;
};

// Limits what a node serves of other members' shares. Relaying and the owner's uploads come first.
class UploadLimiter {
 public:
  UploadLimiter(Runtime& runtime, Node& node) : runtime_(runtime), node_(node) {}

  void SetLimits(const OwnerLimits& limits);
  // False if the owner has disabled relaying, or only the reserved part of the quota is left.
  bool IsWilling() const;
  // Returns the bytes that may be written now, or SIZE_MAX without a limit.
  size_t GetAllowance();
  void Charge(size_t size);
  // Estimates the highest rate at which the node can serve.
  Bandwidth EstimateUploadRate();

 private:
  void UpdateRate();
  Bandwidth EstimateUplinkRate();
  bool IsOwnerUploading() const;

  Runtime& runtime_;
  Node& node_;
  OwnerLimits limits_;
  Bandwidth rate_ = Bandwidth::Unlimited();
  TokenBucket budget_;
  Instant update_time_ = kDistantPast;
  // At `update_time_`.
  uint64_t relayed_bytes_ = 0;
  Instant owner_upload_time_ = kDistantPast;
  Bandwidth peak_send_rate_;
};

}  // namespace vantage::swarm
