#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/timer.h"
#include "stream/detached_buffer.h"
#include "stream/stream_types.h"

namespace vantage {

struct Stream;
class StreamMultiplexer;
class StreamTable;

// The application interface to all streams of one node. No call blocks or runs a callback, except
// DispatchEvents(). Every handle must be released by exactly one of Close(), Reset() and Refuse(),
// also after the stream failed. A call with a released handle does nothing, or returns
// kInvalidArgument. The host must outlive its multiplexers.
class StreamHost {
 public:
  // Returns the multiplexer for new streams to a node, creating its session if needed. It must not
  // fail or detach any stream.
  using MultiplexerProvider = std::function<Result<StreamMultiplexer*>(NodeId destination)>;

  StreamHost(Runtime& runtime, const StreamLimits& limits, MultiplexerProvider provider);
  StreamHost(const StreamHost&) = delete;
  StreamHost& operator=(const StreamHost&) = delete;
  ~StreamHost();

  // Routes streams for the lower-case `service` to `listener`. Fails if the service has a listener.
  // A stream for a service with no listener is refused with kUnknownService.
  Result<> Listen(std::string_view service, StreamListener& listener);
  void StopListening(std::string_view service);
  // Replaces ServiceRequest::Parse(). Listeners, limits and observers see the resolved service.
  // A listener gets no stream whose name resolves to another service by then.
  void SetServiceResolver(ServiceResolver resolver);
  // The next process may have the listeners that this one loses. So from now on, a missing listener
  // is no reason for a refusal, and Refuse() sends kPeerRestarted unless its error is kDenied.
  void StopServing();
  // Fails each incoming stream for which `check` returns an error, at both ends, and discards its
  // unread data.
  using AccessCheck =
      std::function<Result<>(const StreamRequest& request, const Certificate& peer)>;
  void RecheckIncomingStreams(const AccessCheck& check);
  // While set, listeners get only the streams of services whose name starts with "_". Others wait.
  void HoldIncomingStreams(bool is_holding);
  // Such a stream is refused with the error of `check`, which runs once the stream is no longer
  // held and again in Accept(). There, only kDenied fails a closed stream that has arrived whole.
  void SetRequesterCheck(RequesterCheck check);
  // Listeners and an AccessCheck see these groups in the certificate, instead of the signed ones.
  void SetGroupResolver(GroupResolver resolver);
  // Before that check, a stream waits for up to 2.5 s while `condition` holds for its opener.
  void SetDeferralCondition(std::function<bool(NodeId)> condition);
  // So does one without a listener while `condition` holds for its service. If its opener can then
  // no longer hear of a refusal, either waits for up to 10 minutes more.
  void SetListenerWaitCondition(std::function<bool(std::string_view)> condition);
  // `observer` runs when a stream fails after Close() with data that may be undelivered, which no
  // application can be told. It must not call the host.
  void SetClosedFailureObserver(ClosedFailureObserver observer);
  // `observer` runs once for each incoming stream of a service whose name does not start with "_".
  // It must not call the host.
  void SetAccessObserver(AccessObserver observer);
  // For an application that tells the opener of an error in its own protocol. The AccessObserver
  // gets `error` however the stream ends from now on, and kDenied as a refusal.
  void SetApplicationError(StreamHandle handle, Error error);

  // The stream is writable at once; data written before the node next sends leaves with the open.
  // `service` has 1 to 63 bytes and is compared without case.
  Result<StreamHandle> Open(NodeId destination, std::string_view service,
                            const StreamOptions& options);
  // Makes an incoming stream readable and writable. Data or a failure that arrived earlier raises
  // its event now.
  void Accept(StreamHandle handle, const StreamOptions& options);
  // Releases an incoming stream that was not accepted. The opener gets `error`, with
  // peer_may_have_data false. Equals Reset() on any other stream.
  void Refuse(StreamHandle handle, const Error& error);
  // Replaces the handler. Before Accept(), a handler gets only the `failed` event.
  void SetHandler(StreamHandle handle, StreamHandler* handler);

