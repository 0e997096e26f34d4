#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "anycast/service_catalog.h"
#include "membership/host_table.h"

namespace vantage {

// Knows the host names that the offices claim. An office's record holds the digest of its table, so
// any office may serve the table: offices fetch it from its owner, and homes from their own
// offices.
class HostDirectory {
 public:
  HostDirectory(const ControlContext& context, Directory& directory, Rpc& rpc);

  // Ignored at a home.
  void SetOwnTable(const HostTable& table);
  // A home fetches tables only after this call. `change_callback`, which may be empty, runs from a
  // timer when GetHosts() or IsLoading() may have changed.
  void FollowChanges(std::function<void()> change_callback);

  // The claimed names, and SERVICE.OFFICE.vantage and SERVICE.any.vantage for services with ports.
  const HostMap& GetHosts() const { return hosts_; }
  // True until this node is ready, and during the first attempts to fetch a new table.
  bool IsLoading() const { return is_loading_; }
  // `request.service` is a host selector.
  ServiceCatalog::Offer GetOffer(const MemberRecord& office, const ServiceRequest& request) const;
  // Returns the local service for the name in a stream's open. An unclaimed host keeps its
  // selector.
  ServiceRequest ResolveRequest(std::string_view name) const;

 private:
  struct Table {
    Table(Bytes encoded_table, const HostTable& table);
    const HostClaim* FindClaim(const ServiceRequest& request) const;

    Bytes encoded;
    HostTableDigest digest;
    // Keyed by host selector.
    std::multimap<std::string, HostClaim, std::less<>> claims;
  };

  struct Entry {
    // An outdated table is kept until the next one arrives.
    std::shared_ptr<const Table> table;
    std::optional<HostTableDigest> requested_digest;
    int failure_count = 0;
    // kDistantFuture during a request.
    Instant next_request_time = kDistantPast;
  };

  void UpdateTables();
  // Returns false unless the entry has the table of `digest`.
  bool UpdateEntry(NodeId office, Entry& entry, const HostTableDigest& digest);
  void HandleResponse(NodeId office, const HostTableDigest& digest, const Result<Bytes>& response);
  std::shared_ptr<const Table> FindTable(const HostTableDigest& digest) const;
  HostMap MergeTables() const;

  const ControlContext& context_;
  Directory& directory_;
  Rpc& rpc_;
  bool is_following_ = context_.is_office;
  bool is_loading_ = true;
  // `hosts_` lacks a change of the tables.
  bool is_outdated_ = false;
  std::function<void()> change_callback_;
  // At most one for each office, this node included.
  std::map<NodeId, Entry> entries_;
  HostMap hosts_;
  Timer update_timer_{context_.runtime, [this] { UpdateTables(); }};
};

}  // namespace vantage
