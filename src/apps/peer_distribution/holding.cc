#include "peer_distribution/holding.h"

#include "client/local_protocol.h"
#include "file_system/posix_file_system.h"
#include "io/local_socket.h"
#include "io/socket_io.h"
#include "transfer/result_macros.h"

namespace vantage {
namespace {

using transfer::PeerFrame;

constexpr size_t kReadSize = size_t{32} << 10;
// A read ends after each descriptor.
constexpr int kMaxReadCountPerTurn = 16;
// An open descriptor keeps a removable disk from being unmounted.
constexpr Duration kRemovableIdleTimeout = 30s;

}  // namespace

Holding::Holding(const Context& context, Descriptor socket) : context_(context) {
  socket_.emplace(context.loop, std::move(socket),
                  std::bind_front(&Holding::HandleReadiness, this));
  socket_->Wait(Readiness::kReadable);
}

Holding::Holding(const Context& context, RestoredHolding restored)
    : context_(context),
      membership_{restored.swarm, restored.origin},
      files_(std::move(restored.files)),
      record_(std::make_shared<HoldingFile>(std::move(restored.record_path))),
      idle_timeout_(kIdleTimeout),
      use_time_(context.loop.GetRuntime().GetNow()),
      participant_(std::in_place, context.host, restored.swarm, restored.origin, nullptr) {
  StartServing(std::move(restored.layout));
  for (const swarm::PieceIndex index : restored.pieces) {
    participant_->AddPiece(index);
  }
  participant_->FinishReading();
}

// The last reference to the files is in the store, which closes them in the background.
Holding::~Holding() {
  participant_.reset();
  files_.reset();
  if (record_) {
    RunDetached([record = std::move(record_)] {});
  }
}

void Holding::KeepRecord() {
  if (record_) {
    record_->Keep();
  }
}

size_t Holding::CountDescriptors() const {
  return HasCommand() ? membership_.max_file_count : files_->GetFileCount();
}

bool Holding::RunMaintenance() {
  if (!store_) {
    return HasCommand();
  }
  const Instant now = context_.loop.GetRuntime().GetNow();
  if (std::exchange(read_count_, store_->GetReadCount()) != store_->GetReadCount()) {
    use_time_ = now;
  }
  if (sweep_.expired() && !is_manifest_) {
    const auto files = std::make_shared<std::shared_ptr<PassedFiles>>(files_);
    sweep_ = files;
    RunDetached([files] { (*files)->CloseDeletedFiles(); });
  }
  return HasCommand() || (participant_ && !participant_->IsDenied() && files_->GetFileCount() > 0 &&
                          now - use_time_ < idle_timeout_);
}

void Holding::HandleReadiness(Readiness readiness) {
  if (readiness == Readiness::kWritable) {
    FlushOutput();
  } else if (ReadInput()) {
    socket_->Wait(Readiness::kReadable);
  } else {
    CloseSocket();
  }
}

Result<> Holding::ReadInput() {
  std::array<uint8_t, kReadSize> buffer;
  for (int read_count = 0; read_count < kMaxReadCountPerTurn; ++read_count) {
    const ssize_t size = ReceiveWithDescriptor(socket_->Get(), buffer, passed_descriptor_);
    if (size < 0 && errno == EAGAIN) {
      break;
    }
    if (size <= 0) {
      return MakeError(ErrorCode::kReset, "the command has ended");
    }
    RETURN_IF_ERROR(parser_.Parse(
        ByteView(buffer).first(size),
        [this](uint8_t type, ByteView payload) { return HandleFrame(PeerFrame{type}, payload); }));
  }
  return {};
}

Result<> Holding::HandleFrame(PeerFrame type, ByteView payload) {
  if (type == PeerFrame::kJoin && !participant_) {
    return transfer::JoinRequest::Decode(payload).and_then(std::bind_front(&Holding::Join, this));
  }
  if (type == PeerFrame::kChunks && layout_) {
    return transfer::DecodeChunks(payload, *layout_);
  }
  if (type == PeerFrame::kServe && layout_) {
    StartServing(*std::exchange(layout_, std::nullopt));
    return {};
  }
  return store_ ? HandleServingFrame(type, payload)
                : transfer::MakeProtocolError("unexpected frame before the layout");
}

Result<> Holding::Join(const transfer::JoinRequest& request) {
  ASSIGN_OR_RETURN(membership_, context_.admit(request));
  total_size_ = request.total_size;
  layout_.emplace(total_size_);
  is_manifest_ = request.is_manifest;
  participant_.emplace(
      context_.host, membership_.swarm, membership_.origin,
      [this](swarm::MemberCounts counts) {
        if (is_join_confirmed_ && output_.IsEmpty()) {
          SendFrame(PeerFrame::kCounts,
                    transfer::EncodeNumbers({counts.reader_count, counts.holder_count}));
        }
      },
      membership_.share);
  // The download may need the space of a build that its user has just deleted.
  RunDetached([other_files = std::exchange(membership_.other_files, {}), mailbox = context_.mailbox,
               self = std::weak_ptr(self_)] {
    std::ranges::for_each(other_files, &PassedFiles::CloseDeletedFiles);
    mailbox->Post([self] {
      if (const auto holding = self.lock()) {
        (*holding)->ConfirmJoin();
      }
    });
  });
  return {};
}

void Holding::ConfirmJoin() {
  is_join_confirmed_ = true;
  if (HasCommand()) {
    SendFrame(PeerFrame::kJoined, transfer::EncodeNumbers({membership_.max_file_count}));
  }
}

Result<> Holding::HandleServingFrame(PeerFrame type, ByteView payload) {
  const size_t piece_count = store_->GetLayout().GetPieceCount();
  ByteReader reader(payload);
  const uint64_t number = reader.ReadVarint();
  switch (type) {
    case PeerFrame::kFile:
      AddFile(static_cast<uint32_t>(number));
      return {};
    case PeerFrame::kHave:
      return swarm::DecodeIndices(payload).map([this](const auto& indices) {
        std::ranges::for_each(indices, [this](auto index) { participant_->AddPiece(index); });
      });
    case PeerFrame::kNeeds:
      needs_.resize(piece_count);
      return transfer::DecodeNeeds(payload, needs_);
    case PeerFrame::kDownload:
      needs_.resize(piece_count);
      participant_->StartDownload(
          std::exchange(needs_, {}),
          number == 0 ? std::nullopt
                      : std::optional(Bandwidth::FromBytesPerSecond(static_cast<double>(number))),
          *this);
      return {};
    case PeerFrame::kVerdict:
      participant_->FinishPiece(static_cast<swarm::PieceIndex>(number), reader.ReadVarint() != 0);
      return {};
    case PeerFrame::kFinish:
      idle_timeout_ = number != 0 ? kIdleTimeout : kRemovableIdleTimeout;
      use_time_ = context_.loop.GetRuntime().GetNow();
      if (number != 0 && files_->GetFileCount() > 0) {
        WriteRecord();
      }
      return MakeError(ErrorCode::kReset, "the command has committed");
    default:
      return transfer::MakeProtocolError("unexpected frame after the layout");
  }
}

void Holding::StartServing(transfer::PieceLayout layout) {
  store_ = std::make_shared<FilePieceStore>(context_.mailbox, std::move(layout),
                                            std::bind_front(&PassedFiles::FindFile, files_));
  participant_->StartServing(store_, store_->GetLayout().GetPieceCount());
}

// The name is new, because the record of the swarm's previous holding may still await its deletion.
void Holding::WriteRecord() {
  record_ = std::make_shared<HoldingFile>(
      context_.record_directory / fmt::format("{:016x}", context_.loop.GetRuntime().GetRandom()()));
  RunDetached([file = record_, store = store_, files = files_,
               record = HoldingRecord{membership_.swarm, membership_.origin, total_size_}] {
    file->Write(record, store->GetLayout(), *files);
  });
}

void Holding::AddFile(uint32_t index) {
  if (!passed_descriptor_.IsOpen() || files_->GetFileCount() >= membership_.max_file_count) {
    return;
  }
  if (transfer::FilePointer replaced =
          files_->AddFile(index, transfer::AdoptFile(std::move(passed_descriptor_), {}))) {
    RunDetached([replaced = std::move(replaced)] {});
  }
}

void Holding::CloseSocket() {
  if (idle_timeout_ > Duration()) {
    participant_->FinishReading();
  } else {
    participant_.reset();
  }
  socket_.reset();
  output_ = ByteQueue();
  passed_descriptor_ = {};
  context_.change_callback();
}

void Holding::SendFrame(PeerFrame type, ByteView prefix, ByteView content) {
  const Bytes header =
      swarm::FrameParser::EncodeHeader(static_cast<uint8_t>(type), prefix.size() + content.size());
  const std::array<ByteView, 3> parts = {header, prefix, content};
  // A piece is copied only if the socket is full. FlushOutput() handles a failure.
  size_t sent_size =
      output_.IsEmpty() ? std::max<ssize_t>(0, SendGathered(socket_->Get(), parts)) : 0;
  for (const ByteView part : parts) {
    const size_t skipped_size = std::min(sent_size, part.size());
    output_.Append(part.subspan(skipped_size));
    sent_size -= skipped_size;
  }
  FlushOutput();
}

void Holding::FlushOutput() {
  SendQueuedBytes(socket_->Get(), output_);
  if (!output_.IsEmpty()) {
    socket_->Wait(Readiness::kWritable);
  }
}

void Holding::HandlePiece(swarm::PieceIndex index, ByteView payload, bool is_from_origin) {
  SendFrame(is_from_origin ? PeerFrame::kOriginPiece : PeerFrame::kPeerPiece,
            swarm::PieceMessage{index}.Encode(), payload);
}

void Holding::HandleOriginStall() { SendFrame(PeerFrame::kOriginStall, {}); }

void Holding::HandleFailure(const Error& error) {
  Bytes payload;
  ByteWriter writer(payload);
  local_protocol::WriteError(error, writer);
  SendFrame(PeerFrame::kFailure, payload);
}

}  // namespace vantage
