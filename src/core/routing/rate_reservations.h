#pragma once

#include <cstddef>
#include <vector>

#include "base/units.h"

namespace vantage {

// The rates that sessions have announced to this relay, and that its measured load lacks so far.
class RateReservations {
 public:
  void AddRate(Instant now, Bandwidth rate) {
    std::erase_if(reservations_, [now](const Reservation& entry) { return entry.expiry <= now; });
    if (rate > Bandwidth() && reservations_.size() < kMaxReservationCount) {
      reservations_.push_back({rate, now + kLifetime});
    }
  }

  Bandwidth GetTotalRate(Instant now) const {
    Bandwidth total;
    for (const Reservation& entry : reservations_) {
      total += now < entry.expiry ? entry.rate : Bandwidth();
    }
    return total;
  }

 private:
  // Until the reserving session's bulk shows in the measured rate.
  static constexpr Duration kLifetime = 3s;
  static constexpr size_t kMaxReservationCount = 64;

  struct Reservation {
    Bandwidth rate;
    Instant expiry;
  };

  std::vector<Reservation> reservations_;
};

}  // namespace vantage
