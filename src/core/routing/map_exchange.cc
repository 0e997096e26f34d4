#include "routing/map_exchange.h"

#include <algorithm>

namespace vantage {
namespace {

// Exceeds the number of cities around most of 40 offices.
constexpr size_t kRelayCount = 24;
// Bound the encoding of a page and of each row, without their lists.
constexpr size_t kPageOverhead = 8;
constexpr size_t kRowOverhead = 20;

std::vector<ReportedLink> ListLinks(const std::vector<NodeId>& offices, const MapRow& row) {
  std::vector<ReportedLink> links;
  for (size_t index = 0; index < std::min(offices.size(), row.rtts.size()); ++index) {
    if (row.rtts[index] > Duration::zero()) {
      links.push_back({.peer = offices[index], .rtt = row.rtts[index], .is_office = true});
    }
  }
  std::ranges::sort(links, {}, &ReportedLink::peer);
  return links;
}

}  // namespace

void MapExchange::Query(NodeId office) {
  MapQuery query{.row = {.capacity = GetCapacity(links_.GetOwnLoad()).value_or(Bandwidth())},
                 .is_behind_nat = addresses_.GetNatKind() != NatKind::kNone};
  for (const auto& [peer, measurement] : links_.GetMeasurements()) {
    if (measurement.link.is_office && query.offices.size() < kMaxMapOfficeCount) {
      query.offices.push_back(peer);
      query.row.rtts.push_back(measurement.is_reachable ? measurement.link.rtt : Duration());
    }
  }
  context_.Send(office, query);
}

void MapExchange::Handle(NodeId peer, const MapQuery& query) {
  const MemberRecordPtr record = context_.members.FindRecord(peer);
  if (!context_.is_office || query.offices.size() > kMaxMapOfficeCount) {
    return;
  }
  if (record && record->relay_enabled && !record->IsOffice()) {
    const Bandwidth capacity = query.row.capacity;
    sites_.Store({peer, capacity > Bandwidth() ? capacity : kAssumedHomeCapacity,
                  query.is_behind_nat, ListLinks(query.offices, query.row)});
  }
  const size_t page_length =
      (Neighbors::kMaxMessageSize - kPageOverhead - (sizeof(NodeId) * query.offices.size())) /
      (kRowOverhead + (sizeof(uint16_t) * query.offices.size()));
  const std::vector<const SiteTable::Relay*> relays = sites_.SelectRelays(peer, kRelayCount);
  MapPage page{query.offices};
  for (const SiteTable::Relay* relay : relays) {
    MapRow& row = page.rows.emplace_back(MapRow{relay->member, relay->capacity});
    for (const NodeId office : query.offices) {
      const ReportedLink* link = FindLink(relay->links, office);
      row.rtts.push_back(link != nullptr ? link->rtt : Duration());
    }
    if (page.rows.size() == page_length || relay == relays.back()) {
      context_.Send(peer, page);
      page.rows.clear();
    }
  }
}

void MapExchange::Handle(NodeId peer, const MapPage& page) {
  if (context_.is_office || !context_.IsOffice(peer) || page.offices.size() > kMaxMapOfficeCount) {
    return;
  }
  for (const MapRow& row : page.rows) {
    links_.StoreRow(row.member, row.capacity, ListLinks(page.offices, row));
    const LinkMap::Measurement* known = links_.FindMeasurement(row.member);
    if (known == nullptr || known->time + kMapRefreshInterval < context_.GetNow()) {
      prober_.Probe(row.member, peer);
    }
  }
}

void MapExchange::HandleRecordChange(const MemberRecord& record) {
  if (!record.relay_enabled || !Contains(record.rendezvous_offices, context_.self)) {
    sites_.Remove(record.GetId());
  }
}

}  // namespace vantage
