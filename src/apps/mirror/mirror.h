#pragma once

#include <memory>
#include <mutex>
#include <stop_token>

#include "mirror/local_copy.h"
#include "mirror/mirror_registry.h"
#include "mirror/office_survey.h"
#include "mirror/publication_tracker.h"
#include "mirror/source_watch.h"
#include "mirror/work_pacer.h"
#include "transfer/transfer_client.h"
#include "transfer/transfer_log.h"

namespace vantage::transfer {

enum class MirrorState : uint8_t { kConnecting, kOutsideHours, kUpdating, kCurrent, kFailed };

struct MirrorStatus {
  MirrorState state = MirrorState::kConnecting;
  // The node that it follows.
  std::string node;
  // That of the copy, once this process has confirmed it.
  std::optional<Version> version;
  std::string problem;
  // Consecutive ones. A single failure is normal, as when the source changes during a transfer.
  int failure_count = 0;

  bool IsHealthy() const { return failure_count < 2; }
};

// Keeps the copy of one [[mirror]] table up to date. It holds a stream to its source's WatchServer,
// and runs a `get` whenever the LocalCopy does not match the state that arrives there.
class Mirror {
 public:
  Mirror(MirrorConfig mirror, const Config& config, std::shared_ptr<TransferLog> log,
         std::shared_ptr<MirrorRegistry::Slot> slot);

  // Blocks until Stop().
  void Run();

  // These may run on any thread.
  const MirrorConfig& GetConfig() const { return mirror_; }
  MirrorStatus GetStatus() const;
  CopyLayout GetLayout() const;
  void Stop() { stop_.request_stop(); }
  // `config` has the shares and mirrors that later updates must not overlap.
  void SetCurrentConfig(std::shared_ptr<const Config> config);

 private:
  // Tries each node of the source, and returns the most relevant error.
  Error FollowAnyNode();
  // Returns when the stream fails, or when another node should be tried.
  Result<> FollowNode(client::Client& client, SourceWatch& watch);
  // True if `office` is known to have removed the share, or to have left the mesh.
  bool HasRetired(client::Client& client, const std::string& office) const;
  // Returns what to record for the state of `watch`, or why another node would be better.
  Result<Publication> SelectPublication(const SourceWatch& watch,
                                        const PublicationTracker::Queries& queries);
  // Updates the copy if necessary. Sets `check_time_` and the status.
  Result<> CheckCopy(SourceWatch& watch, const Publication& next);
  Result<> AcceptPublication(SourceWatch& watch, const Publication& next);
  // Those of every transfer from `node`. They delete nothing, and permit no retry.
  TransferOptions CreateTransferOptions(const std::string& node) const;
  Result<Manifest> FetchManifest(const std::string& node, const Version& version) const;
  Result<> UpdateCopy(SourceWatch& watch, const Publication& next);
  // True if the running update to `next` should yield to the present `state` of its source.
  bool IsSuperseded(const Publication& next, const SourceState& state) const;
  // Sets `review_time_`.
  void ReviewCopy();
  // Calls LocalCopy::RecordFill(), and publishes the result.
  Result<> RecordFill(const SourceStorage& storage, FillKind kind);
  // Sets the result of GetLayout().
  void PublishLayout();
  Result<> CheckPath() const;
  bool IsWithinHours() const;
  // Clears the problem.
  void SetState(MirrorState state, const std::string& node);
  void RecordSuccess(const std::string& node, const Version& version);
  // A failure that `is_certain` makes the mirror unhealthy at once.
  void RecordFailure(const std::string& problem, bool is_certain = false);

  const MirrorConfig mirror_;
  const Config config_;
  const std::shared_ptr<TransferLog> log_;
  const std::shared_ptr<MirrorRegistry::Slot> slot_;
  std::stop_source stop_;
  LocalCopy copy_{mirror_, config_.state_directory, stop_.get_token()};
  PublicationTracker tracker_{mirror_, config_.state_directory, copy_};
  OfficeSurvey survey_{mirror_, config_.socket_path};
  // The copy is compared with the source then, or as soon as that has another identity.
  Instant check_time_ = kDistantPast;
  std::optional<SourceIdentity> checked_identity_;
  // The source's storage at that comparison.
  SourceStorage checked_storage_;
  WorkPacer check_pacer_;
  Instant review_time_ = kDistantPast;
  WorkPacer review_pacer_;
  // The updates that IsSuperseded() has stopped since the last one that ended otherwise.
  uint64_t superseded_count_ = 0;
  // Since the last success.
  int update_failure_count_ = 0;
  mutable std::mutex mutex_;
  MirrorStatus status_;
  std::shared_ptr<const Config> current_config_;
};

}  // namespace vantage::transfer
