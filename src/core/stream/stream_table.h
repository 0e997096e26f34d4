#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/error.h"
#include "base/timer.h"
#include "stream/memory_guard.h"
#include "stream/message_backlog.h"
#include "stream/stream.h"

namespace vantage {

class StreamDispatcher;

// The bits of Stream::pending_events, one for each field of StreamEvents.
enum class StreamEvent : uint8_t {
  kAccepted = 1 << 0,
  kReadable = 1 << 1,
  kWritable = 1 << 2,
  kDatagram = 1 << 3,
  kCommitted = 1 << 4,
  kFailed = 1 << 5,
};

// Owns the streams of a node: admission, lifetime, failure and the delivery of events.
class StreamTable {
 public:
  // What the peer is told when a stream fails.
  enum class Notification : uint8_t { kNone, kAbort };

  StreamTable(Runtime& runtime, const StreamLimits& limits)
      : runtime_(runtime), memory_(runtime, limits) {}

  Result<> AddListener(std::string_view service, StreamListener& listener);
  void RemoveListener(std::string_view service);
  void SetServiceResolver(ServiceResolver resolver) { resolve_service_ = std::move(resolver); }
  ServiceRequest ResolveService(std::string_view name) const { return resolve_service_(name); }
  void HoldIncoming(bool is_holding);
  void StopServing() { is_stopping_ = true; }
  void SetListenerWaitCondition(std::function<bool(std::string_view)> condition) {
    awaits_listener_ = std::move(condition);
  }
  // Fails if a new stream must be refused because `service` has no listener.
  Result<> CheckListener(std::string_view service) const;
  void SetRequesterCheck(RequesterCheck check) { check_requester_ = std::move(check); }
  void SetGroupResolver(GroupResolver resolver) { resolve_groups_ = std::move(resolver); }
  // Returns null if the groups of `member` are those that it was signed with.
  std::shared_ptr<const Certificate> ApplyGroupChanges(const Certificate& member) const;
  void SetDeferralCondition(std::function<bool(NodeId)> condition) {
    defers_requester_ = std::move(condition);
  }
  // Returns the opener's certificate, or null for a local stream and for an accepted one that has
  // left its session.
  const Certificate* FindRequester(const Stream& stream) const;
  // Marks an incoming stream as accepted. It fails first if its opener has lost its access.
  void Accept(Stream& stream);
  Result<StreamListener*> FindListener(std::string_view service) const;

  void SetDispatcher(StreamDispatcher* dispatcher) { dispatcher_ = dispatcher; }
  // May return null.
  StreamDispatcher* GetDispatcher() const { return dispatcher_; }

  Result<> CheckAdmission(NodeId peer, bool is_internal) const;
  // While set, a new stream replaces an admitted one, and so needs no room under `max_streams`.
  void SetReplacing(bool is_replacing) { is_replacing_ = is_replacing; }
  // Fails with kOverloaded at a limit, or with the error of `admission`. The caller attaches the
  // stream to its multiplexer.
  Result<Stream*> CreateStream(NodeId peer, std::string_view service, bool is_opener,
                               const Result<>& admission);
  // Returns null if the handle is unknown or released.
  Stream* FindStream(StreamHandle handle) const;
  DatagramChannel& GetDatagramChannel(Stream& stream);

  // Brings the scheduler, the writer and the memory index up to date. May destroy `stream`.
  void Update(Stream& stream, bool has_progressed = false);
  // Ends both directions, except that a complete inbound direction stays readable. An incoming
  // stream that waits only for its accept does not fail, but leaves its session. May destroy
  // `stream`.
  void Fail(Stream& stream, Error error, Notification notification);
  void ReportClosedFailure(const Stream& stream, const Error& error) const;
  // Fails the closed streams whose data or end the peer has not acknowledged, and the incoming ones
  // of which this node has the only copy.
  void FailUndelivered(const Error& error);
  // Like Fail(), but no data stays readable.
  void DiscardAndFail(Stream& stream, Error error);
  // Fails the stream and releases its handle. Destroys `stream`.
  void Abort(Stream& stream, const Error& error);
  // Gives the handle of `stream` to the new stream `replacement`. Destroys `stream`.
  void ReplaceStream(Stream& stream, Stream& replacement);
  // Resets streams until memory is within its limits. Call after input from `active_peer`.
  void RelieveMemoryPressure(NodeId active_peer);

