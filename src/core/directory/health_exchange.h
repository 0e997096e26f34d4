#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "directory/backoff_timer.h"
#include "directory/office_lease.h"
#include "directory/replica.h"
#include "directory/rpc.h"

namespace vantage {

// Each home sends its HealthReport to one office, which keeps the latest. A listing therefore costs
// one call for each office, and none for a home.
class HealthExchange {
 public:
  // The mean. A report that is older than kMaxReportAge shows that several were lost.
  static constexpr Duration kReportInterval = 20s;
  static constexpr Duration kMaxReportAge = 90s;

  using Reporter = std::function<HealthReport()>;
  // Has the latest report of each member that an office has heard from.
  using HealthMap = std::map<NodeId, ListedHealth>;

  // `rendezvous_offices` is read at each report.
  HealthExchange(const ControlContext& context, const Replica& replica, const OfficeLease& lease,
                 const std::vector<NodeId>& rendezvous_offices);

  // The node neither sends nor keeps reports before this call.
  void Start(Reporter reporter);
  // Sends the next reports sooner.
  void ReportChange();
  // At an office. `callback` runs within 5 s, at once if there is no other office.
  void ListReports(std::function<void(HealthMap reports)> callback);

  void Handle(NodeId peer, const HealthReport& report) { StoreReport(peer, report, false); }

 private:
  struct Entry {
    HealthReport report;
    Instant time;
    bool is_relayed = false;
  };

  HealthReport CreateReport() const;
  void SendReport();
  void FinishRelayedCall(bool has_succeeded);
  void StoreReport(NodeId peer, HealthReport report, bool is_relayed);
  HealthList ListOwnReports() const;
  Result<Bytes> ServeRequest(NodeId peer, ByteView request);

  const ControlContext& context_;
  const Replica& replica_;
  const OfficeLease& lease_;
  const std::vector<NodeId>& rendezvous_offices_;
  Rpc rpc_;
  Reporter reporter_;
  // Gets the reports while no link to an office is up, until calls to it keep failing.
  std::optional<NodeId> relayed_office_;
  size_t failed_call_count_ = 0;
  // Only of members whose record is held.
  std::map<NodeId, Entry> entries_;
  BackoffTimer report_timer_;
};

}  // namespace vantage
