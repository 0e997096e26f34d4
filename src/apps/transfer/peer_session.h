#pragma once

#include <memory>
#include <optional>

#include "transfer/peer_socket.h"
#include "transfer/progress.h"

namespace vantage::transfer {

// One attempt's part in the swarm of its version. The daemon exchanges the pieces. It gets a
// descriptor of each file, through which it serves that file, also after this process has ended.
class PeerSession {
 public:
  // The references must outlive the session.
  PeerSession(PeerOptions& options, const SourceSnapshot& snapshot, const Transaction& transaction,
              const Directory& base, const Progress& progress);

  // Call it once the transfer knows that `missing_size` bytes are to be staged, and whether most of
  // them have older versions, against which the origin's stream sends deltas.
  void Join(uint64_t missing_size, bool is_update);
  // Makes the session active if the swarm would be faster than the origin's stream, or with
  // `has_origin_failed` if it can help at all. Otherwise it is cheap, and returns false.
  bool TryActivate(bool has_origin_failed);
  // True if chunks come from the swarm. The next two methods require it.
  bool IsActive() const { return layout_.has_value(); }
  const IndexedLayout& GetLayout() const { return *layout_; }
  // Serves those of `indices` that the daemon takes the files of. They are ascending.
  Result<> OfferPieces(std::span<const swarm::PieceIndex> indices);
  // Leaves the committed files to the daemon. A failure is of no concern to the transfer.
  void Finish();

  PeerSocket& GetSocket() { return *socket_; }
  std::optional<Bandwidth> GetMaxRate() const { return options_.max_rate; }

 private:
  enum class FileState : uint8_t { kUnknown, kPassed, kUnavailable };

  Result<> Connect(bool replaces_holding);
  void UpdateCounts();
  bool AreDeltasFaster() const;
  Result<> SendLayout();
  Result<> PassFile(uint32_t file_index);
  void RecordVolume(const FileStatus& status);
  Result<> FinishServing();

  PeerOptions& options_;
  const SourceSnapshot& snapshot_;
  const Transaction& transaction_;
  const Directory& base_;
  const Progress& progress_;
  std::unique_ptr<PeerSocket> socket_;
  bool has_tried_to_join_ = false;
  bool is_update_ = false;
  bool has_committed_ = false;
  // True while the daemon may keep every passed file open indefinitely.
  bool is_lasting_ = true;
  std::optional<uint64_t> last_mount_id_;
  swarm::MemberCounts counts_;
  std::chrono::steady_clock::time_point poll_time_;
  uint64_t descriptor_budget_ = 0;
  std::optional<IndexedLayout> layout_;
  std::vector<FileState> file_states_;
};

}  // namespace vantage::transfer
