#include "swarm/download.h"

#include <algorithm>
#include <cmath>

#include "routing/router.h"

namespace vantage::swarm {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr double kSourceCount = 6;
constexpr double kMinSourceCount = 3;
constexpr double kMaxSourceCount = 12;
constexpr size_t kMaxOpenSourceCount = 32;
constexpr size_t kMaxKeptCandidateCount = 64;
constexpr size_t kMaxAvoidedCount = 1024;
constexpr Duration kMinAnnouncementDelay = 150ms;
constexpr Duration kMaxSilence = 10s;
constexpr Duration kFailedSourceDelay = 10s;
constexpr Duration kFailedOriginDelay = 1s;
constexpr Duration kMinReplacementInterval = 2s;
constexpr Duration kMaxReplacementInterval = 30s;
// How much faster a candidate must seem than the slowest source, and a second request than the
// first.
constexpr double kReplacementGain = 2;
constexpr double kEndgameGain = 1.5;
// A source's route has become direct by then, if the NATs allow it.
constexpr Duration kRouteSettlingTime = 2s;
// Relayed sources share the relays' uplinks, so further ones only divide the same rate among more
// circuits. A reader adds one for each multiple of this rate, and drops them at half of it.
constexpr Bandwidth kRelayedSourceRate = Bandwidth::FromMbps(1);
constexpr std::chrono::seconds kGrantRenewalInterval = 1min;
// Without a new piece: while the origin cannot help, and otherwise.
constexpr Duration kPeerOnlyTimeout = 10s;
constexpr Duration kStallTimeout = 2min;
// The same, until the observer learns that the origin has stalled.
constexpr Duration kStalledOriginTimeout = 5s;
constexpr uint64_t kMaxUnverifiedSize = uint64_t{32} << 20;

}  // namespace

Download::Download(Runtime& runtime, Node& node, Options options, DownloadObserver& observer)
    : runtime_(runtime),
      node_(node),
      options_(std::move(options)),
      observer_(observer),
      picker_(options_.needs.size(), runtime.GetRandom()),
      needed_(options_.needs.size()),
      origin_lacks_(options_.needs.size()) {
  for (PieceIndex index = 0; index < options_.needs.size(); ++index) {
    if (options_.needs[index].size > 0) {
      needed_.Insert(index);
      missing_size_ += options_.needs[index].size;
    }
  }
  total_piece_count_ = needed_.GetSize();
  picker_.GetUnassigned() = needed_;
  timer_.ArmAfter(kCheckInterval);
}

void Download::FillAnnouncement(Announcement& announcement) {
  is_serving_ = announcement.is_serving;
  announcement.missing_size = missing_size_;
  announcement.vacancy_count = static_cast<uint8_t>(
      GetTargetSourceCount() - std::min(GetTargetSourceCount(), CountPeerSources()));
  for (const auto& [handle, source] : sources_) {
    announcement.known_sources.push_back(source->id);
  }
  std::erase_if(avoided_, [this](const auto& entry) { return !IsAvoided(entry.first); });
  for (auto entry = avoided_.begin();
       entry != avoided_.end() && announcement.known_sources.size() < 64; ++entry) {
    announcement.known_sources.push_back(entry->first);
  }
  announcement.failed_sources = std::exchange(failed_sources_, {});
}

