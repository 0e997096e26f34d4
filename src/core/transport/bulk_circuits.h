#pragma once

#include <ranges>
#include <vector>

#include "transport/circuit.h"

namespace vantage {

// The circuits on which a session sends bulk: divides its weight among them, and steers the
// retransmissions that follow a timeout.
class BulkCircuits {
 public:
  // The shares restart unless `circuits` are the present ones.
  void Assign(const std::vector<Circuit*>& circuits);
  void Remove(const Circuit& circuit);

  auto GetCircuits() const { return std::views::transform(entries_, &Entry::circuit); }
  bool Contains(const Circuit& circuit) const { return FindEntry(circuit) != nullptr; }
  // The part of the session's weight that `circuit` declares.
  double GetShare(const Circuit& circuit) const;
  // See CircuitOwner::GetAlternativeBulkRtt().
  Duration GetAlternativeRtt(const Circuit& circuit) const;
  // Call for each packet sent.
  void UpdateShares(Instant now);

  // The circuit's probes may pass while its bulk does not, because of a reduced MTU or a starved
  // queue at a relay. So for one round trip, bulk avoids that circuit if it can, and large packets.
  void StartRecovery(Instant now, const Circuit& circuit);
  Instant GetRecoveryEnd() const { return recovery_end_; }
  bool CanSend(Instant now, const Circuit& circuit) const;

 private:
  struct Entry {
    Circuit* circuit = nullptr;
    double share = 1;
    // As of the last update of the shares.
    uint64_t delivered_bytes = 0;
  };

  const Entry* FindEntry(const Circuit& circuit) const;

  std::vector<Entry> entries_;
  Instant last_share_update_time_ = kDistantPast;
  Instant recovery_end_ = kDistantPast;
  CircuitNumber timed_out_circuit_ = 0;
};

}  // namespace vantage
