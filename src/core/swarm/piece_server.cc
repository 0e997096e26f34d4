#include "swarm/piece_server.h"

#include <algorithm>
#include <deque>

#include "base/rate_meter.h"

namespace vantage::swarm {
namespace {

// For each swarm. Further grants end by their age.
constexpr size_t kMaxDenialCount = 65'536;
constexpr size_t kMaxEndedOfferCount = 8;
constexpr size_t kMaxReaderCount = 256;
constexpr size_t kMaxMemberStreamCount = 8;
constexpr size_t kMaxInputFrameSize = kMaxSelectionSize + 256;
constexpr Duration kSubscriptionTimeout = 10s;
// Per offer, so that a stalled disk blocks no other.
constexpr size_t kMaxRunningReadCount = 4;
// A reader's pieces are read this far ahead of its stream, by its rate and at most.
constexpr Duration kReadAheadTime = 20ms;
constexpr size_t kMinReadAheadSize = size_t{16} << 10;
constexpr size_t kMaxReadAheadSize = size_t{4} << 20;
// Only a reader that sends requests and does not read reaches it.
constexpr size_t kMaxQueuedSize = kMaxReadAheadSize + (kMaxRunningReadCount * kMaxPayloadSize);
// Announcements of pieces wait this long for each other and for a piece that they can precede.
constexpr Duration kHaveDelay = 40ms;
constexpr Duration kLimitedWriteInterval = 10ms;
// The origin's disk has stalled if none of an offer's running reads ends for this long.
constexpr Duration kReadStallTimeout = 5s;
constexpr Duration kStallCheckInterval = 1s;

}  // namespace

struct PieceServer::Reader {
  Reader(StreamHost& streams, UploadLimiter& limiter, const IncomingStream& stream, Instant now)
      : limiter(limiter),
        handle(stream.handle),
        certificate(stream.peer_certificate),
        channel(streams, stream.handle, kMaxInputFrameSize),
        start_time(now) {
    limiter.AddReader();
  }
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;
  ~Reader() { limiter.RemoveReader(); }

