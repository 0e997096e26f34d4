#include "simulator/release_application.h"

#include <algorithm>
#include <cmath>

#include "network/release_metrics.h"
#include "wire/byte_io.h"

namespace vantage::testbed {
namespace {

constexpr std::string_view kManifestService = "vantage-share";
// As in src/apps/transfer and src/apps/peer_distribution.
constexpr size_t kMinChunkSize = size_t{32} << 10;
constexpr size_t kManifestSizePerChunk = 36;
constexpr size_t kManifestSizePerFile = 60;
constexpr Duration kManifestHoldTime = 30s;
// Of a read or a write with its hashing and its passage between threads.
constexpr Duration kDiskDelay = 1ms;
constexpr Duration kMinRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 4s;

Bytes MakePiece(const std::vector<uint32_t>& sizes, swarm::PieceIndex index) {
  Bytes piece(index < sizes.size() ? sizes[index] : 0, static_cast<uint8_t>(index));
  if (piece.size() >= sizeof(index)) {
    ByteWriter(MutableByteView(piece)).WriteU32(index);
  }
  return piece;
}

class MemoryStore final : public swarm::PieceStore {
 public:
  MemoryStore(Runtime& runtime, const std::vector<uint32_t>& sizes)
      : runtime_(runtime), sizes_(sizes) {}

  void ReadPiece(swarm::PieceIndex index, Bytes /*selection*/, Callback callback) override {
    read_indices_.push_back(index);
    reads_.emplace_back(index, std::move(callback));
    timer_.ArmNoLaterThan(runtime_.GetNow() + kDiskDelay);
  }
  const std::vector<swarm::PieceIndex>& GetReadIndices() const { return read_indices_; }
  void Corrupt() { is_corrupt_ = true; }

 private:
  void FinishReads() {
    for (const auto& [index, callback] : std::exchange(reads_, {})) {
      Bytes piece = MakePiece(sizes_, index);
      if (is_corrupt_ && !piece.empty()) {
        ++piece.back();
      }
      callback(std::move(piece));
    }
  }

  Runtime& runtime_;
  const std::vector<uint32_t>& sizes_;
  Timer timer_{runtime_, [this] { FinishReads(); }};
  std::vector<std::pair<swarm::PieceIndex, Callback>> reads_;
  std::vector<swarm::PieceIndex> read_indices_;
  bool is_corrupt_ = false;
};

}  // namespace

ReleaseLayout::ReleaseLayout(const Scenario& scenario)
    : manifest_size(kManifestSizePerFile * scenario.release->file_count) {
  SeededRandom random(scenario.seed);
  const size_t target_size = swarm::GetTargetPieceSize(scenario.release->size);
  for (uint64_t remaining_size = scenario.release->size; remaining_size > 0;) {
    const double factor = std::min(1 - std::log(1 - random.DrawFraction()), 8.0);
    const uint64_t size = std::min(static_cast<uint64_t>(factor * kMinChunkSize), remaining_size);
    if (piece_sizes.empty() || piece_sizes.back() >= target_size) {
      piece_sizes.push_back(0);
    }
    piece_sizes.back() += size;
    remaining_size -= size;
    manifest_size += kManifestSizePerChunk;
  }
  const size_t piece_size = swarm::GetManifestPieceSize(manifest_size);
  for (size_t offset = 0; offset < manifest_size; offset += piece_size) {
    manifest_piece_sizes.push_back(std::min(piece_size, manifest_size - offset));
  }
}

bool HasReleaseEnded(const Scenario& scenario, const RawResults& results, Duration now) {
  constexpr Duration kRequestTime = 3s;
  return !results.fetches.empty() &&
         now >= FindReleaseEnd(Topology(scenario, results.event_nodes), results) + kRequestTime;
}

// The pieces of one swarm at this node.
class ReleaseApplication::Content final : swarm::DownloadObserver {
 public:
  // `callback` runs when a download has ended, and must not call this object.
  Content(ReleaseApplication& owner, std::string_view name, const std::vector<uint32_t>& sizes,
          std::function<void(const Result<>& result)> callback)
      : owner_(owner),
        swarm_(swarm::ComputeSwarmId(owner.origin_, name, {})),
        sizes_(sizes),
        callback_(std::move(callback)) {}

  const swarm::SwarmId& GetSwarm() const { return swarm_; }
  size_t GetPieceCount() const { return pieces_.GetSize(); }
  MemoryStore& GetStore() { return *store_; }

  swarm::MemberCounts Publish(NodeId reader,
                              const std::optional<swarm::SwarmId>& version_swarm = {}) {
    return owner_.host_.Publish(
        swarm_, reader, [](const Certificate&) { return true; },
        [this] { owner_.host_.AddContent(swarm_, store_, sizes_.size()); }, version_swarm);
  }

  void StartDownload() {
    participant_.emplace(owner_.host_, swarm_, owner_.origin_, nullptr);
    participant_->StartServing(store_, sizes_.size());
    std::vector<swarm::PieceNeed> needs(sizes_.size());
    for (swarm::PieceIndex index = 0; index < sizes_.size(); ++index) {
      needs[index].size = pieces_.Contains(index) ? 0 : sizes_[index];
    }
    pieces_.VisitIndices([this](swarm::PieceIndex index) { participant_->AddPiece(index); });
    participant_->StartDownload(std::move(needs), std::nullopt, *this);
    timer_.ArmAfter(kDiskDelay);
  }

  void Leave() {
    participant_.reset();
    arrivals_.clear();
    timer_.Cancel();
  }