void Download::HandleTrackerReply(const std::optional<TrackerReply>& reply) {
  if (reply && reply->status == TrackerReply::Status::kDenied) {
    Fail({ErrorCode::kDenied, "the origin no longer allows this download from peers"});
  }
  origin_state_ = reply ? reply->origin_state : TrackerReply::OriginState::kNoContent;
  if (!reply || !reply->grant || has_failed_) {
    return;
  }
  grant_ = reply->grant;
  tracker_interval_ = reply->interval;
  if (std::chrono::abs(grant_->issued_at - sent_grant_time_) >= kGrantRenewalInterval) {
    sent_grant_time_ = grant_->issued_at;
    for (const auto& [handle, source] : sources_) {
      source->channel.QueueFrame(FrameType::kSubscribe,
                                 Subscription{options_.swarm, *grant_}.Encode());
    }
  }
  lag_ratio_ =
      reply->median_missing_size == 0
          ? 1
          : static_cast<double>(missing_size_) / static_cast<double>(reply->median_missing_size);
  // Older candidates remain for the time after the origin's failure, at an unknown rate.
  std::vector<Candidate> candidates = reply->candidates;
  for (const Candidate& candidate : candidates_) {
    if (candidates.size() < kMaxKeptCandidateCount &&
        std::ranges::count(candidates, candidate.id, &Candidate::id) == 0) {
      candidates.push_back({.id = candidate.id, .needs_relay = candidate.needs_relay});
    }
  }
  candidates_ = std::move(candidates);
  OpenSources();
}

bool Download::FinishPiece(PieceIndex index, bool is_valid) {
  const auto entry = unverified_.extract(index);
  if (!entry) {
    return false;
  }
  const size_t size = options_.needs[index].size;
  unverified_size_ -= size;
  if (is_valid) {
    missing_size_ -= size;
    progress_time_ = runtime_.GetNow();
  } else if (entry.mapped() == options_.origin) {
    origin_lacks_.Insert(index);
  } else {
    const auto source = std::ranges::find(sources_, entry.mapped(),
                                          [](const auto& other) { return other.second->id; });
    if (source != sources_.end()) {
      CloseSource(source->first);
    }
    avoided_[entry.mapped()] = kDistantFuture;
  }
  if (!is_valid) {
    needed_.Insert(index);
    ReleasePiece(index);
  }
  if (!is_valid || unverified_size_ + size >= kMaxUnverifiedSize) {
    SendAllRequests();
  }
  return true;
}

std::vector<Candidate> Download::ListPeerSources() const {
  std::vector<Candidate> candidates;
  for (const auto& [handle, source] : sources_) {
    if (source->IsCounted() && !source->is_retiring) {
      candidates.push_back({.id = source->id, .needs_relay = source->is_relayed});
    }
  }
  return candidates;
}

bool Download::NeedsCandidates() const {
  return candidates_.empty() &&
         (CountPeerSources() < GetTargetSourceCount() ||
          std::ranges::any_of(sources_, [this](const auto& entry) {
            return entry.second->GetRequests().empty() &&
                   runtime_.GetNow() - entry.second->useful_time > kMinReplacementInterval;
          }));
}

// Readers that start together find each other only in their second announcements.
Duration Download::GetMaxAnnouncementDelay() const {
  return CountPeerSources() < GetTargetSourceCount() ||
                 origin_state_ == TrackerReply::OriginState::kNoContent
             ? std::max<Duration>(runtime_.GetNow() - start_time_, kMinAnnouncementDelay)
             : Duration::max();
}

void Download::HandleStreamEvents(StreamHandle handle, StreamEvents /*events*/) {
  SourceLink& source = *sources_.at(handle);
  const Result<size_t> size = source.channel.ReadFrames([&](uint8_t type, ByteView payload) {
    return HandleFrame(source, FrameType{type}, payload);
  });
  if (size) {
    source.RecordInput(*size, runtime_.GetNow());
    SendRequests(source);
    return;
  }
  ReportFailure(source);
  CloseSource(handle);
  OpenSources();
  SendAllRequests();
}

