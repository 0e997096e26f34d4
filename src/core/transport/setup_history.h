#pragma once

#include "base/state_store.h"
#include "membership/setup_key_ring.h"

namespace vantage {

// Passes the list of accepted session setups from a process that exits gracefully to the next one,
// which can then prove that a setup sent between the two was never accepted (P3). The list names
// setup keys that only its process had, so a stale or copied one is still true, under any clock.
class SetupHistory {
 public:
  // Loads the list of the previous process. `state_store` must outlive this object.
  explicit SetupHistory(StateStore& state_store);

  // Seals `setup_keys` and saves their list.
  void SaveSetups(SetupKeyRing& setup_keys);
  // True if no process has accepted, or ever will, the setup for `hint` whose message 1 has
  // `digest`.
  bool IsNeverAccepted(SetupKeyHint hint, const Sha256Digest& digest) const;

 private:
  StateStore& state_store_;
  AcceptedSetups previous_;
};

}  // namespace vantage
