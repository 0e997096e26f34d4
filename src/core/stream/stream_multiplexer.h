#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/error.h"
#include "base/range_set.h"
#include "base/units.h"
#include "stream/bulk_run.h"
#include "stream/catch_up_scheduler.h"
#include "stream/frame_scheduler.h"
#include "stream/large_message_budget.h"
#include "stream/reply_predictor.h"
#include "stream/sent_frames.h"
#include "stream/stream_growth.h"
#include "stream/stream_host.h"
#include "stream/stream_table.h"
#include "stream/stream_timeouts.h"
#include "wire/byte_io.h"
#include "wire/priority.h"

namespace vantage {

// The streams of one session: turns them into frames and back. No method runs application code;
// events wait for StreamHost::DispatchEvents().
class StreamMultiplexer {
 public:
  enum class Role : uint8_t { kOpener, kAcceptor };

  struct OpenCounts {
    uint64_t total_count = 0;
    // The parts that have no ID yet, at an opener, and that have bypassed admission, at an
    // acceptor.
    uint64_t waiting_count = 0;
    uint64_t internal_count = 0;
  };

  struct Expiry {
    // When to check again, if no stream changes.
    Instant next_time = kDistantFuture;
    bool are_all_idle = false;
  };

  class Delegate {
   public:
    virtual ~Delegate() = default;
    // HasData(priority) became true. Runs inside any call on the host or the multiplexer, so it
    // must only schedule the sending and call nothing but const methods.
    virtual void HandlePriorityReady(Priority priority) = 0;
    // Called once for each new local or incoming stream of an application. An error refuses it.
    virtual Result<> CheckServing() const { return {}; }
    // The same, after CheckServing() and unless BypassesAdmission().
    virtual Result<> AdmitStream() { return {}; }
    // An idle stream has begun to wait. Has the constraints of HandlePriorityReady().
    virtual void HandleIdleEnd() {}
    // No stream frame may leave before the peer has accepted the session.
    virtual void HoldEarlyData() {}
    // A request is leaving. Called from WriteFrames().
    virtual void HandleReplyPrediction(const ReplyPredictor::Prediction& /*prediction*/) {}
    // What one more bulk stream would get on the route of large messages, or Bandwidth::Unlimited()
    // if they pass no bulk there.
    virtual Bandwidth GetFairRate() const { return Bandwidth::Unlimited(); }
    virtual MessageAdmission::Path GetMessagePath() const { return {}; }
  };

  // With at least this much room, WriteFrames() writes a frame whenever HasData() is true.
  static constexpr size_t kMinPacketRoom = 256;

  // `peer_certificate` is passed to listeners, and may be null for an opener.
  StreamMultiplexer(StreamHost& host, Delegate& delegate, Role role, NodeId peer,
                    std::shared_ptr<const Certificate> peer_certificate);
  StreamMultiplexer(const StreamMultiplexer&) = delete;
  StreamMultiplexer& operator=(const StreamMultiplexer&) = delete;
  // Fails the remaining streams with kReset.
  ~StreamMultiplexer();

  // The smoothed round-trip time, which scales flow-control windows.
  void SetRtt(Duration rtt) { rtt_ = rtt; }
  // Sends large messages as bulk, for Tuning::large_message_priority.
  void DisableLargeMessagePriority() { has_large_message_priority_ = false; }

  bool HasData(Priority priority) const { return scheduler_.HasData(priority); }
  // Fills the remaining room of the fixed-size `writer`, or a part of it, and appends to `record`.
  // The last frame may extend to the end of the packet, so nothing may follow it. Returns true if
  // the packet ended a message outside bulk priority.
  bool WriteFrames(Priority priority, ByteWriter& writer, SentFrames& record);
  // Takes new data of the next bulk stream, for frames that each fill `frame_size` bytes. Takes
  // nothing if any other frame is due at that priority.
  BulkRun TakeBulkRun(size_t frame_size, size_t max_frame_count);
  // Handles the frames of a packet from the first type byte of 0x10 or more. An error is a protocol
  // violation by the peer: close the session.
  Result<> HandleFrames(ByteView frames);
  // Both may be called for one record, in either order and repeatedly.
  void HandleAcked(const SentFrames& record);
  void HandleLost(const SentFrames& record);
  // The next packet most likely concerns the stream of the last frame.
  void PrefetchLatestStream() const;