Result<> Download::HandleFrame(SourceLink& source, FrameType type, ByteView payload) {
  if (type == FrameType::kHave) {
    source.RecordAnswer(runtime_.GetNow());
    return DecodeIndices(payload).map([&](const std::vector<PieceIndex>& indices) {
      for (const PieceIndex index : indices) {
        if (source.pieces.Insert(index) && source.IsCounted()) {
          picker_.AddSource(index);
        }
      }
    });
  }
  if (source.is_origin && (type == FrameType::kStall || type == FrameType::kPiece)) {
    is_origin_stalled_ = type == FrameType::kStall;
  }
  if (type != FrameType::kPiece && type != FrameType::kReject && type != FrameType::kDecline) {
    return {};
  }
  return PieceMessage::Decode(payload).map([&](const PieceMessage& piece) {
    source.RemoveRequest(piece.index, runtime_.GetNow());
    if (type == FrameType::kPiece) {
      HandlePiece(source, piece);
      return;
    }
    if (source.is_origin) {
      (type == FrameType::kDecline ? source.pieces : origin_lacks_).Insert(piece.index);
    } else if (source.pieces.Erase(piece.index) && source.IsCounted()) {
      picker_.RemoveSource(piece.index);
    }
    ReleasePiece(piece.index);
  });
}

void Download::HandlePiece(SourceLink& source, const PieceMessage& piece) {
  const Instant now = runtime_.GetNow();
  // The limit has room for the requests that were outstanding when it stopped new ones.
  if (unverified_size_ >= 8 * kMaxUnverifiedSize || !needed_.Erase(piece.index)) {
    ReleasePiece(piece.index);
    return;
  }
  picker_.GetUnassigned().Erase(piece.index);
  for (const auto& [handle, other] : sources_) {
    if (other->RemoveRequest(piece.index, now)) {
      other->channel.QueueFrame(FrameType::kCancel, PieceMessage{piece.index}.Encode());
      other->channel.Flush();
    }
  }
  unverified_.emplace(piece.index, source.id);
  unverified_size_ += options_.needs[piece.index].size;
  observer_.HandlePiece(piece.index, piece.data, source.is_origin);
}

void Download::HandleTimer() {
  // A suspend of this machine is no fault of the sources.
  const Instant now = runtime_.GetNow();
  if (now - std::exchange(check_time_, now) > kPeerOnlyTimeout / 2) {
    progress_time_ = now;
  }
  timer_.ArmLazilyAt(now + runtime_.GetRandom().DrawInterval(kCheckInterval, 0.2));
  CheckRoutes();
  CheckSources();
  ReplaceSlowestSource();
  OpenSources();
  SendAllRequests();
  CheckProgress();
}

void Download::CheckProgress() {
  const Instant now = runtime_.GetNow();
  if (!unverified_.empty() || budget_.GetTokens() < 0) {
    progress_time_ = now;
  }
  if (now - progress_time_ >= kStalledOriginTimeout && std::exchange(is_origin_stalled_, false)) {
    observer_.HandleOriginStall();
  }
  // A failure sends the reader back to the origin, which a whole crowd would overload.
  if (now - progress_time_ < std::max(kPeerOnlyTimeout, tracker_interval_)) {
    return;
  }
  bool is_origin_lacking = false;
  origin_lacks_.VisitIndices(
      [&](PieceIndex index) { is_origin_lacking |= needed_.Contains(index); });
  const bool is_receiving = std::ranges::any_of(sources_, [&](const auto& entry) {
    return !entry.second->GetRequests().empty() && !entry.second->IsSilent(now);
  });
  const bool has_origin = origin_state_ != TrackerReply::OriginState::kNoContent;
  const bool is_useless = (is_origin_lacking && !is_receiving) ||
                          (has_origin && sources_.empty()) || now - progress_time_ >= kStallTimeout;
  if (is_useless || (!has_origin && !is_receiving)) {
    Fail({is_useless ? ErrorCode::kIo : ErrorCode::kTimeout,
          fmt::format("no source has sent a piece for {:.0f} s", ToSeconds(now - progress_time_))});
  }
}

void Download::Fail(const Error& error) {
  if (!std::exchange(has_failed_, true)) {
    timer_.Cancel();
    sources_.clear();
    observer_.HandleFailure(error);
  }
}

