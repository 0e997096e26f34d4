#pragma once

#include <memory>
#include <optional>

#include "base/error.h"
#include "base/units.h"
#include "stream/sent_frames.h"
#include "stream/stream_host.h"
#include "wire/byte_io.h"
#include "wire/lane.h"

namespace vantage {

// The streams of one session: turns them into frames and back. No method runs application code;
// events wait for StreamHost::DispatchEvents().
class StreamMultiplexer {
 public:
  enum class Role : uint8_t { kOpener, kAcceptor };

  class Delegate {
   public:
    virtual ~Delegate() = default;
    // HasData(lane) became true. Runs inside any call on the host or the multiplexer, so it must
    // only schedule the sending and call nothing but const methods.
    virtual void HandleLaneReady(Lane lane) = 0;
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
  void SetRtt(Duration rtt);
  // While set, new local and incoming streams are refused with this error. Internal services are
  // exempt from a kOverloaded refusal.
  void SetRefusal(std::optional<Error> refusal);

  bool HasData(Lane lane) const;
  // Fills the remaining room of the fixed-size `writer`, or a part of it, and appends to `record`.
  // The last frame may extend to the end of the packet, so nothing may follow it. Returns true if
  // the packet ended an interactive message.
  bool WriteFrames(Lane lane, ByteWriter& writer, SentFrames& record);
  // Handles the frames of a packet from the first type byte of 0x10 or more. An error is a protocol
  // violation by the peer: close the session.
  Result<> HandleFrames(ByteView frames);
  // Both may be called for one record, in either order and repeatedly.
  void HandleAcked(const SentFrames& record);
  void HandleLost(const SentFrames& record);

  // Counts the streams that still exchange frames, including closed ones that linger.
  size_t GetStreamCount() const;
  // True if there is no stream and no unacknowledged reset or refusal.
  bool IsIdle() const;
  // Counts the bulk streams that have data to send and credit for it.
  size_t GetBackloggedBulkStreamCount() const;
  // Returns the bytes that could be sent on the urgent and interactive lanes now.
  uint64_t GetInteractiveBacklogBytes() const;
  // Returns when the oldest local stream was opened for which the peer has sent neither an
  // acknowledgment nor a frame, or kDistantFuture if there is none.
  Instant GetOldestUnansweredOpenTime() const;

  // These set `error.peer_may_have_data` per stream: false only if nothing of it ever left.
  void FailAll(const Error& error);
  // Fails the unanswered streams that were opened at or before `opened_by`. The session goes on.
  void FailUnanswered(const Error& error, Instant opened_by = kDistantFuture);
  // Restarts on `target` the unanswered streams that never left or first left at or after
  // `first_sent_since`, and fails the others with `error`. Both multiplexers are openers.
  void MoveStreams(StreamMultiplexer& target, Instant first_sent_since, const Error& error);

 private:
  friend class StreamHost;
};

}  // namespace vantage
