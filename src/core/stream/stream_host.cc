#include "stream/stream_host.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <locale>
#include <string>
#include <utility>

#include "stream/stream_dispatcher.h"
#include "stream/stream_multiplexer.h"
#include "stream/stream_table.h"

namespace vantage {
namespace {

// Copying less takes no longer than passing the work to another thread.
constexpr size_t kMinDetachedSize = 2 * kChunkSize;
constexpr size_t kMaxDetachedSize = 16 * kChunkSize;

Result<Stream*> FindUsableStream(const StreamTable& table, StreamHandle handle) {
  Stream* stream = table.FindStream(handle);
  if (stream == nullptr || !stream->IsUsable()) {
    return MakeError(ErrorCode::kInvalidArgument, "stream handle={} is released or not accepted",
                     static_cast<uint64_t>(handle));
  }
  return stream;
}

Result<Stream*> FindIntactStream(const StreamTable& table, StreamHandle handle) {
  return FindUsableStream(table, handle).and_then([](Stream* stream) -> Result<Stream*> {
    if (stream->error) {
      return tl::unexpected(*stream->error);
    }
    return stream;
  });
}

tl::unexpected<Error> MakeResetError(std::string message) {
  return tl::unexpected(Error{ErrorCode::kReset, std::move(message), /*peer_may_have_data=*/true});
}

Result<Stream*> FindWritableStream(const StreamTable& table, StreamHandle handle) {
  return FindIntactStream(table, handle).and_then([](Stream* stream) -> Result<Stream*> {
    if (stream->send.IsDiscarded()) {
      return MakeResetError("the peer stopped reading");
    }
    if (stream->send.HasFin()) {
      return MakeError(ErrorCode::kInvalidArgument, "write after ShutdownWrite()");
    }
    return stream;
  });
}

// Returns how many of `requested_size` bytes the stream takes.
size_t BeginWrite(StreamTable& table, Stream& stream, Duration rtt, size_t requested_size) {
  const Instant now = table.GetRuntime().GetNow();
  const BufferAccount& account = stream.peer.account;
  if (stream.send.GetUnsentBytes() == 0) {
    stream.classifier.HandleIdle(now, rtt);
  }
  if (account.IsExhausted()) {
    // An interactive stream may still have one chunk of data, so that bulk cannot silence it.
    const uint64_t buffered_size = stream.send.GetWrittenOffset() - stream.send.GetAckedOffset();
    const bool may_use_margin =
        !IsPaced(stream.classifier.GetPriority()) && !account.IsMarginExhausted();
    const size_t max_size = may_use_margin ? kChunkSize - std::min(kChunkSize, buffered_size) : 0;
    if (max_size < requested_size) {
      table.GetMemory().AddWaiter(stream);
      requested_size = max_size;
    }
  }
  return std::min(requested_size,
                  stream.send.GetWritableBytes(stream.classifier.GetPriority(), now));
}

// Arranges for the `writable` event.
void BlockWriter(Stream& stream) {
  stream.is_write_blocked = stream.is_write_blocked || !stream.is_waiting_for_memory;
  stream.classifier.HandleWriteBlocked();
}

}  // namespace

StreamHost::StreamHost(Runtime& runtime, const StreamLimits& limits, MultiplexerProvider provider)
    : table_(std::make_unique<StreamTable>(runtime, limits)), provider_(std::move(provider)) {}

StreamHost::~StreamHost() = default;

Result<> StreamHost::Listen(std::string_view service, StreamListener& listener) {
  return table_->AddListener(service, listener);
}

void StreamHost::HoldIncomingStreams(bool is_holding) { table_->HoldIncoming(is_holding); }

void StreamHost::StopServing() { table_->StopServing(); }

void StreamHost::SetRequesterCheck(RequesterCheck check) {
  table_->SetRequesterCheck(std::move(check));
}

void StreamHost::SetGroupResolver(GroupResolver resolver) {
  table_->SetGroupResolver(std::move(resolver));
}

void StreamHost::SetDeferralCondition(std::function<bool(NodeId)> condition) {
  table_->SetDeferralCondition(std::move(condition));
}

void StreamHost::SetListenerWaitCondition(std::function<bool(std::string_view)> condition) {
  table_->SetListenerWaitCondition(std::move(condition));
}

void StreamHost::SetClosedFailureObserver(ClosedFailureObserver observer) {
  table_->SetClosedFailureObserver(std::move(observer));
}

void StreamHost::SetAccessObserver(AccessObserver observer) {
  table_->SetAccessObserver(std::move(observer));
}

void StreamHost::SetServiceResolver(ServiceResolver resolver) {
  table_->SetServiceResolver(std::move(resolver));
}

void StreamHost::StopListening(std::string_view service) { table_->RemoveListener(service); }

Result<StreamHandle> StreamHost::Open(NodeId destination, std::string_view service,
                                      const StreamOptions& options) {
  if (service.empty() || service.size() > kMaxServiceNameSize) {
    return MakeError(ErrorCode::kInvalidArgument, "service name has {} bytes; expected 1 to {}",
                     service.size(), kMaxServiceNameSize);
  }
  const std::string name = boost::to_lower_copy(std::string(service), std::locale::classic());
  StreamDispatcher* dispatcher = IsInternalService(name) ? nullptr : table_->GetDispatcher();
  return (dispatcher != nullptr ? dispatcher->OpenStream(destination, name)
                                : OpenAtPeer(destination, name))
      .map([&](Stream* stream) {
        stream->handler = options.handler;
        stream->is_http_exchange = options.is_http_exchange;
        stream->receive.SetEagerReader(options.reads_eagerly);
        stream->classifier.SetPinnedClass(options.stream_class);
        table_->Update(*stream);
        return stream->handle;
      });
}

Result<Stream*> StreamHost::OpenAtPeer(NodeId peer, std::string_view service) {
  return provider_(peer).and_then(
      [&](StreamMultiplexer* multiplexer) { return multiplexer->OpenStream(service); });
}

void StreamHost::Accept(StreamHandle handle, const StreamOptions& options) {
  Stream* stream = table_->FindStream(handle);
  if (stream == nullptr || stream->IsUsable()) {
    return;
  }
  table_->Accept(*stream);
  stream->handler = options.handler;
  if (options.stream_class != StreamClass::kAuto) {
    stream->classifier.SetPinnedClass(options.stream_class);
  }
  if (stream->multiplexer != nullptr) {
    stream->multiplexer->AnnounceAccept(*stream);
  }
  table_->RaiseCurrentEvents(*stream);
  table_->Update(*stream, /*has_progressed=*/true);
}

void StreamHost::Refuse(StreamHandle handle, const Error& error) {
  if (Stream* stream = table_->FindStream(handle)) {
    table_->Abort(*stream, stream->IsUsable() ? Error{ErrorCode::kReset, error.message} : error);
  }
}

void StreamHost::RecheckIncomingStreams(const AccessCheck& check) {
  for (const StreamInfo& info : table_->ListStreams(SIZE_MAX)) {
    Stream* stream = table_->FindStream(info.handle);
    const Certificate* requester = stream != nullptr ? table_->FindRequester(*stream) : nullptr;
    if (requester == nullptr) {
      continue;
    }
    const std::shared_ptr<const Certificate> changed = table_->ApplyGroupChanges(*requester);
    if (const Result<> status = check(table_->GetRequest(*stream), changed ? *changed : *requester);
        !status) {
      table_->DiscardAndFail(*stream, status.error());
    }
  }
}

void StreamHost::SetHandler(StreamHandle handle, StreamHandler* handler) {
  if (Stream* stream = table_->FindStream(handle)) {
    stream->handler = handler;
  }
}

Result<size_t> StreamHost::Write(StreamHandle handle, ByteView data) {
  return FindWritableStream(*table_, handle).map([&](Stream* stream) {
    const size_t size = BeginWrite(*table_, *stream, stream->multiplexer->rtt_, data.size());
    stream->send.Append(data.first(size));
    stream->multiplexer->HandleWritten(*stream, size);
    if (size < data.size()) {
      BlockWriter(*stream);
    }
    table_->Update(*stream);
    return size;
  });
}

Result<MutableByteView> StreamHost::ReserveWrite(StreamHandle handle) {
  return FindWritableStream(*table_, handle).map([&](Stream* stream) {
    const size_t size = BeginWrite(*table_, *stream, stream->multiplexer->rtt_, kChunkSize);
    if (size == 0) {
      BlockWriter(*stream);
      return MutableByteView();
    }
    return stream->send.Reserve(size);
  });
}

void StreamHost::FinishWrite(StreamHandle handle, size_t size) {
  if (const Result<Stream*> stream = FindWritableStream(*table_, handle)) {
    (*stream)->send.FinishAppend(size);
    (*stream)->multiplexer->HandleWritten(**stream, size);
    table_->Update(**stream);
  }
}

std::optional<DetachedBuffer> StreamHost::ReserveDetachedWrite(StreamHandle handle) {
  Stream* stream = FindWritableStream(*table_, handle).value_or(nullptr);
  if (stream == nullptr || stream->classifier.GetPriority() != Priority::kBulk) {
    return std::nullopt;
  }
  const size_t size = BeginWrite(*table_, *stream, stream->multiplexer->rtt_, kMaxDetachedSize);
  // The stream may have been idle for so long that it is no bulk any more.
  if (stream->classifier.GetPriority() != Priority::kBulk) {
    return std::nullopt;
  }
  if (size >= kMinDetachedSize) {
    return stream->send.AllocateDetached(size);
  }
  if (stream->send.GetUnsentBytes() < kMinDetachedSize ||
      stream->send.ShouldWakeWriter(Priority::kBulk, table_->GetRuntime().GetNow())) {
    return std::nullopt;
  }
  BlockWriter(*stream);
  return DetachedBuffer();
}

void StreamHost::FinishDetachedWrite(StreamHandle handle, DetachedBuffer buffer) {
  if (Stream* stream = FindWritableStream(*table_, handle).value_or(nullptr)) {
    stream->multiplexer->HandleWritten(*stream, stream->send.AppendDetached(std::move(buffer)));
    table_->Update(*stream);
  }
}

void StreamHost::ShutdownWrite(StreamHandle handle) {
  if (const Result<Stream*> stream = FindUsableStream(*table_, handle)) {
    (*stream)->send.AppendFin();
    table_->Update(**stream);
  }
}

Result<ReadableData> StreamHost::Peek(StreamHandle handle) {
  return FindUsableStream(*table_, handle).and_then([](Stream* stream) -> Result<ReadableData> {
    const ReceiveBuffer& receive = stream->receive;
    if (receive.IsDiscarded()) {
      return tl::unexpected(stream->error ? *stream->error
                                          : Error{.message = "read after StopReading()"});
    }
    const ByteView bytes = receive.Peek();
    const bool has_more = bytes.size() < receive.GetUnreadBytes();
    const bool is_last = receive.IsComplete() && !has_more;
    if (is_last && bytes.empty() && stream->has_reset_end) {
      return MakeResetError("the peer reset the stream after its data");
    }
    return ReadableData{bytes, is_last && !stream->has_reset_end, has_more};
  });
}

size_t StreamHost::PeekParts(StreamHandle handle, std::span<ByteView> parts) {
  const Stream* stream = FindUsableStream(*table_, handle).value_or(nullptr);
  size_t count = 0;
  for (uint64_t size = 0;
       stream != nullptr && count < parts.size() && size < stream->receive.GetUnreadBytes();
       size += parts[count++].size()) {
    parts[count] = stream->receive.Peek(size);
  }
  return count;
}

void StreamHost::Consume(StreamHandle handle, size_t size) {
  Stream* stream = FindUsableStream(*table_, handle).value_or(nullptr);
  if (stream == nullptr || size == 0 || stream->receive.IsDiscarded()) {
    return;
  }
  CheckInvariant(size <= stream->receive.GetUnreadBytes(), "Consume() stays within the data");
  const Instant now = table_->GetRuntime().GetNow();
  // A stream without a multiplexer is complete, so it needs no more credit.
  const Duration rtt = stream->multiplexer != nullptr ? stream->multiplexer->rtt_ : Duration();
  stream->receive.Consume(size, now, rtt);
  stream->state.AddCreditUpdate(stream->receive.UpdateCredit(now, rtt));
  table_->Update(*stream, /*has_progressed=*/true);
}

void StreamHost::StopReading(StreamHandle handle) {
  if (const Result<Stream*> stream = FindUsableStream(*table_, handle)) {
    (*stream)->StopReading();
    // Even a peer whose data has all arrived must learn that the commit is final.
    (*stream)->state.MarkChanged();
    table_->Update(**stream);
  }
}

Result<> StreamHost::Commit(StreamHandle handle, uint64_t offset) {
  return FindIntactStream(*table_, handle).and_then([&](Stream* stream) -> Result<> {
    if (stream->receive.IsDiscarded()) {
      return MakeError(ErrorCode::kInvalidArgument, "commit after StopReading()");
    }
    if (offset > stream->receive.GetConsumedOffset()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "commit exceeds the data read: offset={}, read_bytes={}", offset,
                       stream->receive.GetConsumedOffset());
    }
    if (offset > stream->committed_offset) {
      stream->committed_offset = offset;
      stream->state.MarkChanged();
      table_->Update(*stream);
    }
    return {};
  });
}

