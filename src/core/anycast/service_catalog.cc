#include "anycast/service_catalog.h"

#include <algorithm>

#include "anycast/host_directory.h"
#include "crypto/hash.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr std::string_view kCatalogService = "_services";
constexpr Duration kRequestTimeout = 3s;
constexpr Duration kRetryInterval = 1s;
// For an office whose release lacks kCatalogService.
constexpr Duration kUnsupportedRetryInterval = 1min;
// Covers a listener that returns within 2 s of its daemon, and the signing of that change.
constexpr Duration kSettlingTime = 3s;

}  // namespace

ServiceCatalog::ServiceCatalog(const ControlContext& context, Directory& directory, Rpc& rpc,
                               StateStore& state_store)
    : context_(context),
      directory_(directory),
      rpc_(rpc),
      hosts_(std::make_unique<HostDirectory>(context, directory, rpc, state_store)) {}

ServiceCatalog::~ServiceCatalog() = default;

void ServiceCatalog::Start() {
  hosts_->Start();
  confirmer_.Start();
  rpc_.Serve(std::string(kCatalogService), [this](NodeId, ByteView) {
    Bytes response;
    ByteWriter writer(response);
    for (const std::string& service : directory_.GetOwnRecord().GetServices()) {
      writer.WriteU64(ComputeFingerprint(AsBytes(service)));
    }
    return response;
  });
  context_.members.AddRecordCallback([this](const MemberRecordPtr& previous,
                                            const MemberRecordPtr& current) {
    if (!current) {
      entries_.erase(previous->GetId());
    } else if (current->IsOffice()) {
      entries_[current->GetId()].record_time = context_.GetNow();
      if (previous && previous->HasServices() && previous->incarnation != current->incarnation) {
        settling_end_time_ = context_.GetNow() + kSettlingTime;
      }
    }
  });
}

ServiceCatalog::Offer ServiceCatalog::GetOffer(const MemberRecord& office,
                                               std::string_view name) const {
  const ServiceRequest request = ServiceRequest::Parse(name);
  const std::string_view service = request.service;
  if (IsHostSelector(service)) {
    return hosts_->GetOffer(office, request);
  }
  const bool is_self = office.GetId() == context_.self;
  if (Contains(is_self ? directory_.GetOwnRecord().GetServices() : office.services, service)) {
    return Offer::kPresent;
  }
  if (is_self || !office.has_unlisted_services) {
    return Offer::kAbsent;
  }
  const auto entry = entries_.find(office.GetId());
  if (entry == entries_.end()) {
    return Offer::kUnknown;
  }
  if (entry->second.services.contains(ComputeFingerprint(AsBytes(service)))) {
    return Offer::kPresent;
  }
  return entry->second.record_fingerprint == office.GetFingerprint() ? Offer::kAbsent
                                                                     : Offer::kUnknown;
}

bool ServiceCatalog::HasOtherProvider(const std::string& service) const {
  return context_.is_office &&
         std::ranges::any_of(directory_.GetReplica().GetOffices(), [&](NodeId office) {
           return office != context_.self &&
                  GetOffer(*context_.members.FindRecord(office), service) != Offer::kAbsent;
         });
}

void ServiceCatalog::RequestList(NodeId office) {
  const MemberRecordPtr record = context_.members.FindRecord(office);
  if (office == context_.self || !record || !record->has_unlisted_services) {
    return;
  }
  Entry& entry = entries_[office];
  const uint64_t fingerprint = record->GetFingerprint();
  if (entry.record_fingerprint == fingerprint || context_.GetNow() < entry.next_request_time) {
    return;
  }
  entry.next_request_time = kDistantFuture;
  // The request is ignored, but an RPC ends only a direction that carried data.
  rpc_.Call(office, kCatalogService, Bytes(1), kRequestTimeout,
            [this, office, fingerprint](const Result<Bytes>& response) {
              HandleList(office, fingerprint, response);
            });
}

void ServiceCatalog::HandleList(NodeId office, uint64_t record_fingerprint,
                                const Result<Bytes>& response) {
  const auto found = entries_.find(office);
  if (found == entries_.end()) {
    return;
  }
  Entry& entry = found->second;
  if (!response) {
    const bool is_unsupported = response.error().code == ErrorCode::kUnknownService;
    entry.next_request_time =
        context_.GetNow() + (is_unsupported ? kUnsupportedRetryInterval : kRetryInterval);
    return;
  }
  entry.services.clear();
  for (ByteReader reader(*response); reader.PeekRemaining().size() >= sizeof(uint64_t);) {
    entry.services.insert(reader.ReadU64());
  }
  entry.record_fingerprint = record_fingerprint;
  entry.next_request_time = kDistantPast;
}

Instant ServiceCatalog::GetRecordTime(NodeId office) const {
  const auto entry = entries_.find(office);
  return entry != entries_.end() ? entry->second.record_time : kDistantPast;
}

}  // namespace vantage
