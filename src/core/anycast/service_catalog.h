#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "anycast/record_confirmer.h"
#include "directory/directory.h"

namespace vantage {

class HostDirectory;

// Tells which services an office offers. A record has room for only a few dozen names, so the full
// list of an office with more is fetched on demand, once for each version of its record.
class ServiceCatalog {
 public:
  enum class Offer : uint8_t { kAbsent, kUnknown, kPresent };

  ServiceCatalog(const ControlContext& context, Directory& directory, Rpc& rpc,
                 StateStore& state_store);
  ~ServiceCatalog();

  HostDirectory& GetHosts() { return *hosts_; }
  RecordConfirmer& GetConfirmer() { return confirmer_; }

  // Starts to answer requests for this node's list.
  void Start();

  // kAbsent only if a complete list, no older than the record `office`, lacks the service.
  // `name` is in the form of a ServiceRequest.
  Offer GetOffer(const MemberRecord& office, std::string_view name) const;
  // True if this node is an office, and another may offer `service`.
  bool HasOtherProvider(const std::string& service) const;
  // Fetches the list of `office`, unless its record is complete or the list is current.
  void RequestList(NodeId office);
  // When the held record of `office` arrived. kDistantPast for one that was loaded from disk.
  Instant GetRecordTime(NodeId office) const;
  // True if an office with services has just restarted. Its programs may not be listening again
  // yet.
  bool IsSettling() const { return context_.GetNow() < settling_end_time_; }

 private:
  struct Entry {
    Instant record_time = kDistantPast;
    // The fingerprints of the names. An outdated list is kept until the next one arrives.
    std::set<uint64_t> services;
    // Of the record that was held when `services` was requested.
    uint64_t record_fingerprint = 0;
    // kDistantFuture during a request.
    Instant next_request_time = kDistantPast;
  };

  void HandleList(NodeId office, uint64_t record_fingerprint, const Result<Bytes>& response);

  const ControlContext& context_;
  const Directory& directory_;
  Rpc& rpc_;
  std::unique_ptr<HostDirectory> hosts_;
  RecordConfirmer confirmer_{context_, directory_, rpc_};
  // At most one for each office.
  std::map<NodeId, Entry> entries_;
  Instant settling_end_time_ = kDistantPast;
};

}  // namespace vantage
