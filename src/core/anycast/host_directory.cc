#include "anycast/host_directory.h"

#include <algorithm>
#include <ranges>

#include "membership/stored_value.h"

namespace vantage {
namespace {

constexpr std::string_view kHostService = "_hosts";
constexpr std::string_view kStateName = "host_tables";
constexpr uint8_t kStateVersion = 1;
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kReadinessPollInterval = 100ms;
// Joins the tables that arrive together into one change.
constexpr Duration kUpdateDelay = 20ms;
constexpr Duration kRetryInterval = 250ms;
constexpr int kMaxBackoffExponent = 4;

}  // namespace

HostDirectory::Table::Table(Bytes encoded_table, const HostTable& table)
    : encoded(std::move(encoded_table)), digest(ComputeHostTableDigest(encoded)) {
  for (const HostClaim& claim : table) {
    claims.emplace(GetHostSelector(claim.hostname, claim.protocol), claim);
  }
}

const HostClaim* HostDirectory::Table::FindClaim(const ServiceRequest& request) const {
  for (auto [entry, end] = claims.equal_range(request.service); entry != end; ++entry) {
    if (entry->second.ports.Contains(request.port)) {
      return &entry->second;
    }
  }
  return nullptr;
}

HostDirectory::HostDirectory(const ControlContext& context, Directory& directory, Rpc& rpc,
                             StateStore& state_store)
    : context_(context), directory_(directory), rpc_(rpc), state_store_(state_store) {
  rpc_.Serve(std::string(kHostService), [this](NodeId, ByteView request) -> Result<Bytes> {
    if (const auto table = FindTable(ByteReader(request).ReadArray<sizeof(HostTableDigest)>())) {
      return table->encoded;
    }
    return MakeError(ErrorCode::kInvalidArgument, "this node has no host table of that digest");
  });
  context_.members.AddRecordCallback(std::bind_front(&HostDirectory::HandleRecordChange, this));
}

void HostDirectory::Start() {
  if (context_.is_office) {
    StartFollowing();
  }
}

void HostDirectory::HandleRecordChange(const MemberRecordPtr& previous,
                                       const MemberRecordPtr& current) {
  if (!is_following_) {
    return;
  }
  if ((previous ? previous->host_table_digest : std::nullopt) !=
      (current ? current->host_table_digest : std::nullopt)) {
    update_timer_.ArmNoLaterThan(context_.GetNow());
  } else if (previous && current && previous->incarnation != current->incarnation) {
    // The owner of a missing table has returned.
    const auto entry = entries_.find(current->GetId());
    if (entry != entries_.end() && std::exchange(entry->second.failure_count, 0) > 0 &&
        entry->second.next_request_time != kDistantFuture) {
      entry->second.next_request_time = kDistantPast;
      update_timer_.ArmNoLaterThan(context_.GetNow());
    }
  }
}

void HostDirectory::StartFollowing() {
  if (std::exchange(is_following_, true)) {
    return;
  }
  std::map<NodeId, Entry> saved_entries;
  const auto parse = [&](ByteReader& reader) {
    while (reader.IsValid() && !reader.IsEmpty()) {
      const NodeId office{reader.ReadU64()};
      const ByteView encoded = reader.ReadBlob();
      if (const Result<HostTable> table = DecodeHostTable(encoded)) {
        saved_entries[office] = {.table = std::make_shared<const Table>(CopyBytes(encoded), *table),
                                 .is_unconfirmed = true};
      } else {
        reader.Invalidate();
      }
    }
  };
  if (state_store_.Load(kStateName, [&](ByteView value) {
        return DecodeStoredValue(value, kStateVersion, parse);
      }) == LoadOutcome::kLoaded) {
    saved_entries.erase(context_.self);
    entries_.merge(saved_entries);
    saved_digests_ = ListHeldDigests();
  }
  hosts_ = MergeTables();
}

HostDirectory::DigestMap HostDirectory::ListHeldDigests() const {
  DigestMap digests;
  for (const auto& [office, entry] : entries_) {
    if (entry.table && office != context_.self) {
      digests.emplace(office, entry.table->digest);
    }
  }
  return digests;
}

void HostDirectory::SaveTables() {
  DigestMap digests = ListHeldDigests();
  // Only a proxy or a resolver needs to remember that no table exists.
  if (saved_digests_ ? digests == *saved_digests_
                     : digests.empty() && (is_loading_ || !change_callback_)) {
    return;
  }
  Bytes body;
  ByteWriter writer(body);
  for (const NodeId office : digests | std::views::keys) {
    writer.WriteU64(static_cast<uint64_t>(office));
    writer.WriteBlob(entries_.at(office).table->encoded);
  }
  state_store_.SaveInBackground(kStateName, EncodeStoredValue(kStateVersion, body));
  saved_digests_ = std::move(digests);
}

void HostDirectory::SetOwnTable(const HostTable& table) {
  if (!context_.is_office) {
    return;
  }
  const auto own = std::make_shared<const Table>(EncodeHostTable(table), table);
  directory_.GetOwnRecord().SetHostTableDigest(table.empty() ? std::nullopt
                                                             : std::optional(own->digest));
  const auto previous = std::exchange(entries_[context_.self].table, own);
  if (!previous || previous->digest != own->digest) {
    is_outdated_ = true;
    update_timer_.ArmNoLaterThan(context_.GetNow());
  }
}

void HostDirectory::FollowChanges(std::function<void()> change_callback) {
  change_callback_ = std::move(change_callback);
  StartFollowing();
  update_timer_.ArmNoLaterThan(context_.GetNow());
}

void HostDirectory::UpdateTables() {
  DigestMap digests;
  for (const NodeId office : directory_.GetReplica().GetOffices()) {
    if (const auto& digest = context_.members.FindRecord(office)->host_table_digest;
        digest && office != context_.self) {
      digests.emplace(office, *digest);
    }
  }
  const bool was_loading = std::exchange(is_loading_, !directory_.IsReady());
  if (is_loading_) {
    update_timer_.ArmAfter(kReadinessPollInterval);
  } else {
    for (const auto& [office, digest] : digests) {
      is_loading_ |= !UpdateEntry(office, entries_[office], digest);
    }
  }
  RemoveWithdrawnTables(digests);
  SaveTables();
  const bool has_changed = std::exchange(is_outdated_, false);
  if (has_changed) {
    hosts_ = MergeTables();
  }
  if (change_callback_ && (has_changed || was_loading != is_loading_)) {
    change_callback_();
  }
}

void HostDirectory::RemoveWithdrawnTables(const DigestMap& digests) {
  for (auto& [office, entry] : entries_) {
    if (entry.is_unconfirmed &&
        (digests.contains(office) || directory_.HasPublicRecords(start_time_))) {
      entry.is_unconfirmed = false;
      is_outdated_ = true;
    } else if (entry.is_unconfirmed) {
      update_timer_.ArmNoLaterThan(context_.GetNow() + kReadinessPollInterval);
    }
  }
  is_outdated_ |=
      std::erase_if(entries_, [&](const auto& item) {
        const auto& [office, entry] = item;
        return office != context_.self && !entry.is_unconfirmed && !digests.contains(office);
      }) > 0;
}

bool HostDirectory::UpdateEntry(NodeId office, Entry& entry, const HostTableDigest& digest) {
  if (auto table = FindTable(digest)) {
    is_outdated_ |= std::exchange(entry.table, table) != table;
    return true;
  }
  if (std::exchange(entry.requested_digest, digest) != digest) {
    entry.failure_count = 0;
    entry.next_request_time = kDistantPast;
  }
  if (context_.GetNow() < entry.next_request_time) {
    update_timer_.ArmNoLaterThan(entry.next_request_time);
    return false;
  }
  // The owner may be down, and a home has sessions with its own offices anyway.
  std::vector<NodeId> others = directory_.GetRendezvousOffices();
  if (context_.is_office) {
    const auto& offices = directory_.GetReplica().GetOffices();
    others.assign(offices.begin(), offices.end());
    std::erase(others, context_.self);
    context_.KeepRandom(others, 1);
  }
  const bool asks_owner = others.empty() || (entry.failure_count % 2 == 0) == context_.is_office;
  entry.next_request_time = kDistantFuture;
  rpc_.Call(asks_owner ? office : others[entry.failure_count / 2 % others.size()], kHostService,
            CopyBytes(digest), kRequestTimeout,
            std::bind_front(&HostDirectory::HandleResponse, this, office, digest));
  return false;
}

void HostDirectory::HandleResponse(NodeId office, const HostTableDigest& digest,
                                   const Result<Bytes>& response) {
  const auto found = entries_.find(office);
  if (found == entries_.end() || found->second.requested_digest != digest) {
    return;
  }
  Entry& entry = found->second;
  const Result<HostTable> table = response.and_then(DecodeHostTable);
  if (table && ComputeHostTableDigest(*response) == digest) {
    entry = {.table = std::make_shared<const Table>(*response, *table)};
    is_outdated_ = true;
  } else {
    const int exponent = std::min(entry.failure_count++, kMaxBackoffExponent);
    entry.next_request_time =
        context_.GetNow() + context_.DrawInterval(kRetryInterval * (1 << exponent));
  }
  update_timer_.ArmNoLaterThan(context_.GetNow() + kUpdateDelay);
}

std::shared_ptr<const HostDirectory::Table> HostDirectory::FindTable(
    const HostTableDigest& digest) const {
  for (const Entry& entry : entries_ | std::views::values) {
    if (entry.table && entry.table->digest == digest) {
      return entry.table;
    }
  }
  return nullptr;
}

HostMap HostDirectory::MergeTables() const {
  HostMap hosts;
  for (const auto& [office, entry] : entries_) {
    if (!entry.table) {
      continue;
    }
    for (const HostClaim& claim : entry.table->claims | std::views::values) {
      if (!claim.hostname.empty()) {
        hosts[claim.hostname].emplace(claim.protocol, claim.ports);
        continue;
      }
      for (const std::string& node : {context_.GetName(office), std::string(kAnycastName)}) {
        hosts[fmt::format("{}.{}{}", claim.service, node, kDomainSuffix)].emplace(claim.protocol,
                                                                                  claim.ports);
      }
    }
  }
  return hosts;
}

ServiceCatalog::Offer HostDirectory::GetOffer(const MemberRecord& office,
                                              const ServiceRequest& request) const {
  const auto entry = entries_.find(office.GetId());
  const Table* table = entry != entries_.end() ? entry->second.table.get() : nullptr;
  if (table != nullptr && table->FindClaim(request) != nullptr) {
    return ServiceCatalog::Offer::kPresent;
  }
  return !office.host_table_digest ||
                 (table != nullptr && table->digest == office.host_table_digest)
             ? ServiceCatalog::Offer::kAbsent
             : ServiceCatalog::Offer::kUnknown;
}

ServiceRequest HostDirectory::ResolveRequest(std::string_view name) const {
  const ServiceRequest request = ServiceRequest::Parse(name);
  const auto own = IsHostSelector(name) ? entries_.find(context_.self) : entries_.end();
  const HostClaim* claim = own != entries_.end() ? own->second.table->FindClaim(request) : nullptr;
  return claim != nullptr ? ServiceRequest{claim->service, request.port} : request;
}

}  // namespace vantage
