#include "directory/health_exchange.h"

#include <utility>

namespace vantage {
namespace {

constexpr std::string_view kHealthService = "_reports";
constexpr Duration kMinReportInterval = 1s;
constexpr Duration kCallTimeout = 4500ms;
constexpr size_t kMaxCallsPerOffice = 4;

struct ListJob {
  std::function<void(HealthExchange::HealthMap)> callback;
  size_t pending_count = 0;
  HealthExchange::HealthMap reports;

  void FinishPart(const HealthList& list) {
    for (const ListedHealth& entry : list.members) {
      ListedHealth& merged = reports.try_emplace(entry.member, entry).first->second;
      if (entry.age_seconds < merged.age_seconds) {
        merged = entry;
      }
    }
    if (--pending_count == 0) {
      callback(std::move(reports));
    }
  }
};

}  // namespace

HealthExchange::HealthExchange(const ControlContext& context, const Replica& replica,
                               const OfficeLease& lease,
                               const std::vector<NodeId>& rendezvous_offices)
    : context_(context),
      replica_(replica),
      lease_(lease),
      rendezvous_offices_(rendezvous_offices),
      rpc_(context),
      report_timer_(context.runtime, kMinReportInterval, kReportInterval,
                    [this] { SendReport(); }) {}

void HealthExchange::Start(Reporter reporter) {
  reporter_ = std::move(reporter);
  ReportChange();
  if (context_.is_office) {
    rpc_.Serve(std::string(kHealthService), std::bind_front(&HealthExchange::ServeRequest, this));
    context_.members.AddRecordCallback(
        [this](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
          if (!current) {
            entries_.erase(previous->GetId());
          }
        });
  }
}

void HealthExchange::ReportChange() {
  if (reporter_ && !context_.is_office) {
    report_timer_.Restart();
  }
}

HealthReport HealthExchange::CreateReport() const {
  HealthReport report = reporter_();
  report.problem = report.problem.substr(0, HealthReport::kMaxProblemSize);
  return report;
}

void HealthExchange::SendReport() {
  for (const NodeId office : rendezvous_offices_) {
    if (context_.FindLink(office)) {
      context_.Send(office, CreateReport());
      return;
    }
  }
  if (!relayed_office_) {
    std::vector<NodeId> offices(replica_.GetOffices().begin(), replica_.GetOffices().end());
    context_.KeepRandom(offices, 1);
    relayed_office_ = offices.empty() ? std::nullopt : std::optional(offices.front());
  }
  if (relayed_office_ && !rpc_.IsCalling(*relayed_office_) &&
      !context_.neighbors.ListNeighbors().empty()) {
    rpc_.Call(*relayed_office_, kHealthService, EncodeHealthMessage(CreateReport()), kCallTimeout,
              [this](const Result<Bytes>& response) { FinishRelayedCall(response.has_value()); });
  }
}

// One call tries only some of the routes. A prompt retry to the same office continues that search,
// which is worthwhile while the lease shows that a neighbour reaches an office.
void HealthExchange::FinishRelayedCall(bool has_succeeded) {
  if (has_succeeded) {
    failed_call_count_ = 0;
  } else if (lease_.GetExpiry() <= context_.GetNow() ||
             ++failed_call_count_ % kMaxCallsPerOffice == 0) {
    relayed_office_.reset();
  } else if (failed_call_count_ == 1) {
    report_timer_.Restart();
  }
}

void HealthExchange::StoreReport(NodeId peer, HealthReport report, bool is_relayed) {
  if (reporter_ && context_.is_office && context_.members.FindRecord(peer)) {
    report.problem = report.problem.substr(0, HealthReport::kMaxProblemSize);
    entries_[peer] = {std::move(report), context_.GetNow(), is_relayed};
  }
}

HealthList HealthExchange::ListOwnReports() const {
  HealthList list{{{context_.self, CreateReport()}}};
  for (const auto& [member, entry] : entries_) {
    list.members.push_back({member, entry.report,
                            static_cast<uint32_t>((context_.GetNow() - entry.time) / 1s),
                            entry.is_relayed});
  }
  return list;
}

Result<Bytes> HealthExchange::ServeRequest(NodeId peer, ByteView request) {
  const std::optional<HealthMessage> message = DecodeHealthMessage(request);
  if (!message) {
    return MakeError(ErrorCode::kInvalidArgument, "malformed request: size={}", request.size());
  }
  if (const auto* report = std::get_if<HealthReport>(&*message)) {
    // An idle link stays up long after its path has failed, but it has not carried this request.
    const std::optional<LinkMetrics> link = context_.FindLink(peer);
    StoreReport(peer, *report,
                /*is_relayed=*/!link || context_.GetNow() - link->last_receive_time > kCallTimeout);
    return EncodeHealthMessage(HealthList());
  }
  if (!context_.IsOffice(peer)) {
    return MakeError(ErrorCode::kDenied, "only an office may list the members' health");
  }
  return EncodeHealthMessage(ListOwnReports());
}

void HealthExchange::ListReports(std::function<void(HealthMap)> callback) {
  const auto job =
      std::make_shared<ListJob>(ListJob{std::move(callback), replica_.GetOffices().size() + 1});
  for (const NodeId office : replica_.GetOffices()) {
    rpc_.Call(office, kHealthService, EncodeHealthMessage(HealthList()), kCallTimeout,
              [job](const Result<Bytes>& response) {
                const std::optional<HealthMessage> message =
                    response ? DecodeHealthMessage(*response) : std::nullopt;
                const auto* list = message ? std::get_if<HealthList>(&*message) : nullptr;
                job->FinishPart(list != nullptr ? *list : HealthList());
              });
  }
  job->FinishPart(ListOwnReports());
}

}  // namespace vantage