size_t Download::CountPeerSources() const {
  return std::ranges::count_if(sources_, [](const auto& entry) {
    return !entry.second->is_origin && !entry.second->is_retiring && !entry.second->is_abandoned;
  });
}

// An uplink is shared equally among its readers, so those that lag catch up through more sources.
// All then finish together, and no uplink idles while a few readers remain.
size_t Download::GetTargetSourceCount() const {
  const double count =
      std::min(kSourceCount * lag_ratio_ * lag_ratio_, static_cast<double>(total_piece_count_));
  return static_cast<size_t>(std::round(std::clamp(count, kMinSourceCount, kMaxSourceCount)));
}

ptrdiff_t Download::CountRelayedVacancies(Bandwidth source_rate) const {
  const Instant now = runtime_.GetNow();
  ptrdiff_t count = 0;
  Bandwidth total_rate;
  for (const auto& [handle, source] : sources_) {
    if (source->is_relayed && !source->is_retiring) {
      ++count;
      if (source->HasAnswered() && now - source->open_time >= kRouteSettlingTime) {
        total_rate += source->EstimateRate(now);
      }
    }
  }
  return 1 + static_cast<ptrdiff_t>(total_rate / source_rate) - count;
}

std::vector<Candidate>::const_iterator Download::FindNextCandidate() const {
  return CountRelayedVacancies(kRelayedSourceRate) > 0
             ? candidates_.begin()
             : std::ranges::find(candidates_, false, &Candidate::needs_relay);
}

void Download::OpenSources() {
  if (!grant_ || needed_.IsEmpty()) {
    return;
  }
  if (origin_state_ == TrackerReply::OriginState::kAvailable) {
    OpenSource({options_.origin});
  }
  while (CountPeerSources() < GetTargetSourceCount()) {
    const auto next = FindNextCandidate();
    if (next == candidates_.end()) {
      return;
    }
    const Candidate candidate = *next;
    candidates_.erase(next);
    if (candidate.id != options_.origin) {
      OpenSource(candidate);
    }
  }
}

void Download::OpenSource(const Candidate& candidate) {
  if (IsAvoided(candidate.id) || sources_.size() >= kMaxOpenSourceCount ||
      std::ranges::any_of(sources_,
                          [&](const auto& entry) { return entry.second->id == candidate.id; })) {
    return;
  }
  auto registration = candidate.id == options_.origin
                          ? nullptr
                          : std::make_unique<ReplaceableStreams::Registration>(
                                node_.GetRouter().GetReplaceableStreams(), candidate.id,
                                ReplaceableStreams::Entry{kPieceService, options_.origin});
  const Result<StreamHandle> handle = node_.GetStreams().Open(
      candidate.id, kPieceService,
      {.handler = this, .stream_class = StreamClass::kBulk, .reads_eagerly = true});
  if (!handle) {
    return;
  }
  auto source = std::make_unique<SourceLink>(node_.GetStreams(), std::move(registration), *handle,
                                             candidate, needed_.GetPieceCount(), runtime_.GetNow());
  source->channel.QueueFrame(FrameType::kSubscribe, Subscription{options_.swarm, *grant_}.Encode());
  SendRequests(*sources_.emplace(*handle, std::move(source)).first->second);
}

void Download::CloseSource(StreamHandle handle) {
  const std::unique_ptr<SourceLink> source = std::move(sources_.extract(handle).mapped());
  if (source->IsCounted()) {
    source->pieces.VisitIndices([this](PieceIndex index) { picker_.RemoveSource(index); });
  }
  for (const SourceLink::Request& request : source->GetRequests()) {
    ReleasePiece(request.index);
  }
  if (avoided_.size() < kMaxAvoidedCount) {
    avoided_[source->id] =
        runtime_.GetNow() + (source->is_origin ? kFailedOriginDelay : kFailedSourceDelay);
  }
}

