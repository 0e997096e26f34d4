#include "transport/loopback_session.h"

#include <array>

#include "membership/certificate.h"

namespace vantage {
namespace {

constexpr size_t kPacketSize = 8192;
// About one turn of a busy event loop, which is how long credit takes to return.
constexpr Duration kRtt = 1ms;

// Returns false if `sender` had nothing to send.
bool TransferPacket(StreamMultiplexer& sender, StreamMultiplexer& receiver) {
  for (const Priority priority : kPriorities) {
    if (!sender.HasData(priority)) {
      continue;
    }
    std::array<uint8_t, kPacketSize> packet;
    ByteWriter writer{MutableByteView(packet)};
    SentFrames record;
    sender.WriteFrames(priority, writer, record);
    const Result<> result = receiver.HandleFrames(ByteView(packet).first(writer.GetSize()));
    CheckInvariant(result.has_value(), "a node accepts its own frames");
    sender.HandleAcked(record);
    return true;
  }
  return false;
}

}  // namespace

LoopbackSession::LoopbackSession(Runtime& runtime, StreamHost& streams,
                                 const std::shared_ptr<const Certificate>& certificate)
    : runtime_(runtime),
      timer_(runtime, [this] { TransferFrames(); }),
      opener_(streams, *this, StreamMultiplexer::Role::kOpener, certificate->GetId(), certificate),
      acceptor_(streams, *this, StreamMultiplexer::Role::kAcceptor, certificate->GetId(),
                certificate) {
  opener_.RecordValidRoute(kDistantFuture);
  opener_.SetRtt(kRtt);
  acceptor_.SetRtt(kRtt);
}

void LoopbackSession::HandlePriorityReady(Priority /*priority*/) {
  timer_.ArmNoLaterThan(runtime_.GetNow());
}

void LoopbackSession::TransferFrames() {
  while (TransferPacket(opener_, acceptor_) || TransferPacket(acceptor_, opener_)) {
  }
}

}  // namespace vantage
