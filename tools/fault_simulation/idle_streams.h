#pragma once

#include <set>
#include <utility>

#include "stream/stream_host.h"

namespace vantage::testbed {

// Both ends of streams that carry no data and have a long stall timeout, as an idle ssh connection
// does. They keep their session open while its other streams time out, and are in no history.
class IdleStreams final : private StreamListener, private StreamHandler {
 public:
  static constexpr std::string_view kService = "idle";
  static constexpr Duration kStallTimeout = 300s;

  explicit IdleStreams(StreamHost& host) : host_(host) {
    CheckInvariant(host_.Listen(kService, *this).has_value(), "the service has no other listener");
  }

  void OpenStream(NodeId destination) {
    if (const Result<StreamHandle> handle = host_.Open(destination, kService, {.handler = this})) {
      handles_.insert(*handle);
    }
  }
  void ResetStreams() {
    for (const StreamHandle handle : std::exchange(handles_, {})) {
      host_.Reset(handle);
    }
  }
  size_t GetStreamCount() const { return handles_.size(); }

 private:
  void HandleIncomingStream(const IncomingStream& stream) override {
    handles_.insert(stream.handle);
    host_.Accept(stream.handle, {.handler = this});
  }
  void HandleStreamEvents(StreamHandle handle, StreamEvents /*events*/) override {
    if (host_.GetError(handle)) {
      handles_.erase(handle);
      host_.Reset(handle);
    }
  }

  StreamHost& host_;
  std::set<StreamHandle> handles_;
};

}  // namespace vantage::testbed