  void RaiseEvent(Stream& stream, StreamEvent event);
  // Raises every event that the stream's state calls for, after Accept() or a failure.
  void RaiseCurrentEvents(Stream& stream);
  // `requested_name` is the one in the stream's open.
  void AnnounceIncoming(IncomingStream incoming, std::string_view requested_name);
  // Resolves that name of an incoming stream again.
  StreamRequest GetRequest(const Stream& stream) const;
  bool HasPendingEvents() const;
  void DispatchEvents();

  void SetAccessObserver(AccessObserver observer) { access_observer_ = std::move(observer); }
  void ReportAccess(const StreamAccess& access) const;
  void SetApplicationError(const Stream& stream, Error error) {
    application_errors_.insert_or_assign(&stream, std::move(error));
  }
  void SetClosedFailureObserver(ClosedFailureObserver observer) {
    closed_failure_observer_ = std::move(observer);
  }
  void SetTransmitObserver(TransmitObserver observer) { transmit_observer_ = std::move(observer); }
  void ReportTransmission(StreamHandle handle, uint64_t offset, size_t size) const {
    if (transmit_observer_) {
      transmit_observer_(handle, offset, size);
    }
  }

  Runtime& GetRuntime() const { return runtime_; }
  size_t GetServiceStreamCount(std::string_view service) const {
    const auto entry = service_names_.find(service);
    return entry != service_names_.end() ? entry->second : 0;
  }
  MemoryGuard& GetMemory() { return memory_; }
  UplinkAdmissions& GetUplinkAdmissions() { return uplink_admissions_; }
  StreamStatistics GetStatistics() const;
  std::vector<StreamInfo> ListStreams(size_t max_count) const;

 private:
  size_t& GetStreamCount(const Stream& stream);
  void Destroy(Stream& stream);
  // Reports the access of an incoming stream. Call it before `stream.error` is set, after which it
  // does nothing.
  void ReportEnd(const Stream& stream, const Error* error) const;
  Result<> CheckRequester(const Stream& stream) const;
  void DispatchIncoming(const IncomingStream& incoming);
  // Until `retention_deadline`, only a denial or a stop discards the only copy of a stream.
  void DeliverIncoming(Stream& stream, const IncomingStream& incoming, Instant retention_deadline);
  bool IsAwaitingListener(std::string_view service) const {
    return awaits_listener_ && awaits_listener_(service);
  }
  bool ShouldDefer(const IncomingStream& incoming) const;
  void DispatchDeferred();
  void DispatchRetained();
  void DispatchStreamEvents(StreamHandle handle);

  Runtime& runtime_;
  MemoryGuard memory_;
  UplinkAdmissions uplink_admissions_;
  StreamStatistics statistics_;
  StreamDispatcher* dispatcher_ = nullptr;
  TransmitObserver transmit_observer_;
  ClosedFailureObserver closed_failure_observer_;
  AccessObserver access_observer_;
  // Few streams have one, so it is no field of each. It is never iterated.
  std::unordered_map<const Stream*, Error> application_errors_;
  // The service names in use, with the number of streams that refer to each.
  std::map<std::string, size_t, std::less<>> service_names_;
  boost::unordered_flat_map<StreamHandle, std::unique_ptr<Stream>> streams_;
  uint64_t last_handle_ = 0;
  std::map<std::string, StreamListener*, std::less<>> listeners_;
  ServiceResolver resolve_service_ = ServiceRequest::Parse;
  bool is_holding_ = false;
  bool is_stopping_ = false;
  bool is_replacing_ = false;
  RequesterCheck check_requester_;
  GroupResolver resolve_groups_;
  // The openers of the incoming streams that are not accepted yet, which can outlive their session.
  boost::unordered_flat_map<StreamHandle, std::shared_ptr<const Certificate>> requesters_;
  // The names in the opens of incoming streams, where they have a host or a port.
  boost::unordered_flat_map<StreamHandle, std::string> requested_names_;
  std::vector<IncomingStream> held_;
  std::function<bool(NodeId)> defers_requester_;
  // Each with its deadline, in the order of arrival.
  std::deque<std::pair<Instant, IncomingStream>> deferred_;
  bool is_deferral_check_due_ = false;
  Timer deferral_timer_{runtime_, [this] { is_deferral_check_due_ = true; }};
  std::function<bool(std::string_view)> awaits_listener_;
  // The only copies that could not be delivered yet, each with its deadline.
  std::deque<std::pair<Instant, IncomingStream>> retained_;
  bool is_retention_check_due_ = false;
  Timer retention_timer_{runtime_, [this] { is_retention_check_due_ = true; }};
  std::deque<IncomingStream> incoming_;
  // The streams whose `pending_events` is not zero.
  std::deque<StreamHandle> signalled_;
};

}  // namespace vantage