  // Counts the streams that still exchange frames, including closed ones that linger.
  size_t GetStreamCount() const { return stream_count_; }
  // True unless one of those streams, or any earlier one that was not internal, leads to another
  // service than `service`. Openers only.
  bool HasOnlyStreamsTo(std::string_view service) const;
  // True if there are such streams, and all are pinned to StreamClass::kBulk.
  bool HasOnlyPinnedBulk() const;
  // True if there is no stream and no unacknowledged reset or refusal.
  bool IsIdle() const { return stream_count_ == 0 && GetAbortCount() == 0; }
  // Counts the resets and refusals that the peer has not acknowledged.
  size_t GetAbortCount() const { return scheduler_.GetAbortCount(); }
  // Counts the bulk streams that have data to send and credit for it.
  size_t GetBackloggedBulkStreamCount() const { return scheduler_.GetBulkStreamCount(); }
  // True if the only backlogged bulk stream also carries requests, as HTTP/2 and SSH do. Their
  // replies wait for every lost packet before them.
  bool IsBulkLatencySensitive() const;
  // Returns the bytes that could be sent on the urgent and interactive priorities now.
  uint64_t GetInteractiveBacklogBytes() const { return scheduler_.GetInteractiveBytes(); }
  // Returns what losses have added to that backlog since the previous call, less what late
  // acknowledgments have removed. Bulk that was sent at interactive priority counts too.
  int64_t TakeRequeuedBytes() { return std::exchange(requeued_bytes_, 0); }
  uint64_t GetLargeMessageBacklogBytes() const { return scheduler_.GetLargeMessageBytes(); }
  // At an opener, counts the streams that have left and those that wait. At an acceptor, counts
  // those that have arrived or whose ID a later one has skipped, already in
  // Delegate::AdmitStream().
  OpenCounts GetOpenCounts() const;
  // Returns what HandleFrames() has added to the streams since the previous call.
  StreamGrowth TakeGrowth() { return std::exchange(growth_, {}); }
  // Returns when the oldest local stream was opened for which the peer has sent neither an
  // acknowledgment nor a frame, or kDistantFuture if there is none.
  Instant GetOldestUnansweredOpenTime() const;
  // A local stream is new until a route is validated at or after its opening, or until it has been
  // answered and released. A large frame validates the route as of its stream's opening.
  void RecordValidRoute(Instant time);
  // Returns when the oldest new stream was opened, or kDistantFuture.
  Instant GetOldestNewOpenTime() const;
  // The accepted streams that opened between the two times no longer count as new.
  void EstablishAcceptedStreams(Instant opened_after, Instant opened_by);
  // Returns whether one of the last few streams to send or receive a frame did so after `time`, and
  // is still open.
  bool HasActiveStream(Instant time) const;

  // Reports the close of each stream that waits only for its accept, and so ends it at this node.
  void ReportEarlyCloses();

  // These set `error.peer_may_have_data` per stream: false only if none of its data ever left.
  void FailAll(const Error& error);
  // Fails each stream whose timeout has passed with `make_error(wait, timeout)`. The session goes
  // on.
  Expiry FailExpiredStreams(const RouteProgress& progress, const StreamTimeouts& timeouts,
                            const std::function<Error(StreamWait, Duration)>& make_error);
  // Lets the streams that have sent no frame move to another peer, if their destination has one.
  void RedispatchUnsent(Duration stall_timeout);
  // Restarts on `target` the unanswered streams that never left or first left at or after
  // `first_sent_since`, and fails the others with `error`, or with kOutcomeUnknown if they have
  // sent data and are unanswered. Both multiplexers are openers.
  void MoveStreams(StreamMultiplexer& target, Instant first_sent_since, const Error& error);

 private:
  friend class StreamDispatcher;
  friend class StreamHost;
  friend class StreamTable;

  struct DeferredAccept {
    uint64_t stream_id = 0;
    Instant deadline;
  };

  // Lifetime of streams (stream_multiplexer.cc).
  Result<Stream*> OpenStream(std::string_view service);
  Result<Stream*> CreateStream(std::string_view service);
  void AttachUnanswered(Stream& stream, Instant open_time);
  void SetOpenTime(Stream& stream, Instant open_time);
  void Detach(Stream& stream);
  Stream* FindStream(uint64_t stream_id) const;
  // See StreamDispatcher::TryRecover().
  bool TryRecover(Stream& stream, const Error& error, bool is_refusal);
  void FailStream(Stream& stream, Error error, StreamTable::Notification notification);
  void FailStreams(const Error& error, StreamTable::Notification notification);
  // The application has appended `size` bytes to the stream's send buffer.
  void HandleWritten(Stream& stream, size_t size);
  void HandleNewDataSent(Stream& stream, size_t size);
  void PredictReply(const Stream& stream, size_t request_size);
  void OverdrawCredit(Stream& stream);
  // Call when `size` new bytes are sent. Returns MessageBacklog::NeedsPriority().
  bool CountMessageBytes(Stream& stream, size_t size);
  void DemoteIfOverBudget(Stream& stream) const;
  void UpdateCatchUp(Stream& stream, Duration wait_time);
  void ExpediteIfBlocked(Stream& stream) const;
  std::vector<Stream*> ListStalledStreams(PeerMemory& peer) const;
  void ExpediteStalledStreams();
  void RecordActivity(const Stream& stream);
  void AnnounceAccept(Stream& stream);
  // Sends the stream's state, or its stall timeout if it is not accepted, unless a reply comes
  // first.
  void DeferAnnouncement(const Stream& stream);
  void SendDeferredAccepts();

