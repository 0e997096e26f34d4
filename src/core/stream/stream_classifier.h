#pragma once

#include <cstdint>

#include "base/units.h"
#include "stream/attained_service.h"
#include "wire/priority.h"
#include "wire/stream_class.h"

namespace vantage {

// Chooses the priority of one direction of a stream. A short burst of writes is interactive. Beyond
// that the stream sends large messages, until its attained service shows that the network limits it
// and not its application. It is then bulk until it has been idle enough to clear that service,
// or has caught up in a trial of the CatchUpScheduler.
//
// A stream that is pinned to interactive is bulk while its writer persistently outruns the route,
// because the interactive priority is not paced to keep queues empty.
class StreamClassifier {
 public:
  // A burst up to this size is interactive.
  static constexpr uint32_t kInteractiveAllowance = 48 << 10;
  static constexpr uint32_t kMaxBurstBytes = 64 << 10;
  // Idle time offsets this multiple of busy time, so a stream that is backlogged for less than
  // 60% of the time accumulates no service. A 20 Mbit/s display needs that on a lossy 50 Mbit/s.
  static constexpr double kIdleGain = 1.5;

  // Call before a write, if everything written earlier has been sent.
  void HandleIdle(Instant now, Duration rtt);
  // `unsent_bytes` includes the `size` bytes just written.
  // Up to `host_delay` of the time since the last write may have gone to other streams.
  void HandleWrite(Instant now, Duration rtt, uint64_t size, uint64_t unsent_bytes,
                   Duration host_delay = {});
  // The writer has more data than the stream takes. Call after HandleWrite().
  void HandleWriteBlocked() { was_write_blocked_ = true; }
  // Call when `size` new bytes are sent. Returns how long they were the next to be sent.
  Duration HandleSend(Instant now, uint64_t size);
  void HandlePeerData() {
    has_received_since_write_ = true;
    has_received_while_limited_ = is_network_limited_;
  }
  // Makes the large messages bulk until the attained service is cleared or the stream turns out to
  // be self-paced.
  void Demote() { is_demoted_ = true; }
  // Makes the rest of a message a large message again, however long it has waited.
  void Promote() {
    service_ = {};
    ClearDemotion();
  }
  // Leaves a self-paced stream the whole time to catch up.
  void ClearService() { service_ = {}; }
  // While set, a stream that the network limits sends large messages.
  void SetInTrial(bool is_in_trial) { is_in_trial_ = is_in_trial; }
  // The trial has drained the backlog.
  void HandleCaughtUp();

  void SetPinnedClass(StreamClass pinned_class) { pinned_class_ = pinned_class; }
  StreamClass GetPinnedClass() const { return pinned_class_; }
  // Never Priority::kUrgent, which FrameScheduler chooses for the smallest interactive messages.
  Priority GetPriority() const;
  // True if the application writes at its own pace, as a display does, and not only in reply.
  bool IsSelfPaced() const { return pause_count_ == kSelfPacedPauseCount; }
  // True if further writes can show whether the current large message is a frame or a transfer.
  bool IsUndecided() const { return HasLargeMessage() && !IsSelfPaced(); }
  // True if the stream sends a large message, or would without Demote().
  bool HasLargeMessage() const {
    return pinned_class_ == StreamClass::kAuto && burst_bytes_ > kInteractiveAllowance &&
           !is_network_limited_;
  }
  // True if the stream is self-paced, and its demand has fitted the route for some time.
  bool HasSustainablePace() const { return IsSelfPaced() && clear_count_ == kSustainedClearCount; }
  // True if the network limits the stream, and its pace or its input suggest that it is no plain
  // transfer.
  bool MayCatchUp() const {
    return is_network_limited_ && pinned_class_ != StreamClass::kBulk &&
           (HasSustainablePace() || has_received_while_limited_);
  }
  bool IsInTrial() const { return is_in_trial_; }
  bool WasWriteBlocked() const { return was_write_blocked_; }
  bool HasWriterPaused() const { return pause_count_ > 0; }
  bool HasReceivedSinceWrite() const { return has_received_since_write_; }
  uint32_t GetBurstBytes() const { return burst_bytes_; }
  uint64_t GetServiceBytes() const { return service_.GetByteCount(); }

 private:
  // Fewer pauses may be scheduling delays of a writer that has more data.
  static constexpr int kSelfPacedPauseCount = 4;
  // More than the pauses at the start of a transfer.
  static constexpr int kSustainedClearCount = 15;

  void CheckServiceLimit(uint64_t unsent_bytes);
  void ClearDemotion();

  Instant last_send_time_ = kDistantPast;
  Instant last_write_time_ = kDistantPast;
  AttainedService service_;
  uint32_t burst_bytes_ = 0;
  StreamClass pinned_class_ = StreamClass::kAuto;
  // The writer's own pauses since the stream was last bulk. Saturates.
  uint8_t pause_count_ : 4 = 0;
  // How often idle time has cleared the service. Saturates.
  uint8_t clear_count_ : 4 = 0;
  bool has_received_since_write_ : 1 = false;
  bool was_write_blocked_ : 1 = false;
  bool is_network_limited_ : 1 = false;
  bool is_demoted_ : 1 = false;
  bool has_received_while_limited_ : 1 = false;
  bool is_in_trial_ : 1 = false;
};

}  // namespace vantage