 private:
  void HandlePiece(swarm::PieceIndex index, ByteView payload, bool /*is_from_origin*/) override {
    arrivals_.emplace_back(index, std::ranges::equal(payload, MakePiece(sizes_, index)));
    timer_.ArmNoLaterThan(owner_.runtime_.GetNow() + kDiskDelay);
  }

  void HandleFailure(const Error& error) override { callback_(tl::unexpected(error)); }

  void FinishPieces() {
    for (const auto& [index, is_valid] : std::exchange(arrivals_, {})) {
      if (participant_->FinishPiece(index, is_valid) && is_valid) {
        pieces_.Insert(index);
        participant_->AddPiece(index);
      }
    }
    if (pieces_.GetSize() == sizes_.size()) {
      participant_->FinishReading();
      callback_({});
    }
  }

  ReleaseApplication& owner_;
  swarm::SwarmId swarm_;
  const std::vector<uint32_t>& sizes_;
  std::function<void(const Result<>& result)> callback_;
  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>(owner_.runtime_, sizes_);
  swarm::PieceSet pieces_{sizes_.size()};
  std::optional<swarm::Participant> participant_;
  // Each with whether it is valid.
  std::vector<std::pair<swarm::PieceIndex, bool>> arrivals_;
  Timer timer_{owner_.runtime_, [this] { FinishPieces(); }};
};

ReleaseApplication::ReleaseApplication(const ProcessContext& process, const Simulator& simulator,
                                       const ReleaseLayout& layout, RawResults& results)
    : runtime_(process.runtime),
      streams_(process.node.GetStreams()),
      index_(process.index),
      simulator_(simulator),
      layout_(layout),
      results_(results),
      origin_(simulator.GetId(simulator.GetScenario().release->origin)),
      host_(process.runtime, process.node, SigningKey(Secret{1})),
      manifest_timer_(runtime_, [this] { manifest_->Leave(); }) {
  build_ = std::make_unique<Content>(*this, "builds", layout.piece_sizes,
                                     std::bind_front(&ReleaseApplication::FinishFetch, this));
  manifest_ = std::make_unique<Content>(*this, "manifest", layout.manifest_piece_sizes,
                                        [this](const Result<>& result) {
                                          manifest_timer_.ArmAfter(kManifestHoldTime);
                                          result ? build_->StartDownload() : FinishFetch(result);
                                        });
  CheckInvariant(streams_.Listen(kManifestService, *this).has_value(), "the service is unused");
}

ReleaseApplication::~ReleaseApplication() = default;

swarm::MemberCounts ReleaseApplication::PublishBuild(NodeId reader) {
  return build_->Publish(reader);
}

size_t ReleaseApplication::CountPieces(bool is_manifest) const {
  return (is_manifest ? manifest_ : build_)->GetPieceCount();
}

void ReleaseApplication::CorruptServedPieces() { build_->GetStore().Corrupt(); }

const std::vector<swarm::PieceIndex>& ReleaseApplication::ListReadPieces() const {
  return build_->GetStore().GetReadIndices();
}

void ReleaseApplication::StartFetch() {
  build_->Leave();
  manifest_->Leave();
  manifest_timer_.Cancel();
  reply_size_ = 0;
  if (const Result<StreamHandle> handle = streams_.Open(origin_, kManifestService, {this})) {
    static_cast<void>(streams_.Write(*handle, AsBytes("get")));
  } else {
    FinishFetch(tl::unexpected(handle.error()));
  }
}

void ReleaseApplication::HandleIncomingStream(const IncomingStream& stream) {
  const bool is_distributed = swarm::IsManifestDistributed(
      layout_.manifest_size, build_->Publish(stream.peer).reader_count);
  if (is_distributed) {
    manifest_->Publish(stream.peer, build_->GetSwarm());
  }
  unwritten_sizes_[stream.handle] =
      is_distributed ? 100 + (kManifestSizePerChunk * layout_.manifest_piece_sizes.size())
                     : layout_.manifest_size;
  streams_.Accept(stream.handle, {this});
  WriteReply(stream.handle);
}

void ReleaseApplication::HandleStreamEvents(StreamHandle handle, StreamEvents /*events*/) {
  if (unwritten_sizes_.contains(handle)) {
    WriteReply(handle);
  } else {
    ReadReply(handle);
  }
}

void ReleaseApplication::WriteReply(StreamHandle handle) {
  static const Bytes kBlock(size_t{64} << 10);
  size_t& unwritten_size = unwritten_sizes_.at(handle);
  while (unwritten_size > 0) {
    const ByteView data = ByteView(kBlock).first(std::min(unwritten_size, kBlock.size()));
    const size_t size = streams_.Write(handle, data).value_or(unwritten_size);
    unwritten_size -= size;
    if (size < data.size()) {
      return;
    }
  }
  streams_.Close(handle);
  unwritten_sizes_.erase(handle);
}

void ReleaseApplication::ReadReply(StreamHandle handle) {
  Result<ReadableData> data = streams_.Peek(handle);
  for (; data && !data->bytes.empty(); data = streams_.Peek(handle)) {
    reply_size_ += data->bytes.size();
    streams_.Consume(handle, data->bytes.size());
  }
  if (!data) {
    streams_.Reset(handle);
    FinishFetch(tl::unexpected(data.error()));
  } else if (data->is_end) {
    streams_.Close(handle);
    (reply_size_ == layout_.manifest_size ? build_ : manifest_)->StartDownload();
  }
}

void ReleaseApplication::FinishFetch(const Result<>& result) {
  if (result) {
    results_.fetches[index_] = {Outcome::kSuccess, simulator_.GetNow()};
  } else {
    retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    retry_timer_.ArmAfter(Scale(retry_delay_, 1 - (runtime_.GetRandom().DrawFraction() / 2)));
  }
}

}  // namespace vantage::testbed
