#include "anycast/record_confirmer.h"

#include <algorithm>

namespace vantage {
namespace {

constexpr std::string_view kConfirmationService = "_confirm";
constexpr Duration kQueryTimeout = 3s;
// An office's interval is the shorter one, so that each query of a lone home finds the next due.
constexpr Duration kOfficeQueryInterval = 400ms;
constexpr Duration kHomeQueryInterval = 450ms;
// Each query to an office that is down searches for a route.
constexpr Duration kHomeRetryDelay = 5s;
// Homes ask an office themselves once it has left another office's query unanswered for this long.
constexpr Duration kMaxAnswerDelay = 800ms;
// An older confirmation precedes the open of every waiting stream.
constexpr Duration kMaxReportedAge = 1min;

}  // namespace

void RecordConfirmer::Start() {
  context_.members.AddRecordCallback(
      [this](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
        if (!current) {
          entries_.erase(previous->GetId());
        }
      });
  if (!context_.is_office) {
    return;
  }
  rpc_.Serve(std::string(kConfirmationService), [this](NodeId, ByteView request) -> Result<Bytes> {
    if (const auto query = DecodeDirectoryMessageAs<RecordQuery>(request)) {
      return EncodeDirectoryMessage(AnswerQuery(*query));
    }
    return MakeError(ErrorCode::kInvalidArgument, "malformed record query");
  });
}

std::vector<NodeId> RecordConfirmer::ListUnconfirmedOffices(Instant time) const {
  std::vector<NodeId> offices;
  for (const NodeId office : directory_.GetReplica().GetOffices()) {
    const auto entry = entries_.find(office);
    if (office != context_.self &&
        (entry == entries_.end() || entry->second.confirmed_time < time)) {
      offices.push_back(office);
    }
  }
  return offices;
}

Result<> RecordConfirmer::CheckRecords(Instant time) const {
  const std::vector<NodeId> offices = ListUnconfirmedOffices(time);
  if (offices.empty()) {
    return {};
  }
  return MakeError(ErrorCode::kUnreachable, "office {}{} did not answer",
                   context_.GetName(offices.front()),
                   offices.size() > 1 ? fmt::format(" and {} more", offices.size() - 1) : "");
}

void RecordConfirmer::RequestConfirmations(Instant time) {
  const std::vector<NodeId> offices = ListUnconfirmedOffices(time);
  if (!offices.empty() && !directory_.GetRendezvousOffices().empty() && !context_.is_office) {
    SendQuery(directory_.GetRendezvousOffices().front(), /*includes_other_offices=*/true);
  }
  for (const NodeId office : offices) {
    if (context_.is_office || Contains(silent_offices_, office)) {
      SendQuery(office, /*includes_other_offices=*/false);
    }
  }
}

void RecordConfirmer::SendQuery(NodeId office, bool includes_other_offices) {
  const MemberRecordPtr record = context_.members.FindRecord(office);
  const Instant now = context_.GetNow();
  if (!record || now < entries_[office].next_query_time) {
    return;
  }
  Entry& entry = entries_[office];
  entry.next_query_time = kDistantFuture;
  entry.unanswered_query_time = std::min(entry.unanswered_query_time, now);
  const RecordQuery query{record->GetFingerprint(), includes_other_offices};
  rpc_.Call(office, kConfirmationService, EncodeDirectoryMessage(query), kQueryTimeout,
            [this, office, now, query](const Result<Bytes>& response) {
              HandleResponse(office, now, query,
                             response ? DecodeDirectoryMessageAs<RecordConfirmations>(*response)
                                      : std::nullopt);
            });
}

void RecordConfirmer::HandleResponse(NodeId office, Instant query_time, const RecordQuery& query,
                                     const std::optional<RecordConfirmations>& response) {
  const auto found = entries_.find(office);
  if (found == entries_.end()) {
    return;
  }
  found->second.next_query_time =
      query_time + (context_.is_office ? kOfficeQueryInterval : kHomeQueryInterval);
  if (!response) {
    if (!context_.is_office && !query.includes_other_offices) {
      found->second.next_query_time = context_.GetNow() + kHomeRetryDelay;
    }
    return;
  }
  found->second.unanswered_query_time = kDistantFuture;
  if (query.includes_other_offices) {
    silent_offices_ = response->silent_offices;
  }
  if (!response->record.empty()) {
    std::ignore = context_.members.AddRecord(response->record, context_.runtime.GetWallTime());
  }
  for (const ConfirmedRecord& confirmed : response->confirmed_records) {
    if (const MemberRecordPtr held = context_.members.FindRecord(confirmed.office);
        held && held->IsOffice() && held->GetFingerprint() == confirmed.fingerprint) {
      // The responder computed the age no earlier than `query_time`.
      Instant& time = entries_[confirmed.office].confirmed_time;
      time = std::max(time, query_time - (confirmed.age_ms * 1ms));
    }
  }
}

RecordConfirmations RecordConfirmer::AnswerQuery(const RecordQuery& query) {
  const Instant now = context_.GetNow();
  RecordConfirmations response;
  const auto add_record = [&](const MemberRecord& record, Instant confirmed_time) {
    if (confirmed_time > now - kMaxReportedAge) {
      const auto age = std::chrono::ceil<std::chrono::milliseconds>(now - confirmed_time);
      response.confirmed_records.push_back(
          {record.GetId(), record.GetFingerprint(), static_cast<uint32_t>(age.count())});
    }
  };
  const OwnRecord& own = directory_.GetOwnRecord();
  add_record(*own.Get(), std::min(now, own.GetUnsignedChangeTime()));
  if (query.held_fingerprint != own.Get()->GetFingerprint()) {
    response.record = CopyBytes(own.Get()->GetEncoded());
  }
  if (!query.includes_other_offices) {
    return response;
  }
  RequestConfirmations(now);
  for (const auto& [office, entry] : entries_) {
    add_record(*context_.members.FindRecord(office), entry.confirmed_time);
    if (entry.unanswered_query_time < now - kMaxAnswerDelay) {
      response.silent_offices.push_back(office);
    }
  }
  return response;
}

}  // namespace vantage
