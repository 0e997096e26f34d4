#pragma once

#include <cstdint>

namespace vantage {

// How far a peer may rely on the sender's copy of the directory.
struct ReplicaHealth {
  // The sender has caught up since its start. At an office, its lease has not expired either.
  bool is_ready = false;
  // The next four fields are for offices only.
  //
  // The sender has been ready, and has not lost its revocations since, although they may be old.
  bool is_intact = false;
  // The sender has never been ready.
  bool is_new = false;
  // The time since a majority of the offices last confirmed the sender's revocations, rounded up.
  uint32_t lease_age_seconds = 0;
  // The sender is catching up, and its disk has provably not been rolled back since it was ready.
  bool is_continuous = false;
  // The PolicyRank of the sender's policy.
  uint64_t policy_version = 0;
  uint64_t policy_fingerprint = 0;

  bool operator==(const ReplicaHealth&) const = default;
};

template <typename T>
struct FieldList;

template <>
struct FieldList<ReplicaHealth> {
  static void Visit(auto& codec, auto& health) {
    codec(health.is_ready, health.is_intact, health.is_new, health.lease_age_seconds,
          health.is_continuous, health.policy_version, health.policy_fingerprint);
  }
};

}  // namespace vantage
