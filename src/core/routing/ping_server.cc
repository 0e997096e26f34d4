#include "routing/ping_server.h"

#include <algorithm>

namespace vantage {
namespace {

constexpr size_t kMaxStreamCount = 256;
constexpr Duration kMaxStreamLifetime = 20s;

}  // namespace

PingServer::ServedStream::ServedStream(PingServer& server, StreamHandle handle, bool sends_load)
    : is_load(sends_load),
      expiry_timer(server.context_.runtime, [&server, handle] { server.Release(handle); }) {
  expiry_timer.ArmAfter(kMaxStreamLifetime);
}

void PingServer::Start() {
  for (const std::string_view service : {kEchoService, kLoadService}) {
    CheckInvariant(context_.streams.Listen(service, *this).has_value(),
                   "an internal service has one listener");
  }
}

void PingServer::HandleIncomingStream(const IncomingStream& stream) {
  if (streams_.size() >= kMaxStreamCount) {
    context_.streams.Refuse(stream.handle,
                            {ErrorCode::kOverloaded,
                             fmt::format("ping refused: max_stream_count={}", kMaxStreamCount)});
    return;
  }
  const bool is_load = stream.service == kLoadService;
  streams_.try_emplace(stream.handle, *this, stream.handle, is_load);
  context_.streams.Accept(stream.handle, {this, is_load ? StreamClass::kBulk : StreamClass::kAuto});
  HandleStreamEvents(stream.handle, {});
}

void PingServer::HandleStreamEvents(StreamHandle stream, StreamEvents /*events*/) {
  if (!(streams_.at(stream).is_load ? SendLoad(stream) : Echo(stream))) {
    Release(stream);
  }
}

bool PingServer::Echo(StreamHandle stream) {
  while (const Result<ReadableData> data = context_.streams.Peek(stream)) {
    if (data->bytes.empty()) {
      return !data->is_end;
    }
    const Result<size_t> size = context_.streams.Write(stream, data->bytes);
    if (size.value_or(0) == 0) {
      return size.has_value();
    }
    context_.streams.Consume(stream, *size);
  }
  return false;
}

bool PingServer::SendLoad(StreamHandle stream) {
  while (const Result<MutableByteView> buffer = context_.streams.ReserveWrite(stream)) {
    std::ranges::fill(*buffer, 0);
    context_.streams.FinishWrite(stream, buffer->size());
    if (buffer->empty()) {
      return true;
    }
  }
  return false;
}

void PingServer::Release(StreamHandle stream) {
  context_.streams.Reset(stream, "the ping has ended");
  streams_.erase(stream);
}

}  // namespace vantage
