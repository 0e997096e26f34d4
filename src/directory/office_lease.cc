#include "directory/office_lease.h"

namespace vantage {

bool OfficeLease::IsValid() const {
  const Instant now = context_.GetNow();
  return context_.is_office || now < expiry_ ||
         std::ranges::any_of(
             replica_.GetOffices(),
             [&](NodeId office) {
               const std::optional<LinkMetrics> link = context_.neighbors.GetLinkMetrics(office);
               return link && (link->is_up || now < link->last_receive_time + kDuration);
             });
}

}  // namespace vantage