PeerCommit StreamHost::GetPeerCommit(StreamHandle handle) const {
  const Stream* stream = table_->FindStream(handle);
  if (stream == nullptr) {
    return {.is_final = true};
  }
  return {stream->peer_committed_offset, stream->is_peer_commit_final || stream->error != nullptr};
}

Result<> StreamHost::SendDatagram(StreamHandle handle, ByteView datagram) {
  return FindIntactStream(*table_, handle).and_then([&](Stream* stream) -> Result<> {
    if (datagram.size() > kMaxStreamDatagramSize) {
      return MakeError(ErrorCode::kInvalidArgument, "datagram has {} bytes; the maximum is {}",
                       datagram.size(), kMaxStreamDatagramSize);
    }
    if (stream->is_peer_closed) {
      return MakeResetError("the peer closed the stream");
    }
    table_->GetDatagramChannel(*stream).Send(
        datagram, /*retains=*/stream->is_anycast && !stream->is_accepted);
    table_->Update(*stream);
    return {};
  });
}

std::optional<Bytes> StreamHost::ReceiveDatagram(StreamHandle handle) {
  Stream* stream = FindUsableStream(*table_, handle).value_or(nullptr);
  if (stream == nullptr || !stream->datagrams) {
    return std::nullopt;
  }
  std::optional<Bytes> datagram = stream->datagrams->Receive();
  table_->Update(*stream, /*has_progressed=*/datagram.has_value());
  return datagram;
}