void Download::CheckSources() {
  const Instant now = runtime_.GetNow();
  std::vector<StreamHandle> closed_handles;
  for (const auto& [handle, source] : sources_) {
    if (source->IsSilent(now) != source->is_abandoned) {
      ToggleAbandoned(*source);
    }
    if ((source->is_retiring && source->GetRequests().empty()) ||
        (!source->is_origin && source->GetSilence(now) > kMaxSilence)) {
      closed_handles.push_back(handle);
    }
  }
  for (const StreamHandle handle : closed_handles) {
    CloseSource(handle);
  }
}

// A session that another application uses too can cross the origin.
void Download::CheckRoutes() {
  const Instant now = runtime_.GetNow();
  SourceLink* slowest = nullptr;
  for (const auto& [handle, source] : sources_) {
    const std::optional<Route> route = node_.GetRouter().FindRoute(source->id);
    if (source->is_origin || !route || !source->HasAnswered() ||
        now - source->open_time < kRouteSettlingTime) {
      continue;
    }
    source->is_relayed = !route->empty();
    source->is_retiring |= std::ranges::count(*route, options_.origin) > 0;
    if (source->is_relayed && !source->is_retiring &&
        (slowest == nullptr || source->EstimateRate(now) < slowest->EstimateRate(now))) {
      slowest = source.get();
    }
  }
  if (slowest != nullptr && CountRelayedVacancies(kRelayedSourceRate / 2) < 0) {
    slowest->is_retiring = true;
  }
}

// The failure of a relayed source is more likely its relay's, and says nothing to other readers.
void Download::ReportFailure(const SourceLink& source) {
  if (!source.is_origin && !source.is_relayed && failed_sources_.size() < kMaxCandidateCount) {
    failed_sources_.push_back(source.id);
  }
}

void Download::ToggleAbandoned(SourceLink& source) {
  source.is_abandoned = !source.is_abandoned;
  for (const SourceLink::Request& request : source.GetRequests()) {
    ReleasePiece(request.index);
  }
  if (source.is_origin) {
    return;
  }
  source.pieces.VisitIndices([&](PieceIndex index) {
    source.is_abandoned ? picker_.RemoveSource(index) : picker_.AddSource(index);
  });
  if (source.is_abandoned) {
    ReportFailure(source);
  }
}

// A new source takes some round trips to reach its rate, so a long download replaces them rarely.
void Download::ReplaceSlowestSource() {
  const Instant now = runtime_.GetNow();
  const Duration interval = std::clamp<Duration>((now - start_time_) / 16, kMinReplacementInterval,
                                                 kMaxReplacementInterval);
  if (now - replacement_time_ < interval) {
    return;
  }
  const Instant previous_time = std::exchange(replacement_time_, now);
  SourceLink* slowest = nullptr;
  Bandwidth slowest_rate = Bandwidth::Unlimited();
  for (const auto& [handle, source] : sources_) {
    const Bandwidth rate = source->TakeMeanRate(now);
    if (!source->is_origin && !source->is_retiring && source->open_time <= previous_time &&
        rate < slowest_rate) {
      slowest = source.get();
      slowest_rate = rate;
    }
  }
  if (slowest == nullptr) {
    return;
  }
  const bool is_useless = slowest->GetRequests().empty() && slowest->useful_time <= previous_time;
  const auto next = is_useless && slowest->is_relayed ? candidates_.cbegin() : FindNextCandidate();
  slowest->is_retiring = CountPeerSources() > GetTargetSourceCount() + 1 ||
                         (next != candidates_.end() &&
                          (is_useless || next->expected_rate > slowest_rate * kReplacementGain));
}

bool Download::IsAvoided(NodeId id) const {
  const auto entry = avoided_.find(id);
  return entry != avoided_.end() && entry->second > runtime_.GetNow();
}

