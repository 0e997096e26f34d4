#include "simulator/release_application.h"

#include <algorithm>
#include <cmath>

#include "network/release_metrics.h"
#include "wire/byte_io.h"

namespace vantage::testbed {
namespace {

// As in src/apps/transfer.
constexpr size_t kMinChunkSize = size_t{32} << 10;
constexpr size_t kManifestSizePerChunk = 36;
constexpr size_t kManifestSizePerFile = 80;
// Of a read or a write with its hashing and its passage between threads.
constexpr Duration kDiskDelay = 1ms;
constexpr Duration kRetryDelay = 1s;

Bytes MakePiece(const ReleaseLayout& layout, swarm::PieceIndex index) {
  Bytes piece(layout.piece_sizes[index], static_cast<uint8_t>(index));
  if (piece.size() >= sizeof(index)) {
    ByteWriter(MutableByteView(piece)).WriteU32(index);
  }
  return piece;
}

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
}

bool HasReleaseEnded(const Scenario& scenario, const RawResults& results, Duration now) {
  constexpr Duration kRequestTime = 3s;
  return !results.fetches.empty() &&
         now >= FindReleaseEnd(Topology(scenario, results.event_nodes), results) + kRequestTime;
}

class ReleaseApplication::Store final : public swarm::PieceStore {
 public:
  Store(Runtime& runtime, const ReleaseLayout& layout)
      : layout_(layout), timer_(runtime, [this] { FinishReads(); }), runtime_(runtime) {}

  void ReadPiece(swarm::PieceIndex index, Bytes /*selection*/, Callback callback) override {
    reads_.emplace_back(index, std::move(callback));
    timer_.ArmNoLaterThan(runtime_.GetNow() + kDiskDelay);
  }
  void Corrupt() { is_corrupt_ = true; }

 private:
  void FinishReads() {
    for (const auto& [index, callback] : std::exchange(reads_, {})) {
      Bytes piece = index < layout_.piece_sizes.size() ? MakePiece(layout_, index) : Bytes();
      if (is_corrupt_ && !piece.empty()) {
        ++piece.back();
      }
      callback(std::move(piece));
    }
  }

  const ReleaseLayout& layout_;
  Timer timer_;
  Runtime& runtime_;
  std::vector<std::pair<swarm::PieceIndex, Callback>> reads_;
  bool is_corrupt_ = false;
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
      swarm_(swarm::ComputeSwarmId(origin_, "builds", {})),
      host_(process.runtime, process.node, SigningKey(Secret{1})),
      store_(std::make_shared<Store>(process.runtime, layout)),
      pieces_(layout.piece_sizes.size()),
      piece_timer_(process.runtime, [this] { FinishPieces(); }),
      retry_timer_(process.runtime, [this] { StartFetch(); }) {
  CheckInvariant(streams_.Listen(kManifestService, *this).has_value(), "the service is unused");
}

void ReleaseApplication::CorruptServedPieces() { store_->Corrupt(); }

void ReleaseApplication::StartFetch() {
  participant_.reset();
  unfinished_pieces_.clear();
  if (const Result<StreamHandle> handle = streams_.Open(origin_, kManifestService, {this})) {
    static_cast<void>(streams_.Write(*handle, AsBytes("get")));
  } else {
    retry_timer_.ArmAfter(kRetryDelay);
  }
}

void ReleaseApplication::HandleIncomingStream(const IncomingStream& stream) {
  host_.Publish(swarm_, stream.peer, [](const Certificate&) { return true; });
  if (!host_.HasContent(swarm_)) {
    host_.AddContent(swarm_, store_, layout_.piece_sizes.size());
  }
  unwritten_sizes_[stream.handle] = layout_.manifest_size;
  streams_.Accept(stream.handle, {this});
  WriteManifest(stream.handle);
}

void ReleaseApplication::HandleStreamEvents(StreamHandle handle, StreamEvents /*events*/) {
  if (unwritten_sizes_.contains(handle)) {
    WriteManifest(handle);
  } else {
    ReadManifest(handle);
  }
}

void ReleaseApplication::WriteManifest(StreamHandle handle) {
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

void ReleaseApplication::ReadManifest(StreamHandle handle) {
  Result<ReadableData> data = streams_.Peek(handle);
  for (; data && !data->bytes.empty(); data = streams_.Peek(handle)) {
    streams_.Consume(handle, data->bytes.size());
  }
  if (!data) {
    streams_.Reset(handle);
    HandleFailure(data.error());
  } else if (data->is_end) {
    streams_.Close(handle);
    participant_.emplace(host_, swarm_, origin_, nullptr);
    participant_->StartServing(store_, pieces_.GetPieceCount());
    std::vector<swarm::PieceNeed> needs;
    needs.reserve(layout_.piece_sizes.size());
    for (const uint32_t size : layout_.piece_sizes) {
      needs.push_back({pieces_.Contains(needs.size()) ? 0 : size});
    }
    pieces_.VisitIndices([this](swarm::PieceIndex index) { participant_->AddPiece(index); });
    participant_->StartDownload(std::move(needs), std::nullopt, *this);
  }
}

void ReleaseApplication::HandlePiece(swarm::PieceIndex index, ByteView payload,
                                     bool /*is_from_origin*/) {
  unfinished_pieces_.emplace_back(index, std::ranges::equal(payload, MakePiece(layout_, index)));
  if (!piece_timer_.IsArmed()) {
    piece_timer_.ArmAfter(kDiskDelay);
  }
}

void ReleaseApplication::HandleFailure(const Error& error) {
  if (error.code == ErrorCode::kDenied) {
    results_.fetches[index_] = {Outcome::kFailed, simulator_.GetNow()};
  } else {
    retry_timer_.ArmAfter(kRetryDelay);
  }
}

void ReleaseApplication::FinishPieces() {
  for (const auto& [index, is_valid] : std::exchange(unfinished_pieces_, {})) {
    if (participant_->FinishPiece(index, is_valid) && is_valid) {
      pieces_.Insert(index);
      participant_->AddPiece(index);
    }
  }
  if (pieces_.GetSize() == pieces_.GetPieceCount()) {
    results_.fetches[index_] = {Outcome::kSuccess, simulator_.GetNow()};
    participant_->FinishReading();
  }
}

}  // namespace vantage::testbed