void StreamHost::Close(StreamHandle handle) {
  Stream* stream = table_->FindStream(handle);
  if (stream == nullptr) {
    return;
  }
  if (!stream->IsUsable()) {
    table_->Abort(*stream, {ErrorCode::kConnectionRefused, "the stream was not accepted"});
    return;
  }
  // The application may have closed the stream before it could learn of the failure.
  if (stream->error && (!stream->is_accepted || stream->has_lost_output)) {
    table_->ReportClosedFailure(*stream, *stream->error);
  }
  stream->Close();
  table_->Update(*stream);
}

void StreamHost::CloseWithReset(StreamHandle handle) {
  if (Stream* stream = table_->FindStream(handle)) {
    stream->sends_reset_end = !stream->send.HasFin();
    Close(handle);
  }
}

void StreamHost::Reset(StreamHandle handle, std::string_view reason) {
  Refuse(handle, {ErrorCode::kReset, std::string(reason)});
}

void StreamHost::SetApplicationError(StreamHandle handle, Error error) {
  if (const Stream* stream = table_->FindStream(handle)) {
    table_->SetApplicationError(*stream, std::move(error));
  }
}

void StreamHost::FailWithLostOutput(StreamHandle handle, std::string_view reason) {
  if (Stream* stream = table_->FindStream(handle)) {
    stream->has_lost_output = true;
    if (!stream->error) {
      table_->DiscardAndFail(*stream, {ErrorCode::kReset, std::string(reason)});
    }
  }
}

