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
// offices. The tables are saved, so that a restart never makes a claimed name look unclaimed.
class HostDirectory {
 public:
  HostDirectory(const ControlContext& context, Directory& directory, Rpc& rpc,
                StateStore& state_store);

  // Call once the saved records are loaded.
  void Start();

  // Ignored at a home.
  void SetOwnTable(const HostTable& table);
  // A home loads and fetches tables only from this call on. `change_callback`, which may be empty,
  // runs from a timer when GetHosts() or IsLoading() may have changed.
  void FollowChanges(std::function<void()> change_callback);

  // The claimed names, and SERVICE.OFFICE.vantage and SERVICE.any.vantage for services with ports.
  const HostMap& GetHosts() const { return hosts_; }
  // True while GetHosts() may lack a name: this node is not ready, or lacks an office's current
  // table.
  bool IsLoading() const { return is_loading_; }
  // False until this process or an earlier one has fetched a table, or learned that none exists.
  bool HasSavedTables() const { return saved_digests_.has_value(); }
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
    // True for a saved table whose office has no held record with a digest. The saved records may
    // be older than the saved tables.
    bool is_unconfirmed = false;
    std::optional<HostTableDigest> requested_digest;
    int failure_count = 0;
    // kDistantFuture during a request.
    Instant next_request_time = kDistantPast;
  };

  using DigestMap = std::map<NodeId, HostTableDigest>;

  void HandleRecordChange(const MemberRecordPtr& previous, const MemberRecordPtr& current);
  void StartFollowing();
  void SaveTables();
  // Of the other offices' tables that this node holds.
  DigestMap ListHeldDigests() const;
  void UpdateTables();
  void RemoveWithdrawnTables(const DigestMap& digests);
  // Returns false unless the entry has the table of `digest`.
  bool UpdateEntry(NodeId office, Entry& entry, const HostTableDigest& digest);
  void HandleResponse(NodeId office, const HostTableDigest& digest, const Result<Bytes>& response);
  std::shared_ptr<const Table> FindTable(const HostTableDigest& digest) const;
  HostMap MergeTables() const;

  const ControlContext& context_;
  Directory& directory_;
  Rpc& rpc_;
  StateStore& state_store_;
  Instant start_time_ = context_.GetNow();
  std::optional<DigestMap> saved_digests_;
  bool is_following_ = false;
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