// The order matters only under a limit, which the sources should share.
void Download::SendAllRequests() {
  auto source = sources_.begin();
  std::advance(source, runtime_.GetRandom()() % std::max<size_t>(sources_.size(), 1));
  for (size_t count = sources_.size(); count > 0; --count) {
    SendRequests(*source->second);
    source = std::next(source) == sources_.end() ? sources_.begin() : std::next(source);
  }
}

void Download::SendRequests(SourceLink& source) {
  const Instant now = runtime_.GetNow();
  if (options_.max_rate) {
    budget_.Refill(now, *options_.max_rate, options_.max_rate->GetBytesIn(2 * kCheckInterval));
  }
  // The origin has every piece, so its first requests follow the subscription at once.
  while ((source.HasAnswered() || source.is_origin) && !source.is_retiring &&
         !source.IsSilent(now) && unverified_size_ < kMaxUnverifiedSize &&
         budget_.GetTokens() >= 0 && !source.IsPipelineFull(now)) {
    const std::optional<PieceIndex> index = PickPiece(source);
    if (!index) {
      break;
    }
    const PieceNeed& need = options_.needs[*index];
    picker_.GetUnassigned().Erase(*index);
    source.AddRequest({*index, need.size, now});
    // So few pieces would be declined only to be requested again.
    const bool is_first = source.is_origin && is_serving_ && !source.pieces.Contains(*index) &&
                          needed_.GetPieceCount() > kMinSourceCount;
    source.channel.QueueFrame(is_first ? FrameType::kFirstRequest : FrameType::kRequest,
                              PieceMessage{*index, need.selection}.Encode());
    budget_.Consume(options_.max_rate ? need.size : 0);
  }
  source.channel.Flush();
}

std::optional<PieceIndex> Download::PickPiece(SourceLink& source) {
  if (picker_.GetUnassigned().IsEmpty()) {
    return PickLatePiece(source);
  }
  if (!source.is_origin) {
    return picker_.PickPiece(&source.pieces, nullptr);
  }
  const std::optional<PieceIndex> unsent = picker_.PickPiece(nullptr, &source.pieces);
  return unsent && !origin_lacks_.Contains(*unsent) ? unsent
                                                    : picker_.PickPiece(nullptr, &origin_lacks_);
}

std::optional<PieceIndex> Download::PickLatePiece(SourceLink& source) {
  const Instant now = runtime_.GetNow();
  // The earliest arrival of each piece that `source` could be asked for.
  std::map<PieceIndex, Instant> arrivals;
  for (const auto& [handle, other] : sources_) {
    for (const SourceLink::Request& request : other->GetRequests()) {
      if (CanSupply(source, request.index)) {
        Instant& arrival = arrivals.try_emplace(request.index, kDistantFuture).first->second;
        arrival = std::min(arrival, other.get() == &source
                                        ? kDistantPast
                                        : other->PredictArrival(request.index, request.size, now));
      }
    }
  }
  const auto latest =
      std::ranges::max_element(arrivals, {}, [](const auto& entry) { return entry.second; });
  if (latest == arrivals.end()) {
    return std::nullopt;
  }
  const Duration delay =
      source.PredictArrival(latest->first, options_.needs[latest->first].size, now) - now;
  return latest->second > now + Scale(delay, kEndgameGain) + 50ms ? std::optional(latest->first)
                                                                  : std::nullopt;
}

bool Download::CanSupply(const SourceLink& source, PieceIndex index) const {
  return source.is_origin ? !origin_lacks_.Contains(index) : source.pieces.Contains(index);
}

void Download::ReleasePiece(PieceIndex index) {
  const auto has_request = [&](const auto& entry) {
    return !entry.second->is_abandoned &&
           std::ranges::count(entry.second->GetRequests(), index, &SourceLink::Request::index) > 0;
  };
  if (needed_.Contains(index) && std::ranges::none_of(sources_, has_request)) {
    picker_.GetUnassigned().Insert(index);
  }
}

}  // namespace vantage::swarm