  UploadLimiter& limiter;
  StreamHandle handle;
  std::shared_ptr<const Certificate> certificate;
  FrameChannel channel;
  Instant start_time;
  std::optional<Subscription> subscription;
  bool is_grant_verified = false;
  bool is_admitted = false;
  // The OfferState::read_time of the stall that it has been told of.
  std::optional<Instant> stall_time;
  std::deque<std::pair<PieceIndex, Bytes>> requests;
  size_t running_read_count = 0;
  size_t last_piece_size = kMaxReadAheadSize;
  std::vector<PieceIndex> unannounced_pieces;
  Instant announcement_time = kDistantFuture;
  RateMeter write_rate{250ms};
};

PieceServer::PieceServer(Runtime& runtime, StreamHost& streams, UploadLimiter& limiter)
    : runtime_(runtime), streams_(streams), limiter_(limiter) {
  CheckInvariant(streams_.Listen(kPieceService, *this).has_value(), "a node has one PieceServer");
}

PieceServer::~PieceServer() { streams_.StopListening(kPieceService); }

void PieceServer::AddOffer(const SwarmId& swarm, Offer offer) {
  RemoveOffer(swarm);
  offers_.emplace(swarm, OfferState{std::move(offer), next_generation_++});
}

void PieceServer::RemoveOffer(const SwarmId& swarm) {
  const auto offer = offers_.find(swarm);
  if (offer == offers_.end()) {
    return;
  }
  if (OfferState& state = offer->second; !state.denial_times.empty()) {
    if (ended_offers_.size() == kMaxEndedOfferCount) {
      ended_offers_.pop_front();
    }
    ended_offers_.push_back(
        {swarm, state.version_swarm, state.origin_key, std::move(state.denial_times)});
  }
  offers_.erase(offer);
  std::erase_if(readers_, [&](const auto& entry) {
    return entry.second->subscription && entry.second->subscription->swarm == swarm;
  });
}

const PieceServer::Offer* PieceServer::FindOffer(const SwarmId& swarm) const {
  const auto offer = offers_.find(swarm);
  return offer != offers_.end() ? &offer->second : nullptr;
}

void PieceServer::AddPiece(const SwarmId& swarm, PieceIndex index) {
  const auto offer = offers_.find(swarm);
  if (offer == offers_.end() || !offer->second.pieces.Insert(index)) {
    return;
  }
  // All readers wait for the first piece.
  const Duration delay = offer->second.pieces.GetSize() == 1 ? Duration() : kHaveDelay;
  for (const auto& [handle, reader] : readers_) {
    if (reader->is_admitted && reader->subscription->swarm == swarm) {
      reader->unannounced_pieces.push_back(index);
      reader->announcement_time = std::min(reader->announcement_time, runtime_.GetNow() + delay);
      timer_.ArmLazilyNoLaterThan(reader->announcement_time);
    }
  }
}

void PieceServer::SetOriginState(const SwarmId& swarm, const TrackerReply& reply) {
  if (const auto offer = offers_.find(swarm); offer != offers_.end()) {
    offer->second.origin_key = reply.origin_key;
    offer->second.origin_time = reply.origin_time;
    if (reply.version_swarm) {
      offer->second.version_swarm = reply.version_swarm;
    }
    MergeDenials(swarm, offer->second);
    RecheckReaders();
  }
}

void PieceServer::AddDenial(const Denial& denial) {
  const auto offer = offers_.find(denial.swarm);
  if (offer == offers_.end()) {
    return;
  }
  std::erase_if(offer->second.denial_times,
                [&](const auto& entry) { return offer->second.HasExpired(entry.second); });
  for (const NodeId reader : denial.readers) {
    offer->second.AddDenial(reader, denial.origin_time);
  }
  MergeDenials(denial.swarm, offer->second);
  RecheckReaders();
}

bool PieceServer::OfferState::HasExpired(WallTime issue_time) const {
  return origin_time - issue_time > std::chrono::floor<std::chrono::seconds>(kMaxGrantAge);
}

void PieceServer::OfferState::AddDenial(NodeId reader, WallTime time) {
  if (denial_times.size() < kMaxDenialCount && !HasExpired(time)) {
    WallTime& latest_time = denial_times.try_emplace(reader, time).first->second;
    latest_time = std::max(latest_time, time);
  }
}

void PieceServer::MergeDenials(const SwarmId& swarm, OfferState& offer) {
  for (const EndedOffer& ended : ended_offers_) {
    if (ended.origin_key == offer.origin_key &&
        (ended.swarm == swarm || ended.version_swarm == swarm ||
         offer.version_swarm == ended.swarm)) {
      for (const auto& [reader, time] : ended.denial_times) {
        offer.AddDenial(reader, time);
      }
    }
  }
  for (auto& [other_swarm, other] : offers_) {
    if (other.origin_key == offer.origin_key &&
        (other.version_swarm == swarm || offer.version_swarm == other_swarm) && &other != &offer) {
      for (const auto& [reader, time] : other.denial_times) {
        offer.AddDenial(reader, time);
      }
      for (const auto& [reader, time] : offer.denial_times) {
        other.AddDenial(reader, time);
      }
    }
  }
}

void PieceServer::RecheckReaders() {
  std::erase_if(readers_, [this](const auto& entry) { return !Advance(*entry.second); });
}

size_t PieceServer::CountReaders(const SwarmId& swarm) const {
  return std::ranges::count_if(readers_, [&](const auto& entry) {
    return entry.second->subscription && entry.second->subscription->swarm == swarm;
  });
}

void PieceServer::HandleIncomingStream(const IncomingStream& stream) {
  const size_t member_stream_count = std::ranges::count_if(readers_, [&](const auto& entry) {
    return entry.second->certificate->name == stream.peer_certificate->name;
  });
  if (readers_.size() >= kMaxReaderCount || member_stream_count >= kMaxMemberStreamCount) {
    streams_.Refuse(stream.handle,
                    {ErrorCode::kOverloaded,
                     fmt::format("piece stream refused: max_reader_count={}, max_per_member={}",
                                 kMaxReaderCount, kMaxMemberStreamCount)});
    return;
  }
  readers_.emplace(stream.handle,
                   std::make_unique<Reader>(streams_, limiter_, stream, runtime_.GetNow()));
  streams_.Accept(stream.handle, {.handler = this, .stream_class = StreamClass::kBulk});
  timer_.ArmNoLaterThan(runtime_.GetNow() + kSubscriptionTimeout);
}

void PieceServer::HandleStreamEvents(StreamHandle handle, StreamEvents /*events*/) {
  Reader& reader = *readers_.at(handle);
  const auto handle_frame = [&](uint8_t type, ByteView payload) {
    return HandleFrame(reader, FrameType{type}, payload);
  };
  if (!reader.channel.ReadFrames(handle_frame) || !Advance(reader)) {
    readers_.erase(handle);
  }
}

Result<> PieceServer::HandleFrame(Reader& reader, FrameType type, ByteView payload) {
  if (type == FrameType::kSubscribe) {
    return Subscription::Decode(payload).and_then([&](const Subscription& next) -> Result<> {
      if (reader.subscription && reader.subscription->swarm != next.swarm) {
        return MakeError(ErrorCode::kInvalidArgument, "a piece stream belongs to one swarm");
      }
      reader.subscription = next;
      reader.is_grant_verified = false;
      // Requests to the origin can follow at once.
      const auto offer = offers_.find(next.swarm);
      return offer != offers_.end() ? Authorize(reader, offer->second).map([](bool) {})
                                    : Result<>();
    });
  }
  if (type != FrameType::kRequest && type != FrameType::kFirstRequest &&
      type != FrameType::kCancel) {
    return {};
  }
  return PieceMessage::Decode(payload).and_then([&](const PieceMessage& message) -> Result<> {
    if (type == FrameType::kCancel) {
      std::erase_if(reader.requests,
                    [&](const auto& entry) { return entry.first == message.index; });
      return {};
    }
    return AddRequest(reader, message, /*is_first_only=*/type == FrameType::kFirstRequest);
  });
}

Result<> PieceServer::AddRequest(Reader& reader, const PieceMessage& request, bool is_first_only) {
  if (!reader.is_admitted || reader.requests.size() >= kMaxRequestCount ||
      reader.channel.GetQueuedSize() > kMaxQueuedSize) {
    return MakeError(ErrorCode::kInvalidArgument, "piece request refused: max_request_count={}",
                     reader.is_admitted ? kMaxRequestCount : 0);
  }
  const Offer& offer = offers_.at(reader.subscription->swarm);
  if (is_first_only && offer.pieces.Contains(request.index)) {
    reader.channel.QueueFrame(FrameType::kDecline, PieceMessage{request.index}.Encode());
    reader.announcement_time = runtime_.GetNow();
    return {};
  }
  reader.requests.emplace_back(request.index, CopyBytes(request.data));
  if (is_first_only && offer.is_reader_allowed) {
    AddPiece(reader.subscription->swarm, request.index);
  }
  return {};
}

Result<bool> PieceServer::Authorize(Reader& reader, OfferState& offer) {
  const auto& [swarm, grant] = *reader.subscription;
  bool is_allowed = false;
  if (offer.is_reader_allowed) {
    is_allowed = offer.is_reader_allowed(*reader.certificate);
  } else if (!offer.origin_key) {
    return false;
  } else {
    reader.is_grant_verified =
        reader.is_grant_verified ||
        grant.IsSignedFor(*offer.origin_key, offer.version_swarm.value_or(swarm),
                          *reader.certificate);
    const auto denial = offer.denial_times.find(reader.certificate->GetId());
    is_allowed = reader.is_grant_verified && limiter_.IsWilling() &&
                 (denial == offer.denial_times.end() || grant.issued_at > denial->second) &&
                 !offer.HasExpired(grant.issued_at);
  }
  if (!is_allowed) {
    return MakeError(ErrorCode::kDenied, "the reader may not use the swarm");
  }
  if (!std::exchange(reader.is_admitted, true)) {
    offer.pieces.VisitIndices(
        [&](PieceIndex index) { reader.unannounced_pieces.push_back(index); });
    reader.announcement_time = runtime_.GetNow();
    if (offer.reader_callback) {
      offer.reader_callback();
    }
  }
  return true;
}

Result<> PieceServer::Advance(Reader& reader) {
  if (reader.subscription) {
    const auto offer = offers_.find(reader.subscription->swarm);
    if (offer == offers_.end() && std::ranges::none_of(offers_, [&](const auto& other) {
          return other.second.version_swarm == reader.subscription->swarm;
        })) {
      return MakeError(ErrorCode::kDenied, "the swarm is unknown");
    }
    const Result<bool> is_authorized =
        offer != offers_.end() ? Authorize(reader, offer->second) : false;
    if (!is_authorized) {
      return tl::unexpected(is_authorized.error());
    }
    if (*is_authorized) {
      WriteOutput(reader, offer->second);
      StartReads(reader, offer->second);
      return {};
    }
  }
  if (runtime_.GetNow() >= reader.start_time + kSubscriptionTimeout) {
    return MakeError(ErrorCode::kTimeout, "the reader was not admitted in time");
  }
  timer_.ArmNoLaterThan(reader.start_time + kSubscriptionTimeout);
  return {};
}

void PieceServer::AdvanceReaders() {
  auto entry = readers_.upper_bound(last_served_handle_);
  for (size_t count = readers_.size(); count > 0; --count) {
    entry = entry == readers_.end() ? readers_.begin() : entry;
    entry = Advance(*entry->second) ? std::next(entry) : readers_.erase(entry);
  }
}

void PieceServer::StartReads(Reader& reader, OfferState& offer) {
  const size_t read_ahead_size = std::clamp(
      static_cast<size_t>(reader.write_rate.GetRate(runtime_.GetNow()).GetBytesIn(kReadAheadTime)),
      kMinReadAheadSize, kMaxReadAheadSize);
  while (!reader.requests.empty() && offer.running_read_count < kMaxRunningReadCount &&
         reader.channel.GetQueuedSize() + (reader.running_read_count * reader.last_piece_size) <
             read_ahead_size) {
    auto [index, selection] = std::move(reader.requests.front());
    reader.requests.pop_front();
    ++reader.running_read_count;
    if (offer.running_read_count++ == 0) {
      offer.read_time = runtime_.GetNow();
    }
    if (offer.is_reader_allowed) {
      stall_timer_.ArmLazilyNoLaterThan(runtime_.GetNow() + kStallCheckInterval);
    }
    last_served_handle_ = reader.handle;
    auto finish_read = [self = std::weak_ptr(self_), swarm = reader.subscription->swarm,
                        generation = offer.generation, handle = reader.handle,
                        index = index](std::optional<Bytes> payload) {
      if (const auto server = self.lock()) {
        (*server)->FinishRead(swarm, generation, handle, index, std::move(payload));
      }
    };
    offer.store->ReadPiece(index, std::move(selection), std::move(finish_read));
  }
}

void PieceServer::FinishRead(const SwarmId& swarm, uint64_t generation, StreamHandle handle,
                             PieceIndex index, std::optional<Bytes> result) {
  const auto offer = offers_.find(swarm);
  if (offer == offers_.end() || offer->second.generation != generation) {
    return;
  }
  offer->second.read_time = runtime_.GetNow();
  const bool was_exhausted = offer->second.running_read_count-- == kMaxRunningReadCount;
  if (result && result->empty()) {
    offer->second.pieces.Erase(index);
  }
  Bytes payload = std::move(result).value_or(Bytes());
  if (const auto entry = readers_.find(handle); entry != readers_.end()) {
    Reader& reader = *entry->second;
    --reader.running_read_count;
    reader.last_piece_size = payload.size();
    served_size_ += payload.size();
    const FrameType type = payload.empty() ? FrameType::kReject : FrameType::kPiece;
    reader.channel.QueueFrame(type, PieceMessage{index}.Encode(), std::move(payload));
    if (!was_exhausted && !Advance(reader)) {
      readers_.erase(entry);
    }
  }
  if (was_exhausted) {
    AdvanceReaders();
  }
}

// A reader cannot tell a stalled disk from an uplink that many others share.
void PieceServer::ReportStalls() {
  const Instant now = runtime_.GetNow();
  for (const auto& [swarm, offer] : offers_) {
    if (!offer.is_reader_allowed || offer.running_read_count == 0) {
      continue;
    }
    stall_timer_.ArmLazilyNoLaterThan(now + kStallCheckInterval);
    if (now - offer.read_time < kReadStallTimeout) {
      continue;
    }
    for (const auto& [handle, reader] : readers_) {
      if (reader->is_admitted && reader->subscription->swarm == swarm &&
          std::exchange(reader->stall_time, offer.read_time) != offer.read_time) {
        reader->channel.QueueFrame(FrameType::kStall, {});
        WriteOutput(*reader, offer);
      }
    }
  }
}

void PieceServer::WriteOutput(Reader& reader, const OfferState& offer) {
  const Instant now = runtime_.GetNow();
  if (now >= reader.announcement_time) {
    std::vector<PieceIndex> indices = std::exchange(reader.unannounced_pieces, {});
    std::ranges::sort(indices);
    indices.erase(std::ranges::unique(indices).begin(), indices.end());
    reader.channel.QueueFrame(FrameType::kHave, EncodeIndices(indices));
    reader.announcement_time = kDistantFuture;
  }
  timer_.ArmLazilyNoLaterThan(reader.announcement_time);
  if (reader.channel.GetQueuedSize() == 0) {
    return;
  }
  const size_t allowance = offer.is_reader_allowed ? SIZE_MAX : limiter_.GetAllowance();
  // Under a limit, the readers take turns to write at least a packet.
  const size_t size = allowance >= 1024 ? reader.channel.Flush(allowance) : 0;
  reader.write_rate.Add(now, static_cast<double>(size));
  if (!offer.is_reader_allowed) {
    limiter_.Charge(size);
  }
  if (allowance != SIZE_MAX) {
    last_served_handle_ = size > 0 ? reader.handle : last_served_handle_;
    timer_.ArmNoLaterThan(now + kLimitedWriteInterval);
  }
}

}  // namespace vantage::swarm