  // Copies a prefix of `data` and returns its size. After a short write, `writable` follows. Fails
  // if the stream failed, or with kReset if the peer stopped reading, which leaves the reading
  // direction intact.
  Result<size_t> Write(StreamHandle handle, ByteView data);
  // Returns up to 16 KB of send buffer to fill in place; if it is empty, `writable` follows. Call
  // FinishWrite() before any other call on the host, with the number of bytes filled, even zero.
  Result<MutableByteView> ReserveWrite(StreamHandle handle);
  void FinishWrite(StreamHandle handle, size_t size);
  // Returns storage for the next bytes of a bulk stream that takes 32 KB or more at a time, and
  // std::nullopt for any other stream. If it has no parts, `writable` follows. Other calls may come
  // before FinishDetachedWrite(), which appends all of `buffer` unless a write would fail by then.
  std::optional<DetachedBuffer> ReserveDetachedWrite(StreamHandle handle);
  void FinishDetachedWrite(StreamHandle handle, DetachedBuffer buffer);
  // Ends the sending direction after the data written so far.
  void ShutdownWrite(StreamHandle handle);

  // Returns no bytes and no end if nothing has arrived; `readable` follows only for data that
  // arrives later. Fails if the stream failed before all of the peer's data and its end arrived; a
  // complete direction stays readable after any failure.
  Result<ReadableData> Peek(StreamHandle handle);
  // Fills the start of `parts` with those bytes and the ones that follow. Returns their number.
  size_t PeekParts(StreamHandle handle, std::span<ByteView> parts);
  // `size` must not exceed the size that Peek() returned.
  void Consume(StreamHandle handle, size_t size);
  // Discards unread and future data, makes the peer's writes fail, and makes the commit final.
  // Sending is unaffected.
  void StopReading(StreamHandle handle);

  // Tells the peer that the bytes below `offset` are durably handled. Legal until StopReading() or
  // the release. Fails if `offset` exceeds the bytes consumed, or if the stream failed.
  Result<> Commit(StreamHandle handle, uint64_t offset);
  PeerCommit GetPeerCommit(StreamHandle handle) const;

  // Queues an unreliable, unordered datagram, which is delivered at most once. A full queue drops
  // its oldest datagram. Fails if the stream failed or the size exceeds kMaxStreamDatagramSize.
  Result<> SendDatagram(StreamHandle handle, ByteView datagram);
  std::optional<Bytes> ReceiveDatagram(StreamHandle handle);

  // Orderly release: implies ShutdownWrite() and StopReading(). Written data and the last commit
  // are still delivered. The peer sees a clean end, so use Reset() on every error path.
  void Close(StreamHandle handle);
  // Like Close(), but after the written data the peer's Peek() fails with kReset instead of
  // reporting a clean end. Equals Close() after ShutdownWrite().
  void CloseWithReset(StreamHandle handle);
  // Abortive release: discards both directions. The peer's stream fails with kReset and `reason`.
  void Reset(StreamHandle handle, std::string_view reason = "reset by the peer's application");
  // For a caller that discards data which it had buffered for Write(). Resets the stream with
  // `reason` unless it has failed already. `handle` stays valid, and Close() reports the failure.
  void FailWithLostOutput(StreamHandle handle, std::string_view reason);
  // Resets the streams that linger after Close() with unacknowledged data.
  void ResetClosedStreams(std::string_view reason);

  // Returns why the stream failed, or std::nullopt if it has not.
  std::optional<Error> GetError(StreamHandle handle) const;
  // True if the stream went to SERVICE.any, its office has stopped serving, and a new stream would
  // go to one that serves.
  bool HasReplacement(StreamHandle handle);
  // Unlike Peek(), works before Accept().
  bool HasUnreadData(StreamHandle handle) const;
  // True for an incoming stream that was opened with StreamOptions::is_http_exchange.
  bool IsIncomingHttpExchange(StreamHandle handle) const;
  std::optional<StreamInfo> GetInfo(StreamHandle handle) const;
  // Returns at most `max_count` streams, in no particular order.
  std::vector<StreamInfo> ListStreams(size_t max_count) const;
  StreamStatistics GetStatistics() const;
  // Lower limits end no stream, except under memory pressure.
  void SetLimits(const StreamLimits& limits);
  // Bulk leaves in turns of up to `packet_count` packets, so streams keep enough unsent data.
  void SetTurnLength(int packet_count);

  // For measurement: `observer` runs for each data frame put into a packet, retransmissions
  // included. It must not call the host.
  void SetTransmitObserver(TransmitObserver observer);

  bool HasPendingEvents() const;
  // Runs listeners and handlers until no event is pending. They may call any other method.
  void DispatchEvents();

 private:
  friend class StreamDispatcher;
  friend class StreamMultiplexer;

  Result<Stream*> OpenAtPeer(NodeId peer, std::string_view service);

  std::unique_ptr<StreamTable> table_;
  MultiplexerProvider provider_;
};

}  // namespace vantage
