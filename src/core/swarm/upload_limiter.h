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
// It also tells the node how readily pieces, those of its own shares included, yield to requests.
class UploadLimiter {
 public:
  UploadLimiter(Runtime& runtime, Node& node) : runtime_(runtime), node_(node) {}

  void SetLimits(const OwnerLimits& limits);
  // False if the owner has disabled relaying, or only the reserved part of the quota is left.
  bool IsWilling() const;
  // Returns the bytes that may be written now, or SIZE_MAX without a limit.
  size_t GetAllowance();
  void Charge(size_t size);
  // For the piece streams of all swarms, also those of this node's own shares.
  void AddReader();
  void RemoveReader();
  // The most readers that any swarm of this node's own shares has, at all sources together.
  void SetCrowdSize(uint64_t crowd_size);
  uint64_t GetCrowdSize() const { return crowd_size_; }
  // Estimates the highest rate at which the node can serve.
  Bandwidth EstimateUploadRate();

 private:
  void ConfigureNode();
  void UpdateRate();
  Bandwidth EstimateUplinkRate();
  bool IsOwnerUploading() const;

  Runtime& runtime_;
  Node& node_;
  OwnerLimits limits_;
  size_t reader_count_ = 0;
  uint64_t crowd_size_ = 0;
  Bandwidth rate_ = Bandwidth::Unlimited();
  TokenBucket budget_;
  Instant update_time_ = kDistantPast;
  // At `update_time_`.
  uint64_t relayed_bytes_ = 0;
  Instant owner_upload_time_ = kDistantPast;
  Bandwidth peak_send_rate_;
};

}  // namespace vantage::swarm
