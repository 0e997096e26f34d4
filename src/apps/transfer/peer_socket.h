#pragma once

#include <deque>
#include <stop_token>

#include "io/descriptor.h"
#include "transfer/peer_protocol.h"

namespace vantage::transfer {

// A command's end of the socket of peer_protocol.h. Its calls block.
class PeerSocket {
 public:
  struct Frame {
    PeerFrame type{};
    Bytes payload;
  };

  // A stop request fails the running call and all later ones.
  PeerSocket(Descriptor socket, const std::stop_token& stop_token);

  // `file` accompanies the frame unless it is null.
  Result<> Send(PeerFrame type, ByteView payload = {}, const File* file = nullptr);
  // Returns nothing if no byte arrives for `timeout`.
  Result<std::optional<Frame>> Receive(Duration timeout);

 private:
  // Returns false after `timeout`.
  bool WaitUntilReady(int16_t events, Duration timeout) const;

  Descriptor socket_;
  std::stop_callback<std::function<void()>> stop_callback_;
  swarm::FrameParser parser_{kMaxPeerFrameSize};
  std::deque<Frame> frames_;
  Bytes buffer_;
};

}  // namespace vantage::transfer
