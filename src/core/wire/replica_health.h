#pragma once

#include <cstdint>

namespace vantage {

// How far a peer may rely on the sender's copy of the directory.
struct ReplicaHealth {
  bool is_ready = false;
  // Offices only: the sender has not lost these from its disk, although they may be old.
  bool has_intact_revocations = false;
  bool has_intact_ledger = false;
  // The offices whose record the sender holds, itself included.
  uint32_t office_count = 0;
  // The sender is an office that has never voted, and not the first of its mesh.
  bool is_new = false;

  bool operator==(const ReplicaHealth&) const = default;
};

template <typename T>
struct FieldList;

template <>
struct FieldList<ReplicaHealth> {
  static void Visit(auto& codec, auto& health) {
    codec(health.is_ready, health.has_intact_revocations, health.has_intact_ledger,
          health.office_count, health.is_new);
  }
};

}  // namespace vantage
