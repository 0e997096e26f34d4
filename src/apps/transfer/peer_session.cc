#include "transfer/peer_session.h"

#include <algorithm>
#include <numeric>

#include "file_system/native_file_system.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// The origin sends less in about the time that finding peers takes.
constexpr uint64_t kMinMissingSize = uint64_t{1} << 20;
// So many other readers together have about the uplink of an origin.
constexpr uint64_t kReadersPerOrigin = 7;
// An update learns what deltas save from this much data, unless so many others read too.
constexpr uint64_t kDeltaSampleSize = uint64_t{1} << 20;
constexpr uint64_t kMaxSamplingReaderCount = 64;
constexpr Duration kPollInterval = 20ms;

// An open descriptor keeps its file system from being unmounted. Those of these directories stay
// mounted in any case.
bool IsSystemVolume(const FileStatus& file) {
  constexpr std::array kDirectories = {"/", "/home", "/opt", "/srv", "/tmp", "/var", "/dev/shm"};
  return std::ranges::any_of(kDirectories, [&](const char* path) {
    const Result<FileStatus> status =
        GetNativeFileSystem()
            .OpenRoot(path, path, Confinement::kNone)
            .and_then([](const DirectoryPointer& directory) { return directory->GetStatus(); });
    return status && status->mount_id == file.mount_id;
  });
}

}  // namespace

PeerSession::PeerSession(PeerOptions& options, const SourceSnapshot& snapshot,
                         const Transaction& transaction, const Directory& base,
                         const Progress& progress)
    : options_(options),
      snapshot_(snapshot),
      transaction_(transaction),
      base_(base),
      progress_(progress),
      counts_{snapshot.header.reader_count, snapshot.header.holder_count} {}

void PeerSession::Join(uint64_t missing_size, bool is_update) {
  if (missing_size >= kMinMissingSize && !std::exchange(has_tried_to_join_, true)) {
    is_update_ = is_update;
    static_cast<void>(Connect(/*replaces_holding=*/true));
  }
}

Result<> PeerSession::Connect(bool replaces_holding) {
  const Header& header = snapshot_.header;
  ASSIGN_OR_RETURN(socket_, PeerSocket::Join(options_, {.version = header.version,
                                                        .file_count = header.file_count,
                                                        .total_size = header.byte_count,
                                                        .replaces_holding = replaces_holding}));
  descriptor_budget_ = socket_->GetMaxFileCount();
  return {};
}

bool PeerSession::TryActivate(bool has_origin_failed) {
  if (const auto now = std::chrono::steady_clock::now(); now >= poll_time_) {
    poll_time_ = now + kPollInterval;
    UpdateCounts();
  }
  const bool is_useful =
      is_update_ && !has_origin_failed ? !AreDeltasFaster() : counts_ != swarm::MemberCounts();
  if (socket_ && is_useful && !options_.IsSuspended() && !SendLayout()) {
    socket_.reset();
  }
  return IsActive();
}

// Peers send whole chunks. That pays once their uplinks carry the bytes that deltas would save.
bool PeerSession::AreDeltasFaster() const {
  const uint64_t sent_size = progress_.transferred_byte_count - progress_.peer_byte_count;
  const uint64_t saved_size = progress_.delta_saved_byte_count;
  if (sent_size + saved_size < kDeltaSampleSize) {
    return counts_.reader_count < kMaxSamplingReaderCount;
  }
  return counts_.reader_count * sent_size < kReadersPerOrigin * std::max(sent_size, saved_size);
}

void PeerSession::UpdateCounts() {
  while (socket_) {
    const Result<std::optional<PeerSocket::Frame>> frame = socket_->Receive(0s);
    if (!frame) {
      socket_.reset();
    } else if (!*frame) {
      return;
    } else if ((*frame)->type == PeerFrame::kCounts) {
      ByteReader reader((*frame)->payload);
      counts_ = {reader.ReadVarint(), reader.ReadVarint()};
    }
  }
}

Result<> PeerSession::SendLayout() {
  ASSIGN_OR_RETURN(IndexedLayout indexed, IndexedLayout::Build(snapshot_));
  return socket_->SendLayout(indexed.layout).map([&] {
    file_states_.resize(indexed.paths.size());
    layout_ = std::move(indexed);
  });
}

Result<> PeerSession::OfferPieces(std::span<const swarm::PieceIndex> indices) {
  std::vector<swarm::PieceIndex> offered;
  for (const swarm::PieceIndex index : indices) {
    bool has_files = true;
    for (const PieceChunk& chunk : layout_->layout.GetPieceChunks(index)) {
      RETURN_IF_ERROR(PassFile(chunk.file_index));
      has_files &= file_states_[chunk.file_index] == FileState::kPassed;
    }
    if (has_files) {
      offered.push_back(index);
    }
  }
  if (!offered.empty()) {
    socket_->QueueFrame(PeerFrame::kHave, swarm::EncodeIndices(offered));
  }
  return {};
}

// The descriptor of a staged file follows it to the destination. A remote file system would keep an
// open file under a hidden name.
Result<> PeerSession::PassFile(uint32_t file_index) {
  FileState& state = file_states_[file_index];
  if (state != FileState::kUnknown || descriptor_budget_ == 0) {
    return {};
  }
  const std::string& path = layout_->paths[file_index];
  Result<FilePointer> file = has_committed_ ? nullptr : transaction_.ReadStagedFile(path);
  if (!file || *file == nullptr) {
    file = base_.OpenFile(JoinPath(transaction_.GetTargetPath(), path), OpenMode::kRead);
  }
  if (!file || (*file)->GetVolumeTraits().is_remote) {
    state = FileState::kUnavailable;
    return {};
  }
  (*file)->GetStatus().map([this](const FileStatus& status) { RecordVolume(status); });
  state = FileState::kPassed;
  --descriptor_budget_;
  return socket_->Send(PeerFrame::kFile, EncodeNumbers({file_index}), file->get());
}

void PeerSession::RecordVolume(const FileStatus& status) {
  if (std::exchange(last_mount_id_, status.mount_id) != status.mount_id) {
    is_lasting_ &= options_.is_volume_permanent || IsSystemVolume(status);
  }
}

void PeerSession::Finish() {
  has_committed_ = true;
  static_cast<void>(FinishServing());
  socket_.reset();
}

Result<> PeerSession::FinishServing() {
  ASSIGN_OR_RETURN(const FileStatus status,
                   base_.OpenFile(transaction_.GetTargetPath(), OpenMode::kRead)
                       .and_then([](const FilePointer& root) { return root->GetStatus(); }));
  RecordVolume(status);
  if (!is_lasting_ && counts_.reader_count == 0) {
    return {};
  }
  RETURN_IF_ERROR(socket_ ? Result<>() : Connect(/*replaces_holding=*/false));
  if (descriptor_budget_ == 0 && !IsActive()) {
    return {};
  }
  RETURN_IF_ERROR(IsActive() ? Result<>() : SendLayout());
  std::vector<swarm::PieceIndex> indices(layout_->layout.GetPieceCount());
  std::iota(indices.begin(), indices.end(), 0);
  RETURN_IF_ERROR(OfferPieces(indices));
  return socket_->Send(PeerFrame::kFinish, EncodeNumbers({is_lasting_ ? 1U : 0U}));
}

}  // namespace vantage::transfer
