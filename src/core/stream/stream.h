#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/error.h"
#include "stream/datagram_channel.h"
#include "stream/receive_buffer.h"
#include "stream/send_buffer.h"
#include "stream/stream_classifier.h"
#include "stream/stream_types.h"
#include "wire/priority.h"

namespace vantage {

class StreamMultiplexer;
struct PeerMemory;
struct Stream;

using ListHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Element, ListHook Element::* Hook>
using IntrusiveList =
    boost::intrusive::list<Element, boost::intrusive::member_hook<Element, ListHook, Hook>,
                           boost::intrusive::constant_time_size<false>>;

// Exists from Open() until the peer has answered the stream and its route is validated.
struct OpenAttempt {
  Stream* stream = nullptr;
  Instant open_time;
  Instant first_send_time = kDistantFuture;
  // The peer has acknowledged or sent a frame of the stream.
  bool is_answered = false;
  ListHook hook;
};

// Tracks the delivery of a stream's state frame. Every change makes a new version, and only the
// newest is retransmitted.
class StateVersions {
 public:
  void MarkChanged() {
    // A version that has not been sent yet absorbs further changes.
    version_ += phase_ == Phase::kChanged ? 0 : 1;
    phase_ = Phase::kChanged;
    is_routine_ = false;
  }
  void AddCreditUpdate(CreditUpdate update) {
    if (update != CreditUpdate::kNone) {
      const bool is_routine = update == CreditUpdate::kRoutine && (IsAcked() || is_routine_);
      MarkChanged();
      is_routine_ = is_routine;
    }
  }
  // Returns the version that was sent.
  uint32_t MarkSent() {
    phase_ = Phase::kInFlight;
    return version_;
  }
  void HandleAcked(uint64_t version) {
    if (version == version_) {
      phase_ = Phase::kAcked;
    }
  }
  void HandleLost(uint64_t version) {
    if (version == version_ && phase_ == Phase::kInFlight) {
      phase_ = Phase::kLost;
      is_routine_ = false;
    }
  }
  bool ShouldSend() const { return phase_ == Phase::kChanged || phase_ == Phase::kLost; }
  bool IsAcked() const { return phase_ == Phase::kAcked; }
  // All changes that the peer may lack are CreditUpdate::kRoutine, and none has been lost.
  bool IsRoutine() const { return is_routine_; }

 private:
  enum class Phase : uint32_t { kChanged, kInFlight, kLost, kAcked };

  uint32_t version_ : 29 = 0;
  Phase phase_ : 2 = Phase::kAcked;
  bool is_routine_ : 1 = false;
};

// The state of one stream, shared by the classes of this directory. StreamTable owns it until the
// application has released its handle and it has left its multiplexer. After any change, call
// StreamTable::Update().
struct Stream {
  enum class IdleEnd : uint8_t { kNone, kUrgent, kDeferred };
  // What the latest data says about the two applications.
  enum class Exchange : uint8_t {
    // There was none, or it was a small message of the acceptor.
    kComplete,
    // It was the opener's, so a reply or the rest of a request may follow.
    kRequest,
    // The acceptor has sent a large frame since the opener's last data, so more may follow.
    kDownload,
  };

  Stream(StreamHandle stream_handle, PeerMemory& peer_memory, const std::string& service_name,
         bool opens);

  bool IsInternal() const { return IsInternalService(service); }
  // An incoming stream is neither readable nor writable, and sends nothing, before Accept().
  bool IsUsable() const { return is_opener || is_accepted; }
  bool IsUnanswered() const { return attempt && !attempt->is_answered; }
  bool HasOutgoingDatagram() const { return datagrams && datagrams->HasOutgoing(); }
  bool HasSentData() const { return send.GetSentOffset() > 0 || has_sent_datagram; }
  // A peer that has heard of the close sends neither an accept nor a refusal, so an opener normally
  // reports it only after the accept.
  bool ShouldReportClose() const { return is_released && (is_accepted || reports_early_close); }
  // True if no frame needs to be sent or received any more.
  bool IsFinished() const;
  // True if the opener has ended both directions and the peer's node has all of its data, but no
  // application has accepted or refused the stream yet.
  bool IsWaitingOnlyForAccept() const;
  // True if this node accepts such a stream, and its opener can no longer hear of a refusal.
  bool IsOnlyCopy() const {
    return !is_opener && multiplexer == nullptr && IsWaitingOnlyForAccept();
  }
  // True if the stream holds data only because one of the two applications does not read.
  bool IsBlockedByReader() const;
  // True if both directions are open, and all that either end is known to have written has arrived.
  bool IsQuiescent() const;
  // True if `exchange` suggests that more data was due at `time`.
  bool IsExchangeOpen(Instant time) const;
  // True if nothing shows that either application has waited for the other since `time`.
  bool IsIdle(Instant time) const { return IsQuiescent() && !IsExchangeOpen(time); }
  size_t GetAllocatedBytes() const;
  StreamInfo GetInfo() const;

