#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "directory/catch_up_monitor.h"
#include "directory/replica.h"
#include "directory/revocation_importer.h"
#include "directory/rpc.h"

namespace vantage {

inline constexpr std::string_view kDirectoryService = "_directory";

// Calls the "_directory" service of `peer`. A response of another type than `Response` is an error.
template <typename Response>
void CallDirectory(Rpc& rpc, NodeId peer, const DirectoryMessage& request, Duration timeout,
                   std::function<void(std::optional<Response>)> callback) {
  rpc.Call(peer, kDirectoryService, EncodeDirectoryMessage(request), timeout,
           [callback = std::move(callback)](const Result<Bytes>& response) {
             callback(response ? DecodeDirectoryMessageAs<Response>(*response) : std::nullopt);
           });
}

// Anti-entropy: reconciles the replica with one peer's, in both directions. A small replica takes
// one round trip. A large one first compares bucket digests, so the traffic follows the difference.
class Synchronizer {
 public:
  // Reports completed comparisons to `catch_up`.
  Synchronizer(const ControlContext& context, Replica& replica, Rpc& rpc, CatchUpMonitor& catch_up,
               RevocationImporter& importer);

  bool IsBusy() const { return job_.has_value(); }
  // Requires !IsBusy(). A failure ends the job silently; the next status exchange repeats it.
  void Synchronize(NodeId peer, DirectoryScope scope);

  Result<BucketDigests> Respond(const BucketDigests& request) const;
  Result<DifferenceResponse> Respond(const DifferenceRequest& request) const;
  Result<DirectoryItems> Respond(const DirectoryItems& request);

 private:
  struct Job {
    NodeId peer{};
    DirectoryScope scope = DirectoryScope::kRevocations;
    size_t round_count = 0;
    DifferenceResponse difference;
    size_t imported_count = 0;
    bool has_all_revocations = false;
    // Of the current round.
    RevocationImporter::RemovalMap refused_removals;
  };

  // Ends the job if the call fails.
  template <typename Response>
  void CallPeer(const DirectoryMessage& request, std::function<void(Response)> callback);
  void StartRound();
  void RequestDifference(Bytes bucket_mask);
  void ImportItem(size_t index);
  void ImportBatch();
  void ExportMissingItems();
  void FinishRound(bool has_more);
  std::vector<uint64_t> ComputeDigests(DirectoryScope scope, size_t bucket_count) const;

  const ControlContext& context_;
  Replica& replica_;
  Rpc& rpc_;
  CatchUpMonitor& catch_up_;
  RevocationImporter& importer_;
  std::optional<Job> job_;
  Timer import_timer_;
};

}  // namespace vantage