void StreamHost::ResetClosedStreams(std::string_view reason) {
  table_->FailUndelivered({ErrorCode::kReset, std::string(reason)});
}

std::optional<Error> StreamHost::GetError(StreamHandle handle) const {
  const Stream* stream = table_->FindStream(handle);
  return stream != nullptr && stream->error ? std::optional(*stream->error) : std::nullopt;
}

bool StreamHost::HasReplacement(StreamHandle handle) {
  const Stream* stream = table_->FindStream(handle);
  StreamDispatcher* dispatcher = table_->GetDispatcher();
  return stream != nullptr && dispatcher != nullptr && dispatcher->HasReplacement(*stream);
}

bool StreamHost::HasUnreadData(StreamHandle handle) const {
  const Stream* stream = table_->FindStream(handle);
  return stream != nullptr && stream->receive.GetUnreadBytes() > 0;
}

bool StreamHost::IsIncomingHttpExchange(StreamHandle handle) const {
  const Stream* stream = table_->FindStream(handle);
  return stream != nullptr && !stream->is_opener && stream->is_http_exchange;
}

std::optional<StreamInfo> StreamHost::GetInfo(StreamHandle handle) const {
  const Stream* stream = table_->FindStream(handle);
  return stream != nullptr ? std::optional(stream->GetInfo()) : std::nullopt;
}

std::vector<StreamInfo> StreamHost::ListStreams(size_t max_count) const {
  return table_->ListStreams(max_count);
}

StreamStatistics StreamHost::GetStatistics() const { return table_->GetStatistics(); }

void StreamHost::SetLimits(const StreamLimits& limits) { table_->GetMemory().SetLimits(limits); }

void StreamHost::SetTurnLength(int packet_count) {
  table_->GetMemory().SetTurnLength(packet_count);
}

void StreamHost::SetTransmitObserver(TransmitObserver observer) {
  table_->SetTransmitObserver(std::move(observer));
}

bool StreamHost::HasPendingEvents() const { return table_->HasPendingEvents(); }

void StreamHost::DispatchEvents() { table_->DispatchEvents(); }

}  // namespace vantage