  // A frame of `frame_size` bytes has extended the readable data.
  void RecordInput(size_t frame_size, Instant now);
  // Call after any change. Returns true, and sets `wait_start_time`, if it has ended an idle
  // period.
  bool UpdateWaitStart(Instant now);
  void StopReading();
  void Close();
  // Forgets that anything was sent, for a stream that the peer provably never saw.
  void Restart();

  StreamHandle handle;
  PeerMemory& peer;
  // Owned by the table, which keeps one copy of each name.
  const std::string& service;
  StreamHandler* handler = nullptr;
  // Null once the stream has failed or finished.
  StreamMultiplexer* multiplexer = nullptr;
  // Assigned when the first frame leaves, so that the peer eventually sees every ID. Zero before.
  uint64_t id = 0;
  // The creation, the end of an idle period, or the last input if only input is awaited. No timeout
  // counts from an earlier time.
  Instant wait_start_time;

  SendBuffer send;
  // The small fields after each of the next two members occupy its tail padding.
  [[no_unique_address]] ReceiveBuffer receive;
  Priority priority : 2 = Priority::kUrgent;
  Exchange exchange : 2 = Exchange::kComplete;
  bool was_quiescent : 1 = false;
  // The peer has sent data, this end has written, and the peer has sent more.
  bool is_reused : 1 = false;
  // For MessageBacklog: it counts the stream's unsent data, or never does.
  bool has_counted_message : 1 = false;
  bool is_presumed_transfer : 1 = false;
  // The bytes sent since `sort_key` was set.
  uint16_t turn_bytes = 0;
  // The stream's share of FrameScheduler::GetInteractiveBytes().
  uint32_t queued_bytes = 0;
  [[no_unique_address]] StreamClassifier classifier;
  // A bit for each StreamEvent that awaits dispatch.
  uint8_t pending_events : 7 = 0;
  bool is_http_exchange : 1 = false;
  uint64_t committed_offset = 0;
  uint64_t peer_committed_offset = 0;
  std::unique_ptr<OpenAttempt> attempt;
  std::unique_ptr<DatagramChannel> datagrams;
  std::unique_ptr<Error> error;

  // Used by MemoryGuard.
  ListHook holder_hook;
  // When the stream was created, the application last read, the acknowledged offset advanced, or
  // the buffers changed size.
  Instant progress_time;

  // Used by FrameScheduler.
  boost::intrusive::set_member_hook<boost::intrusive::optimize_size<true>> priority_hook;
  ListHook control_hook;
  uint64_t sort_key = 0;
  // The size class of a large message when `sort_key` was set.
  uint8_t level : 4 = 0;
  // True while the rest of a message that began at interactive priority is pending.
  bool is_mid_message : 1 = false;
  // True if the next packet of a paced stream takes interactive priority.
  bool is_expedited : 1 = false;
  // True if the stream has sent nothing since the last check for starvation, and the one before.
  bool is_waiting_since_check : 1 = false;
  bool is_starved : 1 = false;

  // For LargeMessageBudget: the stream's first large message is not acknowledged yet, and has
  // succeeded another stream's.
  bool has_first_message : 1 = false;
  bool is_successor : 1 = false;

  const bool is_opener : 1;
  bool is_accepted : 1 = false;
  // True if the application opened the stream to SERVICE.any.
  bool is_anycast : 1 = false;
  // True once a reliable frame has left, which tells the peer of the open or the accept.
  bool is_announced : 1 = false;
  bool has_acked_frame : 1 = false;
  bool has_sent_datagram : 1 = false;
  bool is_released : 1 = false;
  // True if the failure discarded data of the application that the peer may not have.
  bool has_lost_output : 1 = false;
  // See StreamMultiplexer::ReportEarlyCloses().
  bool reports_early_close : 1 = false;
  // True if the FIN of the sending or the receiving direction is not a clean end.
  bool sends_reset_end : 1 = false;
  bool has_reset_end : 1 = false;
  bool is_peer_closed : 1 = false;
  bool is_peer_commit_final : 1 = false;
  bool is_write_blocked : 1 = false;
  bool is_waiting_for_memory : 1 = false;
  // The list of PeerMemory::holders that `holder_hook` is in.
  uint8_t size_class : 5 = 0;
  // Used by FrameScheduler while the end of an idle stream is not acknowledged.
  IdleEnd idle_end : 2 = IdleEnd::kNone;
  StateVersions state;
};

}  // namespace vantage
