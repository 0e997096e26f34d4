#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "network/raw_results.h"
#include "simulator/simulator.h"
#include "swarm/swarm_host.h"

namespace vantage::testbed {

// The sizes that the pieces of a scenario's release, and those of its manifest, have in the
// product.
struct ReleaseLayout {
  explicit ReleaseLayout(const Scenario& scenario);

  std::vector<uint32_t> piece_sizes;
  std::vector<uint32_t> manifest_piece_sizes;
  size_t manifest_size = 0;
};

// True if every fetch had ended so long before `now` that the requests of its time have too.
bool HasReleaseEnded(const Scenario& scenario, const RawResults& results, Duration now);

// Stands for `vantage get` and the share in one process: it gets a manifest's worth of bytes as the
// product does, and then runs the production swarm on pieces in memory. It verifies every piece.
class ReleaseApplication final : StreamListener, StreamHandler {
 public:
  // All references must outlive the application.
  ReleaseApplication(const ProcessContext& process, const Simulator& simulator,
                     const ReleaseLayout& layout, RawResults& results);
  ReleaseApplication(const ReleaseApplication&) = delete;
  ReleaseApplication& operator=(const ReleaseApplication&) = delete;
  ~ReleaseApplication() override;

  void StartFetch();

  // For tests.
  swarm::SwarmHost& GetHost() { return host_; }
  swarm::MemberCounts PublishBuild(NodeId reader);
  // Those that this node has received.
  size_t CountPieces(bool is_manifest) const;
  void CorruptServedPieces();
  // In the order in which this node has read them for others.
  const std::vector<swarm::PieceIndex>& ListReadPieces() const;
  WallTime GetWallTime() const { return runtime_.GetWallTime(); }

 private:
  class Content;

  void HandleIncomingStream(const IncomingStream& stream) override;
  void HandleStreamEvents(StreamHandle handle, StreamEvents events) override;
  void WriteReply(StreamHandle handle);
  void ReadReply(StreamHandle handle);
  void FinishFetch(const Result<>& result);

  Runtime& runtime_;
  StreamHost& streams_;
  NodeIndex index_;
  const Simulator& simulator_;
  const ReleaseLayout& layout_;
  RawResults& results_;
  NodeId origin_;
  swarm::SwarmHost host_;
  std::unique_ptr<Content> build_;
  std::unique_ptr<Content> manifest_;
  // At the origin: the bytes that each reply has left to write.
  std::map<StreamHandle, size_t> unwritten_sizes_;
  size_t reply_size_ = 0;
  Duration retry_delay_{};
  Timer retry_timer_{runtime_, [this] { StartFetch(); }};
  Timer manifest_timer_;
};

}  // namespace vantage::testbed