  // Deadlines (stream_multiplexer_deadlines.cc).
  bool IsNew(const OpenAttempt& attempt) const;
  void HandleAnswer(Stream& stream);
  void SetStallTimeout(const Stream& stream, Duration timeout);
  Duration GetStallTimeout(const Stream& stream, Duration default_timeout) const;
  std::vector<Stream*> ListStreams() const;

  // Fits a route whose MTU has just been reduced.
  static constexpr uint64_t kMaxExpeditedSize = 900;

  // Sending (stream_multiplexer_output.cc). Each Write method returns false if there is no room.
  bool AreAllStreams(const auto& predicate) const;
  bool WriteStates(ByteWriter& writer, SentFrames& record);
  bool WriteState(Stream& stream, ByteWriter& writer, SentFrames& record);
  bool WriteDeferredEnds(ByteWriter& writer, SentFrames& record);
  bool WritePending(Stream& stream, ByteWriter& writer, SentFrames& record);
  StreamFrameHeader GetFrameHeader(const Stream& stream) const;
  void MarkFrameSent(Stream& stream);
  // What writing one frame of data or of a datagram achieved.
  struct WrittenFrame {
    size_t data_size = 0;
    bool ends_message = false;
    bool ends_packet = false;
  };
  std::optional<WrittenFrame> WriteData(Stream& stream, ByteWriter& writer, SentFrames& record);
  std::optional<WrittenFrame> WriteDatagram(Stream& stream, ByteWriter& writer);

  // Receiving (stream_multiplexer_input.cc).
  Result<> HandleFrame(const StreamAbortFrame& frame);
  Result<> HandleFrame(const StreamPendingFrame& frame);
  static Result<> HandleFrame(const Extension& /*unknown_extension*/) { return {}; }
  template <typename Frame>
  Result<> HandleFrame(const Frame& frame);
  // Returns null if the stream is closed or was just refused.
  Result<Stream*> ResolveStream(const StreamFrameHeader& header);
  // Returns true if the peer has not used `stream_id` before.
  Result<bool> RegisterStreamId(uint64_t stream_id);
  Stream* AdmitStream(const StreamFrameHeader& header);
  Result<> ApplyFrame(Stream& stream, const StreamDataFrame& frame);
  Result<> ApplyFrame(Stream& stream, const StreamStateFrame& frame);
  Result<> ApplyFrame(Stream& stream, const StreamDatagramFrame& frame);
  void HandlePeerStoppedReading(Stream& stream);
  void HandlePeerClosed(Stream& stream);

  Instant GetNow() const { return table_.GetRuntime().GetNow(); }

  StreamTable& table_;
  Delegate& delegate_;
  // Only at an opener, from its first request.
  std::unique_ptr<ReplyPredictor> reply_predictor_;
  const Role role_;
  const NodeId peer_;
  const std::shared_ptr<const Certificate> peer_certificate_;
  Duration rtt_ = 100ms;

  FrameScheduler scheduler_;
  LargeMessageBudget large_message_budget_;
  CatchUpScheduler catch_up_scheduler_;
  MessageBacklog messages_{table_.GetUplinkAdmissions()};
  // The sum of the attached streams' overdrafts of credit.
  uint64_t overdraft_bytes_ = 0;
  // The bulk stream on which the peer last sent a small message, and when.
  uint64_t bulk_request_stream_id_ = 0;
  Instant bulk_request_time_ = kDistantPast;
  bool has_large_message_priority_ = true;
  // As of the peer's latest frame.
  bool is_overdraft_refused_ = false;
  // The attached streams that have an ID. The others are in `attempts_`.
  boost::unordered_flat_map<uint64_t, Stream*> streams_;
  size_t stream_count_ = 0;
  StreamGrowth growth_;
  int64_t requeued_bytes_ = 0;
  // Stream IDs with the time of their latest frame, indexed by the ID's low bits.
  std::array<std::pair<uint64_t, Instant>, 8> recent_streams_{};

  // By stream ID, where a service replaces the session's timeout; and the lowest value ever added.
  boost::unordered_flat_map<uint64_t, Duration> stall_timeouts_;
  Duration min_stall_timeout_ = Duration::max();
  // When a stall last coincided with a report that the peer is down.
  Instant peer_down_time_ = kDistantPast;

  // Openers only. `attempts_` is in order of opening.
  uint64_t next_stream_id_ = 1;
  IntrusiveList<OpenAttempt, &OpenAttempt::hook> attempts_;
  Instant valid_route_time_ = kDistantPast;
  // The service of all past and present streams that are not internal. Empty if they differ, and
  // std::nullopt before the first.
  std::optional<std::string> common_service_;

  // Acceptors only. An ID that is in `used_stream_ids_` and not in `streams_` is closed for good.
  RangeSet used_stream_ids_;
  uint64_t internal_stream_count_ = 0;
  std::list<DeferredAccept> deferred_accepts_;
  Timer accept_timer_;
  // Armed from the first paced packet until the streams hold no data.
  Timer stall_timer_;
};

}  // namespace vantage
