#pragma once

#include <cstdint>

#include "base/units.h"
#include "wire/stream_class.h"

namespace vantage {

// Decides whether one direction of a stream is bulk. It counts the bytes of the current burst of
// writes, and forgets them while the stream has nothing to send or when the peer answers.
//
// A stream that is pinned to interactive is bulk while its writer persistently outruns the route,
// because only bulk is paced to keep queues empty.
class StreamClassifier {
 public:
  // A burst up to this size is interactive.
  static constexpr uint32_t kInteractiveAllowance = 48 << 10;
  static constexpr uint32_t kMaxBurstBytes = 64 << 10;

  // Call before a write, if everything written earlier has been sent.
  void HandleIdle(Instant now, Duration rtt);
  void HandleWrite(uint64_t size);
  // Call when new data is sent.
  void HandleSend(Instant now);
  void HandlePeerData() { has_peer_spoken_ = true; }
  bool HasPeerSpokenLast() const { return has_peer_spoken_; }

  void SetPinnedClass(StreamClass pinned_class) { pinned_class_ = pinned_class; }
  StreamClass GetPinnedClass() const { return pinned_class_; }
  bool IsBulk() const {
    return pinned_class_ == StreamClass::kAuto
               ? burst_bytes_ > kInteractiveAllowance
               : pinned_class_ == StreamClass::kBulk || is_saturating_;
  }
  uint32_t GetBurstBytes() const { return burst_bytes_; }

 private:
  Instant last_send_time_ = kDistantPast;
  uint32_t burst_bytes_ = 0;
  // How long the stream has sent without a pause. Compact, because every idle stream has it.
  uint16_t backlog_ticks_ = 0;
  StreamClass pinned_class_ = StreamClass::kAuto;
  // True if the peer sent data since the last write.
  bool has_peer_spoken_ : 1 = false;
  bool is_saturating_ : 1 = false;
};

}  // namespace vantage
