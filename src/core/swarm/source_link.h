#pragma once

#include <deque>
#include <memory>

#include "routing/replaceable_streams.h"
#include "swarm/frame_channel.h"

namespace vantage::swarm {

// A reader's stream to one source: its pieces, its unanswered requests, and its speed.
class SourceLink {
 public:
  struct Request {
    PieceIndex index = 0;
    size_t size = 0;
    Instant time;
  };

  // `registration` is null for the origin, which no other source replaces.
  SourceLink(StreamHost& streams, std::unique_ptr<ReplaceableStreams::Registration> registration,
             StreamHandle handle, const Candidate& candidate, size_t piece_count, Instant now)
      : id(candidate.id),
        is_origin(registration == nullptr),
        open_time(now),
        channel(streams, handle, kMaxPayloadSize + 16),
        pieces(piece_count),
        useful_time(now),
        is_relayed(candidate.needs_relay),
        registration_(std::move(registration)),
        input_time_(now),
        sample_time_(now) {}

  // Call for each read that returned `size` bytes, after its frames have been handled.
  void RecordInput(size_t size, Instant now);
  // Call when the source has first answered.
  void RecordAnswer(Instant now);
  bool HasAnswered() const { return has_answered_; }

  // True if its pieces count as available to the PiecePicker.
  bool IsCounted() const { return !is_origin && !is_abandoned; }

  void AddRequest(const Request& request);
  // Returns false if `index` was not requested.
  bool RemoveRequest(PieceIndex index, Instant now);
  const std::deque<Request>& GetRequests() const { return requests_; }
  // True if the unanswered requests keep the source busy until a further one could arrive.
  bool IsPipelineFull(Instant now);
  // Returns when the piece `index` should be complete, or a new one of `size` bytes if it has not
  // been requested.
  Instant PredictArrival(PieceIndex index, size_t size, Instant now);

  // The rate while requests were outstanding.
  Bandwidth EstimateRate(Instant now);
  // The rate since the stream was opened or this was last called.
  Bandwidth TakeMeanRate(Instant now);
  // True if an answer is overdue, so that other sources should get its requests.
  bool IsSilent(Instant now) const;
  Duration GetSilence(Instant now) const;

  const NodeId id;
  const bool is_origin;
  const Instant open_time;
  FrameChannel channel;
  // See FrameType::kHave.
  PieceSet pieces;
  // When it last had a request.
  Instant useful_time;
  // As the tracker expects, until its route has settled.
  bool is_relayed;
  // It gets no further request, and is closed after its last piece.
  bool is_retiring = false;
  // Its requests no longer keep other sources from being asked.
  bool is_abandoned = false;

 private:
  // Ages the rate estimates by the busy time since the last call.
  void UpdateSamples(Instant now);

  // An average over busy time, which starts from a weak prior.
  struct RateAverage {
    double byte_count = 0;
    double seconds = 0;
  };

  std::unique_ptr<ReplaceableStreams::Registration> registration_;
  bool has_answered_ = false;
  Duration rtt_{};
  std::deque<Request> requests_;
  size_t requested_size_ = 0;
  // The last input, or the first request after an idle period.
  Instant input_time_;
  Instant sample_time_;
  RateAverage recent_rate_{25'000, 0.2};
  RateAverage lasting_rate_{25'000, 0.2};
  Instant mean_start_time_ = open_time;
  uint64_t mean_byte_count_ = 0;
};

}  // namespace vantage::swarm
