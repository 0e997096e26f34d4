#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "network/raw_results.h"
#include "simulator/simulator.h"
#include "swarm/swarm_host.h"

namespace vantage::testbed {

inline constexpr std::string_view kManifestService = "manifest";

// The sizes that the manifest and the pieces of a scenario's release have in the product.
struct ReleaseLayout {
  explicit ReleaseLayout(const Scenario& scenario);

  std::vector<uint32_t> piece_sizes;
  size_t manifest_size = 0;
};

// True if every fetch had ended so long before `now` that the requests of its time have too.
bool HasReleaseEnded(const Scenario& scenario, const RawResults& results, Duration now);

// Stands for `vantage get` and the share in one process: it moves a manifest's worth of bytes, and
// then runs the production swarm on pieces in memory. It verifies every piece.
class ReleaseApplication final : StreamListener, StreamHandler, swarm::DownloadObserver {
 public:
  // All references must outlive the application.
  ReleaseApplication(const ProcessContext& process, const Simulator& simulator,
                     const ReleaseLayout& layout, RawResults& results);
  ReleaseApplication(const ReleaseApplication&) = delete;
  ReleaseApplication& operator=(const ReleaseApplication&) = delete;
  ~ReleaseApplication() override = default;

  void StartFetch();

  // For tests.
  swarm::SwarmHost& GetHost() { return host_; }
  void CorruptServedPieces();
  WallTime GetWallTime() const { return runtime_.GetWallTime(); }

 private:
  class Store;

  void HandleIncomingStream(const IncomingStream& stream) override;
  void HandleStreamEvents(StreamHandle handle, StreamEvents events) override;
  void WriteManifest(StreamHandle handle);
  void ReadManifest(StreamHandle handle);
  void HandlePiece(swarm::PieceIndex index, ByteView payload, bool is_from_origin) override;
  void HandleFailure(const Error& error) override;
  void FinishPieces();

  Runtime& runtime_;
  StreamHost& streams_;
  NodeIndex index_;
  const Simulator& simulator_;
  const ReleaseLayout& layout_;
  RawResults& results_;
  NodeId origin_;
  swarm::SwarmId swarm_;
  swarm::SwarmHost host_;
  std::shared_ptr<Store> store_;
  // At the origin: the bytes that each manifest stream has left to write.
  std::map<StreamHandle, size_t> unwritten_sizes_;
  std::optional<swarm::Participant> participant_;
  swarm::PieceSet pieces_;
  // Each with whether it is valid.
  std::vector<std::pair<swarm::PieceIndex, bool>> unfinished_pieces_;
  Timer piece_timer_;
  Timer retry_timer_;
};

}  // namespace vantage::testbed
