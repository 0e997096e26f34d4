#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "client/byte_queue.h"
#include "peer_distribution/holding_record.h"
#include "swarm/swarm_host.h"
#include "transfer/peer_protocol.h"

namespace vantage {

// The daemon's side of one `get`: it downloads for the command, and serves the command's files
// during the download and afterwards.
class Holding final : private swarm::DownloadObserver {
 public:
  struct Membership {
    swarm::SwarmId swarm{};
    NodeId origin{};
    size_t max_file_count = 0;
    // Those of the other holdings, also of the ones that have just ended.
    std::vector<std::shared_ptr<PassedFiles>> other_files;
    std::string share;
  };

  struct Context {
    EventLoop& loop;
    swarm::SwarmHost& host;
    std::shared_ptr<LoopMailbox> mailbox;
    // Ends any other holding of the swarm, or fails.
    std::function<Result<Membership>(const transfer::JoinRequest& request)> admit;
    // Runs when a command has gone. It must not destroy the holding.
    std::function<void()> change_callback;
    // For the HoldingFiles.
    std::filesystem::path record_directory;
  };

  static constexpr Duration kIdleTimeout = std::chrono::days(7);

  Holding(const Context& context, Descriptor socket);
  Holding(const Context& context, RestoredHolding restored);
  Holding(const Holding&) = delete;
  Holding& operator=(const Holding&) = delete;
  ~Holding() override;

  bool IsMemberOf(const swarm::SwarmId& swarm) const {
    return participant_ && membership_.swarm == swarm;
  }
  bool IsServingVersion() const { return participant_ && store_ && !is_manifest_; }
  bool HasCommand() const { return socket_.has_value(); }
  std::shared_ptr<PassedFiles> GetFiles() const { return files_; }
  // The descriptors that it has, or that its command may still pass.
  size_t CountDescriptors() const;
  size_t CountChunks() const { return store_ ? store_->GetLayout().GetChunks().size() : 0; }
  // Closes deleted files in the background. Returns false once the holding is of no further use.
  bool RunMaintenance();
  // Lets the daemon's next process serve the version.
  void KeepRecord();

 private:
  // While the command lags, each backlog would otherwise fault in new memory.
  static constexpr size_t kRetainedOutputSize = size_t{16} << 20;

  void HandleReadiness(Readiness readiness);
  Result<> ReadInput();
  Result<> HandleFrame(transfer::PeerFrame type, ByteView payload);
  Result<> Join(const transfer::JoinRequest& request);
  void ConfirmJoin();
  Result<> HandleServingFrame(transfer::PeerFrame type, ByteView payload);
  void StartServing(transfer::PieceLayout layout);
  void AddFile(uint32_t index);
  void WriteRecord();
  void CloseSocket();
  void SendFrame(transfer::PeerFrame type, ByteView prefix, ByteView content = {});
  void FlushOutput();
  void HandlePiece(swarm::PieceIndex index, ByteView payload, bool is_from_origin) override;
  void HandleOriginStall() override;
  void HandleFailure(const Error& error) override;

  const Context& context_;
  std::optional<WatchedDescriptor> socket_;
  swarm::FrameParser parser_{transfer::kMaxPeerFrameSize};
  ByteQueue output_{kRetainedOutputSize};
  // The one that came with the last read.
  Descriptor passed_descriptor_;

  Membership membership_;
  uint64_t total_size_ = 0;
  bool is_manifest_ = false;
  bool is_join_confirmed_ = false;
  // Until it is complete.
  std::optional<transfer::PieceLayout> layout_;
  std::vector<swarm::PieceNeed> needs_;
  std::shared_ptr<PassedFiles> files_ = std::make_shared<PassedFiles>();
  std::shared_ptr<FilePieceStore> store_;
  // Set once the command has committed to a file system that stays mounted.
  std::shared_ptr<HoldingFile> record_;
  // Expired unless a thread is closing deleted files.
  std::weak_ptr<void> sweep_;
  // How long it stays without a read. Zero unless the command has committed.
  Duration idle_timeout_{};
  Instant use_time_;
  uint64_t read_count_ = 0;
  std::optional<swarm::Participant> participant_;
  // Expires with the holding.
  std::shared_ptr<Holding*> self_ = std::make_shared<Holding*>(this);
};

}  // namespace vantage
