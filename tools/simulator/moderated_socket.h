#pragma once

#include <optional>
#include <utility>

#include "base/timer.h"
#include "io/read_moderator.h"
#include "wire/link_packet.h"

namespace vantage::testbed {

// Decides as MeshSocket does which datagrams wake a process, and when it wakes for the others.
class ModeratedSocket {
 public:
  explicit ModeratedSocket(Runtime& runtime)
      : runtime_(runtime), read_timer_(runtime, [this] { is_readable_ = true; }) {}

  // Returns true if `datagram` wakes the process.
  bool HandleArrival(ByteView datagram) {
    const bool is_deferred =
        read_timer_.IsArmed() && (IsBulkPacket(datagram) || IsReplyFragment(datagram));
    is_readable_ = is_readable_ || !is_deferred;
    return !is_deferred;
  }
  void HandleSend(ByteView datagram) {
    if (IsBulkData(datagram)) {
      moderator_.HandleBulkSent(runtime_.GetNow(), datagram.size());
    }
  }

  bool IsReadable() const { return is_readable_; }
  void HandleRead(ByteView datagram) {
    bulk_size_ += IsBulkPacket(datagram) ? datagram.size() : 0;
    if (ByteReader reader(datagram); IsLinkPacket(datagram) && runtime_.GetBatchGrid().IsActive() &&
                                     ReadLinkHeader(reader).is_large_message) {
      moderator_.HandleLargeMessageRead(runtime_.GetNow());
    }
  }
  void FinishRead(bool has_backlog) {
    is_readable_ = has_backlog;
    const Instant read_time =
        moderator_
            .HandleRead(runtime_.GetNow(), std::exchange(bulk_size_, 0), runtime_.GetBatchGrid())
            .value_or(kDistantFuture);
    read_timer_.ArmAt(read_time);
  }

 private:
  Runtime& runtime_;
  ReadModerator moderator_;
  Timer read_timer_;
  bool is_readable_ = false;
  size_t bulk_size_ = 0;
};

}  // namespace vantage::testbed
