#include "routing/link_exchange.h"

#include <algorithm>
#include <string>

namespace vantage {
namespace {

constexpr std::string_view kLinksService = "_links";
constexpr Duration kQueryTimeout = 3s;
// A studio's offices and the nearest homes leave a quarter of a report for other links.
constexpr size_t kReportedOfficeCount = 48;
constexpr size_t kReportedNearHomeCount = 20;
// At the estimated rate. A longer train would look like the queue of a full path.
constexpr Duration kTrainDuration = 30ms;
// Large enough for the BandwidthEstimator, and within the smallest usable MTU.
constexpr size_t kTrainPacketSize = 950;
constexpr uint64_t kMinTrainLength = 3;
constexpr uint64_t kMaxTrainLength = 10;

template <typename T>
std::optional<T> DecodeAs(ByteView encoded) {
  const std::optional<ControlMessage> message = DecodeControlMessage(encoded);
  const T* alternative = message ? std::get_if<T>(&*message) : nullptr;
  return alternative != nullptr ? std::optional(*alternative) : std::nullopt;
}

}  // namespace

void LinkExchange::Start() {
  rpc_.Serve(std::string(kLinksService), [this](NodeId, ByteView request) -> Result<Bytes> {
    const std::optional<LinkQuery> query = DecodeAs<LinkQuery>(request);
    if (!query) {
      return MakeError(ErrorCode::kInvalidArgument, "malformed link query");
    }
    return EncodeControlMessage(CreateReport(*query));
  });
}

void LinkExchange::QuerySessionPeer(NodeId peer, LinkQuery::Scope scope) {
  rpc_.Call(peer, kLinksService, EncodeControlMessage(LinkQuery{scope}), kQueryTimeout,
            [this, peer](const Result<Bytes>& response) {
              if (const auto report = DecodeAs<LinkReport>(response.value_or(Bytes()))) {
                links_.StoreReport(peer, *report);
              }
            });
}

void LinkExchange::RequestTrain(NodeId neighbor) {
  const Bandwidth rate =
      context_.FindLink(neighbor).value_or(LinkMetrics()).inbound_bottleneck_bandwidth;
  const auto length = static_cast<uint64_t>(rate.GetBytesIn(kTrainDuration)) / kTrainPacketSize;
  context_.Send(neighbor, TrainRequest{std::max(length, kMinTrainLength)});
}

void LinkExchange::MeasureCapacity(NodeId neighbor, bool is_renewal) {
  const Bandwidth uplink = links_.GetOwnLoad().uplink.capacity;
  const Bandwidth downlink = links_.GetOwnLoad().downlink.capacity;
  if (uplink == Bandwidth() || (is_renewal && uplink <= downlink)) {
    Handle(neighbor, TrainRequest{kMinTrainLength});
  }
  if (downlink == Bandwidth() || (is_renewal && downlink < uplink)) {
    RequestTrain(neighbor);
  }
}

void LinkExchange::Handle(NodeId peer, const TrainRequest& request) {
  if (!context_.FindLink(peer) || !train_budget_.TryConsume(context_.GetNow())) {
    return;
  }
  for (uint64_t index = 0; index < std::min(request.packet_count, kMaxTrainLength); ++index) {
    context_.Send(peer, TrainPacket{Bytes(kTrainPacketSize)});
  }
  // The receiver evaluates a train at the next packet that is not part of it.
  context_.Send(peer, TrainPacket{});
}

LinkReport LinkExchange::CreateReport(const LinkQuery& query) {
  LinkReport report{.has_links = query.scope == LinkQuery::Scope::kAllLinks,
                    .load = links_.GetOwnLoad()};
  const Bandwidth reserved_rate = reservations_.GetTotalRate(context_.GetNow());
  report.load.uplink.rate += reserved_rate;
  report.load.downlink.rate += reserved_rate;
  reservations_.AddRate(context_.GetNow(), query.reserved_rate);
  if (report.has_links) {
    report.links = SelectReportedLinks();
  }
  return report;
}

// The nearest offices and homes, then the other neighbours, then random measurements.
std::vector<ReportedLink> LinkExchange::SelectReportedLinks() {
  links_.RecordAllLinks();
  std::vector<ReportedLink> selected;
  std::vector<ReportedLink> others;
  size_t office_count = 0;
  size_t home_count = 0;
  std::vector<ReportedLink> links = links_.ListOwnRelayLinks();
  std::ranges::stable_sort(links, {}, &ReportedLink::rtt);
  for (const ReportedLink& link : links) {
    const bool is_near = link.is_office ? ++office_count <= kReportedOfficeCount
                                        : ++home_count <= kReportedNearHomeCount;
    (is_near ? selected : others).push_back(link);
  }
  context_.KeepRandom(others, others.size());
  if (!context_.is_office) {
    std::ranges::stable_partition(others, [this](const ReportedLink& link) {
      return context_.FindLink(link.peer).has_value();
    });
  }
  others.resize(std::min(others.size(), kMaxReportedLinkCount - selected.size()));
  selected.insert(selected.end(), others.begin(), others.end());
  return selected;
}

}  // namespace vantage
