#include "transport/bulk_circuits.h"

#include <algorithm>
#include <iterator>

namespace vantage {
namespace {

constexpr Duration kShareUpdateInterval = 250ms;
// Lets a circuit that carries little find out whether it could carry more.
constexpr double kMinBulkShare = 0.1;

}  // namespace

void BulkCircuits::Assign(const std::vector<Circuit*>& circuits) {
  if (std::ranges::equal(circuits, GetCircuits())) {
    return;
  }
  entries_.clear();
  for (Circuit* circuit : circuits) {
    entries_.push_back({circuit, 1.0 / static_cast<double>(circuits.size()),
                        circuit->GetDeliveredBytes(Priority::kBulk)});
  }
}

void BulkCircuits::Remove(const Circuit& circuit) {
  std::vector<Circuit*> remaining;
  std::ranges::remove_copy(GetCircuits(), std::back_inserter(remaining), &circuit);
  Assign(remaining);
}

const BulkCircuits::Entry* BulkCircuits::FindEntry(const Circuit& circuit) const {
  const auto entry = std::ranges::find(entries_, &circuit, &Entry::circuit);
  return entry != entries_.end() ? &*entry : nullptr;
}

double BulkCircuits::GetShare(const Circuit& circuit) const {
  const Entry* entry = FindEntry(circuit);
  return entry != nullptr ? entry->share : 1;
}

Duration BulkCircuits::GetAlternativeRtt(const Circuit& circuit) const {
  Duration rtt = 1h;
  for (const Entry& entry : entries_) {
    rtt = entry.circuit != &circuit ? std::min(rtt, entry.circuit->GetBulkRtt()) : rtt;
  }
  return rtt;
}

// Weights follow throughput, as in coupled multipath congestion control (RFC 6356). The shares add
// up to one, so a common bottleneck sees one session; and weight moves to where it buys most, which
// balances the load among relays.
void BulkCircuits::UpdateShares(Instant now) {
  if (entries_.size() < 2 || now - last_share_update_time_ < kShareUpdateInterval) {
    return;
  }
  last_share_update_time_ = now;
  const auto get_new_bytes = [](const Entry& entry) {
    return static_cast<double>(entry.circuit->GetDeliveredBytes(Priority::kBulk) -
                               entry.delivered_bytes);
  };
  double total_bytes = 1;
  for (const Entry& entry : entries_) {
    total_bytes += get_new_bytes(entry);
  }
  double total_share = 0;
  for (Entry& entry : entries_) {
    entry.share +=
        0.3 * (std::max(kMinBulkShare, get_new_bytes(entry) / total_bytes) - entry.share);
    entry.delivered_bytes = entry.circuit->GetDeliveredBytes(Priority::kBulk);
    total_share += entry.share;
  }
  for (Entry& entry : entries_) {
    entry.share /= total_share;
  }
}

void BulkCircuits::StartRecovery(Instant now, const Circuit& circuit) {
  timed_out_circuit_ = circuit.GetNumber();
  recovery_end_ = now + circuit.GetRtt();
}

bool BulkCircuits::CanSend(Instant now, const Circuit& circuit) const {
  const bool is_avoided =
      entries_.size() > 1 && circuit.GetNumber() == timed_out_circuit_ && now < recovery_end_;
  return !is_avoided && Contains(circuit);
}

}  // namespace vantage
