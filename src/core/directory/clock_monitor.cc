#include "directory/clock_monitor.h"

#include <fmt/format.h>

namespace vantage {

Result<WallTime> ClockMonitor::GetAgreedTime() const {
  const WallTime own_time = context_.runtime.GetWallTime();
  WallTime latest_time = own_time;
  size_t agreeing_count = 1;
  std::vector<std::string> differing_offices;
  for (const auto& [office, report] : reports_) {
    const WallTime time = report.wall_time + std::chrono::floor<std::chrono::seconds>(
                                                 context_.GetNow() - report.receive_time);
    if (!context_.IsOffice(office)) {
      continue;
    }
    if (std::chrono::abs(time - own_time) > kMaxOffset) {
      differing_offices.push_back(context_.GetName(office));
    } else {
      ++agreeing_count;
      latest_time = std::max(latest_time, time);
    }
  }
  if (agreeing_count > differing_offices.size()) {
    return latest_time;
  }
  return MakeError(ErrorCode::kUnreachable,
                   "the clock of office {} differs by more than {} minutes from that of {}",
                   context_.GetName(context_.self), kMaxOffset.count(),
                   fmt::join(differing_offices, ", "));
}

}  // namespace vantage
